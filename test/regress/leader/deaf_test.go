//go:build regress

package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/test/harness"
)

// G14. The voter's own heartbeats get through.
func TestASpareTakesTheSeatOfAVoterWhosePortIsClosed(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, append(slices.Repeat([]string{"sequencer"}, 4), "ingest,store,edge"), "--repair-after=10s")
	slices.Reverse(w.nodes)
	worker := w.nodes[0]
	w.addAuthors(1)
	w.requireFlow(worker)
	time.Sleep(5 * time.Second)
	votes := func(n *node) bool {
		return slices.ContainsFunc(w.status(worker).Nodes, func(m admin.Member) bool { return m.Addr == n.addr && m.Voter })
	}
	leader, others := w.leader()
	voter := others[slices.IndexFunc(others, votes)]
	voter.Stop(t)
	voter.ClusterAddr, voter.flags = harness.FreeAddress(t), append(voter.flags, "--advertise", voter.addr)
	w.start(voter)
	time.Sleep(20 * time.Second)
	require.False(t, votes(voter))
	leader.Kill()
	w.requireFlow(worker)
}
