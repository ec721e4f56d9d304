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
	for name, past := range map[string][]*release{"format 1": {first}, "format 2": {second}, "format 2 that was 1": {first, second}, "format 3": {third}, "format 4": {fourth}, "format 4 that was 1": {first, fourth}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			n := w.startOld(past[0], 1)[0]
			w.fill(n, sealingAfter)
			w.stopFilled(n)
			// A crash leaves entries in the log that the state lacks, and events that are in no segment.
			n.Program = past[len(past)-1].program
			n.Start(t, oldRetention)
			harness.AwaitHealth(t, n)
			w.moderate(n, "old")
			w.flow(n)
			n.Kill()
			w.post(w.steady...)

			n.Program = ""
			n.Start(t)
			w.flow(n)
			w.requireLivesOn(n)
		})
	}
}

// requireLivesOn checks an upgraded relay through a rewriting of all its events, and a crash.
func (w *world) requireLivesOn(all ...*harness.Node) {
	n := all[len(all)-1]
	requireUpgraded(w.t, n)
	w.moderate(n, "upgraded")
	w.awaitRewrite(n) // parked commits must outlast their extent's other events
	w.requireStateLives(all...)
	w.awaitRewrite(n)
	for _, n := range all {
		n.Kill()
	}
	for _, n := range all {
		n.Start(w.t)
	}
	w.flow(all...)
}

func TestAClusterOfTheFirstReleaseWithAllNodesStopped(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	all := w.startOld(first, 4)
	w.fill(all[0], sealingAfter)
	voters, spare := bySeat(t, all)
	stopLoad := w.load()

	// Beside the first release this program stops, and leaves the folder fit for either.
	w.stopFilled(voters[0])
	voters[0].Program = ""
	voters[0].Start(t)
	voters[0].AwaitEnd(t)
	require.Contains(t, voters[0].Output(), "stop every node")
	voters[0].Program = first.program
	voters[0].Start(t, oldRetention)
	w.moderate(voters[1], "old")
	w.flow(all...)

	// The voters end at different entries.
	voters[1].Kill()
	w.flow(voters[0], voters[2], spare)
	for _, n := range all {
		n.Kill()
		n.Program = ""
	}
	for _, n := range voters {
		n.Start(t)
	}
	w.flow(voters...)
	spare.Start(t)
	w.flow(all...)
	stopLoad()
	w.requireLivesOn(append(voters, spare)...)
}

func TestAClusterOfTheSecondReleaseRollsUnderLoad(t *testing.T) { rollUnderLoad(t, second) }

func TestAClusterOfTheThirdReleaseRollsUnderLoad(t *testing.T) { rollUnderLoad(t, third) }

func TestAClusterOfTheFourthReleaseRollsUnderLoad(t *testing.T) { rollUnderLoad(t, fourth) }

func rollUnderLoad(t *testing.T, old *release) {
	t.Parallel()
	w := newWorld(t)
	all := w.startOld(old, 4)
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
	makeLeader(t, voters, old.program)
	w.moderate(voters[0], "oldleader")
	w.flow(all...)

	// Until the version rises, a node can go back.
	restartAs(t, voters[0], old.program)
	w.flow(all...)

	// A spare holds the version back, up or down.
	spare.Stop(t)
	for _, n := range voters {
		restartAs(t, n, "")
		w.flow(voters...)
	}
	require.Equal(t, old.version, status(t, voters[0]).Version)
	spare.Start(t)
	w.flow(all...)
	cluster := status(t, voters[0])
	require.Equal(t, old.version, cluster.Version)
	for _, n := range cluster.Nodes {
		require.Equal(t, n.Addr == spare.ClusterAddr, n.Version == old.version, "%+v", n)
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
	late.Program, late.Join = old.program, spare.Join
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
