//go:build regress

package leader

import (
	"os"
	"testing"
	"time"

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

// G11. Neither peer has run beside both processes, and the earlier one meets only one of them.
func TestAReplacedProcessStaysReplacedWhenThePeersHaveRestarted(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	w.addAuthors(2)
	w.requireFlow(w.nodes[0])
	original, peers := w.leader()
	twin := &node{Node: harness.NewNode(t, w.directory.URL), flags: original.flags}
	twin.addr, twin.Join = twin.ClusterAddr, original.Join
	resume := original.Pause()
	require.NoError(t, os.CopyFS(twin.Data, os.DirFS(original.Data)))
	w.start(twin)
	w.awaitHealth(twin)
	for _, peer := range peers {
		peer.CutPower(t)
		w.start(peer)
		w.awaitHealth(peer, twin)
	}

	w.cut(original.addr, twin.addr, peers[0].addr)
	w.cut(peers[1].addr, twin.addr, peers[0].addr)
	peers[1].CutPower(t)
	w.start(peers[1])
	resume()
	original.AwaitEnd(t)
	require.Contains(t, original.Output(), "a later process has started as this node, at "+twin.addr)
	w.mend()
	w.awaitHealth(twin, peers[0], peers[1])
	w.requireFlow(twin)
}

func TestAnOldDiskWithASlowClockFollowsTheProcessesThatItHasForgotten(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	w.addAuthors(2)
	n := w.nodes[2]
	n.Kill()
	putBack := w.snapshot(n)
	w.start(n)
	w.requireFlow(n)
	n.Kill()
	putBack()
	n.Machine(t).SetClock(-time.Hour)
	w.start(n)
	w.requireFlow(n) // V33

	n.Kill()
	putBack()
	w.cut(n.addr, addrs(w.nodes...)...)
	w.start(n)
	time.Sleep(time.Second)
	w.mend()
	n.AwaitEnd(t)
	require.Contains(t, n.Output(), "If that has stopped, start this one again")
	w.start(n)
	w.requireFlow(n)
}
