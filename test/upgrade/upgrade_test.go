//go:build upgrade

package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

func TestLoneNode(t *testing.T) {
	t.Parallel()
	for name, past := range map[string][]*release{
		"format 1": {first}, "format 2": {second}, "format 3": {third}, "format 4": {fourth}, "format 5": {fifth},
		"format 8": {eighth}, "format 8 that was 1": {first, eighth}, "format 8 that was 7": {seventh, eighth}, "format 8 in a bucket": {eighth},
		"format 7": {seventh}, "format 7 that was 6": {sixth, seventh}, "format 7 in a bucket": {seventh},
		"format 6": {sixth}, "format 6 that was 1": {first, sixth}, "format 6 that was 5": {fifth, sixth}, "format 6 in a bucket": {sixth},
		"format 2 that was 1": {first, second}, "format 4 that was 1": {first, fourth}, "format 5 that was 1": {first, fifth},
		"format 2 in a bucket": {second}, "format 3 in a bucket": {third}, "format 4 in a bucket": {fourth}, "format 5 in a bucket": {fifth},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			if strings.HasSuffix(name, "bucket") {
				w.withBucket()
			}
			n := w.startOld(past[0], 1)[0]
			w.fill(past[0], n)
			w.stopFilled(n, past[0])
			// A crash leaves entries in the log that the state lacks, and events that are in no segment.
			n.Program = past[len(past)-1].program
			n.Start(t, past[len(past)-1].flags...)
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

func TestAClusterWithAllNodesStopped(t *testing.T) {
	t.Parallel()
	for _, old := range releases {
		t.Run(old.commit, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			if old == fourth || old == fifth || old == seventh {
				w.withBucket()
			}
			all := w.startOld(old, 4)
			w.fill(old, all...)
			voters, spare := bySeat(t, all)
			stopLoad := w.load()
			w.stopFilled(voters[0], old)
			if old != eighth {
				requireRefusal(t, voters[0], "runs a release before the eighth")
			}
			voters[0].Start(t, old.flags...)
			w.moderate(voters[1], "old")
			w.flow(all...)
			w.upgradeAllAtOnce(voters, spare)
			stopLoad()
			w.requireLivesOn(append(voters, spare)...)
		})
	}
}

// upgradeAllAtOnce kills the nodes so that the voters end at different entries, and starts them with this program. The spare is late.
func (w *world) upgradeAllAtOnce(voters []*harness.Node, spare *harness.Node) {
	all := append(slices.Clone(voters), spare)
	voters[1].Kill()
	w.flow(voters[0], voters[2], spare)
	for _, n := range all {
		n.Kill()
		n.Program = ""
	}
	for _, n := range voters {
		n.Start(w.t)
	}
	w.flow(voters...)
	w.moderate(voters[0], "early") // a member that is down holds up no repair
	spare.Start(w.t)
	w.flow(all...)
}

func TestAClusterOfTheLastReleaseRollsUnderLoad(t *testing.T) { rollUnderLoad(t, false) }

func TestAClusterOfTheLastReleaseRollsUnderLoadWithABucket(t *testing.T) {
	rollUnderLoad(t, true)
}

func rollUnderLoad(t *testing.T, bucket bool) {
	t.Parallel()
	w, old := newWorld(t), eighth
	if bucket {
		w.withBucket()
	}
	all := w.startOld(old, 4)
	w.fill(old, all...)
	voters, spare := bySeat(t, all)
	stopLoad := w.load()

	// Each program leads while the other follows, and then takes over what the other has written.
	w.stopFilled(voters[0], old)
	voters[0].Program = ""
	voters[0].Start(t)
	w.flow(all...)
	release := w.park(voters[0], "parkedbyold")
	makeLeader(t, voters, "")
	release(voters[1])
	w.moderate(voters[1], "newleader")
	w.flow(all...)
	w.awaitRewrite(voters[0])
	release = w.park(voters[1], "parkedbynew")
	makeLeader(t, voters, old.program)
	release(voters[0])
	w.moderate(voters[0], "oldleader")
	w.flow(all...)
	w.awaitRewrite(voters[0])
	release = w.park(voters[0], "parkedacross")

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
	release(spare)
	w.moderate(spare, "upgraded")
	stopLoad()
	w.awaitRewrite(spare)
	w.requireStateLives(all...)
	// The resynced accounts' records take seqs which the whole feed does not show, and so do the notices that fill's 32 accounts owe theirs.
	const mostPieces = 20 + 32
	for i := 1; i < len(w.seen); i++ {
		step := w.seen[i].Seq - w.seen[i-1].Seq
		require.True(t, step > 0 && step <= mostPieces, "a rolling upgrade makes no jump, but %v follows %v", w.seen[i], w.seen[i-1])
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
	spare.GiveWord(t)
	spare.Do(t, "accounts", "redact", w.steady[0].DID, "--yes") // which writes every release's segments again
}

func TestABackupOfAnEarlierReleaseRestoresWithItsBucket(t *testing.T) {
	t.Parallel()
	for _, old := range []*release{third, fourth, fifth, sixth, seventh, eighth} {
		t.Run(old.commit, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t).withBucket()
			n, backup := w.startOld(old, 1)[0], filepath.Join(t.TempDir(), "relay.backup")
			w.fill(old, n)
			n.Do(t, "backup", backup)
			n.Stop(t)
			require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
			_, err := harness.Run(t, nil, "restore", "--data", n.Data, backup)
			require.NoError(t, err)
			n.Program = ""
			n.Start(t)
			w.flow(n)
			w.requireLivesOn(n)
		})
	}
}

func TestAClusterThatTheLastReleaseHasHalfUpgraded(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	all := w.startOld(seventh, 4)
	w.fill(seventh, all...)
	voters, spare := bySeat(t, all)
	for _, n := range voters {
		restartAs(t, n, eighth.program)
	}
	voters[0].Stop(t)
	w.flow(voters[1:]...)
	requireRefusal(t, voters[0], "still at version 7")
	voters[0].Start(t)
	w.flow(all...)
	w.upgradeAllAtOnce(voters, spare)
	w.requireLivesOn(append(voters, spare)...)
}

// requireRefusal starts a stopped node with this program, which must end and say what to do.
func requireRefusal(t *testing.T, n *harness.Node, why string) {
	defer func(program string) { n.Program = program }(n.Program)
	n.Program = ""
	n.Start(t)
	n.AwaitEnd(t)
	require.Regexp(t, why+".*stop every node", n.Output())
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
