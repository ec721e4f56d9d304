//go:build upgrade

package upgrade

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

func TestLoneNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.startOld(1)[0]
	w.fill(n, sealingAfter)
	w.stopFilled(n)
	w.post(w.steady...)

	n.Program = ""
	n.Start(t)
	w.flow(n)
	requireUpgraded(t, n)
	w.moderate(n, "upgraded")
	w.awaitRewrite(n) // parked commits must outlast their extent's other events
	w.requireStateLives(n)
	w.awaitRewrite(n)
	n.Kill()
	n.Start(t)
	w.flow(n)
}

func TestClusterUnderLoad(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	all := w.startOld(4)
	w.fill(all[0], sealingAfter)
	voters, spare := bySeat(t, all)
	stopLoad := w.load()

	// Each program leads while the other follows, and then takes over what the other has written.
	w.stopFilled(voters[0])
	voters[0].Program = ""
	voters[0].Start(t)
	w.flow(all...)
	makeLeader(t, voters, "")
	w.moderate(voters[1], "newleader")
	w.flow(all...)
	makeLeader(t, voters, oldProgram)
	w.moderate(voters[0], "oldleader")
	w.flow(all...)

	// Until the version rises, a node can go back.
	restartAs(t, voters[0], oldProgram)
	w.flow(all...)

	// A spare holds the version back, up or down.
	spare.Stop(t)
	for _, n := range voters {
		restartAs(t, n, "")
	}
	w.flow(voters...)
	require.Equal(t, 1, status(t, voters[0]).Version)
	spare.Start(t)
	w.flow(all...)
	cluster := status(t, voters[0])
	require.Equal(t, 1, cluster.Version)
	for _, n := range cluster.Nodes {
		require.Equal(t, n.Addr == spare.ClusterAddr, n.Version == 1, "%+v", n)
	}

	restartAs(t, spare, "")
	requireUpgraded(t, spare)
	w.moderate(spare, "upgraded")
	stopLoad()
	w.awaitRewrite(spare)
	w.requireStateLives(all...)
	for i := 1; i < len(w.seen); i++ {
		require.Equal(t, w.seen[i-1].Seq+1, w.seen[i].Seq, "a rolling upgrade makes no jump")
	}

	late := harness.NewNode(t, w.directory.URL)
	late.Program, late.Join = oldProgram, spare.Join
	late.Start(t)
	late.AwaitOutput(t, "run a newer driftwood")
	require.Len(t, status(t, spare).Nodes, len(all))

	w.awaitRewrite(spare)
	for _, n := range all {
		n.Kill()
	}
	for _, n := range all {
		n.Start(t)
	}
	w.flow(all...)
}

func bySeat(t *testing.T, all []*harness.Node) (voters []*harness.Node, spare *harness.Node) {
	seats := status(t, all[0]).Nodes
	for _, n := range all {
		if slices.ContainsFunc(seats, func(seat wire.Node) bool { return seat.Addr == n.ClusterAddr && seat.Voter }) {
			voters = append(voters, n)
		} else {
			spare = n
		}
	}
	require.Len(t, voters, 3)
	return voters, spare
}

func restartAs(t *testing.T, n *harness.Node, program string) {
	n.Stop(t)
	n.Program = program
	n.Start(t)
	harness.AwaitHealth(t, n)
}

// makeLeader restarts the leader until a voter with that program leads.
func makeLeader(t *testing.T, voters []*harness.Node, program string) {
	harness.Await(t, func() error {
		addr := status(t, voters[0]).Leader
		leader := voters[slices.IndexFunc(voters, func(n *harness.Node) bool { return n.ClusterAddr == addr })]
		if leader.Program == program {
			return nil
		}
		restartAs(t, leader, leader.Program)
		return errors.New("the other program leads")
	})
}
