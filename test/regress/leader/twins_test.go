//go:build regress

package leader

import (
	"os"
	"slices"
	"syscall"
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
	twin.addr, twin.Join = w.proxy(twin.ClusterAddr), original.Join
	twin.flags = slices.Concat([]string{"--advertise", twin.addr}, original.flags[2:])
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

	require.NoError(t, syscall.Kill(original.Pid(), syscall.SIGSTOP))
	w.start(twin)
	w.awaitHealth(twin)
	require.NoError(t, syscall.Kill(original.Pid(), syscall.SIGCONT))
	requireRefusal(original)
	w.start(original)
	requireRefusal(original)
	w.awaitHealth(twin, leader, followers[1])
	w.requireFlow(twin)
}
