//go:build regress

package leader

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/test/harness"
)

// core/15.
func TestAVoterThatCouldNotStoreALaterProcessIsToldOfIt(t *testing.T) {
	forgetALaterProcess(t, func(w *world, forgetful, twin, _ *node) {
		resume := twin.Pause()
		stopInGoodOrder(t, forgetful)
		resume()
	})
}

func TestAVoterThatCouldNotStoreALaterProcessHasItInItsMemo(t *testing.T) {
	forgetALaterProcess(t, func(w *world, forgetful, _, leader *node) {
		forgetful.Kill()
		forgetful.KeepsMemory = true
		w.cut(forgetful.addr, leader.addr)
	})
}

func forgetALaterProcess(t *testing.T, end func(w *world, forgetful, twin, leader *node)) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	leader, followers := w.leader()
	original, forgetful, twin := followers[0], followers[1], w.addNode(allRoles)
	twin.Join = original.Join
	time.Sleep(5 * time.Second)
	resume := original.Pause()
	require.NoError(t, os.CopyFS(twin.Data, os.DirFS(original.Data)))
	draft := filepath.Join(forgetful.Data, "node.json"+volume.DraftSuffix)
	require.NoError(t, os.MkdirAll(filepath.Join(draft, "in the way"), 0o700))
	w.start(twin)
	w.awaitHealth(twin)
	forgetful.AwaitOutput(t, "cannot update the data folder's record")
	time.Sleep(3 * time.Second)

	w.cut(twin.addr, forgetful.addr, original.addr)
	end(w, forgetful, twin, leader)
	require.NoError(t, os.RemoveAll(draft))
	w.start(forgetful)
	forgetful.AwaitOutput(t, "the sequencer has recovered")
	w.cut(leader.addr, forgetful.addr, original.addr)
	resume()
	original.AwaitEnd(t)
	require.Contains(t, original.Output(), "a later process has started as this node")
}
