//go:build regress

package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/test/harness"
)

func TestMostVotersGoOnAfterAllWereStoppedSlowly(t *testing.T) {
	for name, count := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, alike(count)).keepingMemory()
			w.addAuthors(1)
			w.requireFlow(w.nodes[0])
			for _, n := range w.nodes {
				n.Stop(t)
				time.Sleep(3 * time.Second)
			}
			first := w.nodes[:count/2+1]
			w.start(first...)
			w.awaitHealth(first...)
			history := w.requireFlow(first[0])
			require.EqualValues(t, len(history), history.Last().Seq-history[0].Seq+1, "the seq has jumped")
		})
	}
}

func TestTheLeaderMayDieAsSoonAsTheThirdVoterShows(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, alike(1))
	w.addAuthors(1)
	leader := w.nodes[0]
	w.requireFlow(leader)
	for range 2 {
		n := &node{Node: harness.NewNode(t, w.directory.URL), flags: leader.flags}
		n.addr, n.Join = n.ClusterAddr, slices.Clone(leader.Join)
		w.nodes = append(w.nodes, n)
		w.start(n)
	}
	for deadline := time.Now().Add(time.Minute); model.Count(w.status(leader).Nodes, func(m admin.Member) bool { return m.Voter }) < 3; time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the group did not grow")
	}
	leader.CutPower(t)
	harness.Await(t, func() error { _, err := w.nodes[1].Try(t, "consumers", "ban", "192.0.2.1"); return err })
}
