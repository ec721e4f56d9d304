package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
)

func TestExpiredEventsStayReadableForThoseWhoHaveBegun(t *testing.T) {
	r := newSealedRig(t)
	r.age(r.Self.Retention + 5*time.Second)
	r.eventually(func() bool { return call(r, control.ConfirmBounds, control.None{}).Trimmed == 6 })
	require.NotEmpty(t, call(r, control.ReadOrder, control.OrderRequest{}).Records)
	r.age(30 * time.Second)
	r.awaitTrimmed(6)
	require.Empty(t, call(r, control.ReadOrder, control.OrderRequest{}).Records)
}
