package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
)

func TestEachJumpBeginsALaterHistory(t *testing.T) {
	r := newRig(t, Config{})
	r.head()
	first := r.beatReply().History
	require.NotZero(t, first.ID)
	r.restart()
	head := call(r, control.ConfirmBounds, control.None{}).Head
	second := r.beatReply().History
	require.Equal(t, head+1, second.Seq)
	require.NotEqual(t, first.ID, second.ID)
	require.True(t, second.After(first))
}
