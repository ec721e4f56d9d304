//go:build regress

package leader

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// G11.
func TestOfTwoNodesOnCopiesOfOneFolderOnlyOneRuns(t *testing.T) {
	const refusal = "runs on a copy of this data folder"
	w := newWorld(t, alike(3))
	w.addAuthors(2)
	w.requireFlow(w.nodes[0])
	leader, followers := w.leader()
	original, twin := followers[0], &node{Node: harness.NewNode(t, w.directory.URL)}
	twin.addr, twin.Join = twin.ClusterAddr, original.Join
	twin.flags = original.flags
	requireRefusal := func(n *node) {
		n.AwaitEnd(t)
		require.Contains(t, n.Output(), refusal)
	}
	original.Stop(t)
	require.NoError(t, os.CopyFS(twin.Data, os.DirFS(original.Data)))
	w.start(original)
	w.awaitHealth(w.nodes...)

	w.start(twin)
	requireRefusal(twin)
	w.awaitHealth(w.nodes...)

	resume := original.Pause()
	w.start(twin)
	w.awaitHealth(twin)
	resume()
	requireRefusal(original)
	w.start(original)
	requireRefusal(original)
	w.awaitHealth(twin, leader, followers[1])
	w.requireFlow(twin)
}
