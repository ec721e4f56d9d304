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
	forgetful.Stop(t)
	require.NoError(t, os.RemoveAll(draft))
	w.start(forgetful)
	w.awaitHealth(forgetful)
	w.cut(leader.addr, forgetful.addr, original.addr)
	resume()
	original.AwaitEnd(t)
	require.Contains(t, original.Output(), "a later process has started as this node")
}
