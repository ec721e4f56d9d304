//go:build regress

package restore

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// core/14.
func TestARestoreIntoARemovedNodesFolderIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4).found()
	saved, removed := w.flow(w.nodes[0]), w.nodes[3]
	removed.Kill()
	harness.Await(t, func() error { _, err := w.nodes[0].Try(t, "cluster", "remove", removed.ClusterAddr); return err })
	backup := w.backup()
	w.stop(w.nodes[:3]...)
	w.deleteState(w.nodes...)
	require.ErrorContains(t, w.restore(removed, backup), "was removed from the cluster")
	require.NoError(t, os.RemoveAll(removed.Data))
	require.NoError(t, w.restore(removed, backup))
	w.start(w.nodes...)
	w.requireGoesOn(saved)
}

// t-core/04.
func TestADiskFromBeforeARestoreKeepsNoOtherVoterFromStarting(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5).found()
	saved, stale := w.flow(w.nodes[0]), w.nodes[4]
	backup := w.backup()
	w.stop(w.nodes...)
	old := w.copyOf(stale.Data)
	w.deleteState(w.nodes...)
	require.NoError(t, w.restore(w.nodes[0], backup))
	w.start(w.nodes...)
	w.awaitStatus(w.nodes[0], voters(5))
	w.stop(w.nodes...)
	stale.Data = old
	w.start(stale)
	time.Sleep(time.Second)
	w.nodes = w.nodes[:4]
	w.start(w.nodes...)
	w.requireGoesOn(saved)
	w.awaitWaiting(stale, "has another history")
}
