package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAWriterAsksOnceForOtherStoresWhenTheShareOfOneFalls(t *testing.T) {
	w := newWorld(t, 1, 6)
	w.run(time.Second, batch)
	store, before := w.storesInUse()[0], w.last.extent
	w.view.Shares = model.Shares{store: 0.5}
	w.run(200*time.Millisecond, batch)
	require.Greater(t, w.last.extent, before)

	issued := len(w.issued)
	w.run(5*time.Second, batch)
	w.view.Shares = nil
	w.run(5*time.Second, batch)
	require.Len(t, w.issued, issued)
	require.Zero(t, w.cuts)
}
