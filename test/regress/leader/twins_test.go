//go:build regress

package leader

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/volume"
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
	n.AwaitOutput(t, "starting again")
	w.awaitHealth(n)
	w.requireFlow(n)
}

// blockRecord keeps a node from replacing its node.json.
func (w *world) blockRecord(n *node) (mend func()) {
	draft := filepath.Join(n.Data, "node.json"+volume.DraftSuffix)
	harness.Await(w.t, func() error { return os.MkdirAll(filepath.Join(draft, "in the way"), 0o700) })
	return func() { require.NoError(w.t, os.RemoveAll(draft)) }
}

const awaitsStoring = "to store that this node has started"

// G11.
func TestTwinsDoNotBothVoteThoughNoVoterCouldStoreTheLater(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	original, peers := w.leader()
	twin := w.addNode(allRoles)
	twin.Join = original.Join
	resume := original.Pause()
	require.NoError(t, os.CopyFS(twin.Data, os.DirFS(original.Data)))
	for _, peer := range peers {
		w.blockRecord(peer)
	}
	w.start(twin)
	harness.Await(t, func() error {
		if twin.Health(t.Context()) == nil {
			return nil
		}
		return twin.HealthIs(t.Context(), http.StatusServiceUnavailable, awaitsStoring)
	})
	time.Sleep(5 * time.Second)

	resumeTwin := twin.Pause()
	for _, peer := range peers {
		peer.CutPower(t)
	}
	resume()
	w.start(peers...)
	w.awaitHealth(original, peers[0], peers[1])
	w.cut(original.addr, twin.addr, peers[0].addr)
	w.cut(peers[1].addr, twin.addr, peers[0].addr)
	resumeTwin()
	require.NoError(t, w.bothServe(peers[0], peers[1]))
}

func TestAStartThatNoVoterCouldStoreGoesOnOnceTheirDisksAreMended(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(3))
	w.addAuthors(1)
	w.requireFlow(w.nodes[0])
	w.cutAllPower()
	mends := []func(){w.blockRecord(w.nodes[0]), w.blockRecord(w.nodes[1]), w.blockRecord(w.nodes[2])}
	w.start(w.nodes...)
	harness.Await(t, func() error { return w.nodes[1].HealthIs(t.Context(), http.StatusServiceUnavailable, awaitsStoring) })
	mends[0]()
	w.awaitHealth(w.nodes[1], w.nodes[2])
	w.requireFlow(w.nodes[1])
}
