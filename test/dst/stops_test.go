package dst

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// In each story the faults leave most voters with a proof of their disks. They must go on, and make no jump.
func goesOn(t *testing.T, story func(w *world, alive, absent []*server)) {
	t.Parallel()
	for _, voters := range []int{3, 5} {
		runStory(t, sabotage{}, "", func(w *world) {
			w.build(voters)
			w.runFor(3*time.Second, 4*time.Second)
			jumps, order := w.oracle.tally["jump"], slices.Clone(w.servers[:voters])
			w.rand.Shuffle(voters, func(i, j int) { order[i], order[j] = order[j], order[i] })
			story(w, order[:voters/2+1], order[voters/2+1:])
			if w.oracle.tally["jump"] != jumps {
				failf("needless jump")
			}
		})
	}
}

func TestMostVotersGoOnAfterAllWereStoppedInTurn(t *testing.T) {
	goesOn(t, func(w *world, alive, absent []*server) {
		for _, s := range slices.Concat(alive, absent) {
			s.part(true)
			s.kill(time.Hour)
			w.runFor(2100*ms, 2200*ms)
		}
		for _, s := range alive {
			s.start(false)
		}
		w.awaitProgress()
	})
}

func TestVotersRebootInTurnBesideAbsentOnesWithNoJump(t *testing.T) {
	goesOn(t, func(w *world, alive, absent []*server) {
		w.nemesis.apart(time.Hour, absent...)
		w.awaitProgress()
		for _, s := range alive {
			s.part(false)
			s.kill(w.between(50*ms, 200*ms))
			s.losePower()
			w.awaitProgress()
		}
	})
}

// The first processes after the reboot end before they have the proof, or before they have caught up.
func TestAPartingOutlastsCrashesAfterTheReboot(t *testing.T) {
	goesOn(t, func(w *world, alive, absent []*server) {
		w.nemesis.apart(time.Hour, absent...)
		w.awaitProgress()
		for _, s := range alive {
			s.part(false)
			s.kill(time.Hour)
			s.losePower()
			w.runFor(50*ms, 200*ms)
			for life := ms; life < 600*ms; life += w.between(0, 2*life) {
				s.start(false)
				w.runFor(life, life)
				s.kill(time.Hour)
			}
			s.start(false)
			w.awaitProgress()
		}
	})
}

// The third seat is the first with which the group can bear a loss. The leader's messages are lost from when it has proposed that.
func TestTheLeaderMayDieOnceAChangeOfVotersIsDone(t *testing.T) {
	t.Parallel()
	runStory(t, sabotage{}, "", func(w *world) {
		w.build(2)
		w.runFor(3*time.Second, 4*time.Second)
		leader, changes := w.leader(), map[uint64]bool{}
		await := func(reached func() bool) {
			for end := w.now + 2*time.Second; !reached(); w.runFor(ms/4, ms/4) {
				if w.now > end {
					failf("the story was not played")
				}
			}
		}
		w.nemesis.plan = &wish{voters: []model.NodeID{w.servers[0].ID, w.servers[1].ID, w.servers[2].ID}, fewest: 2}
		await(func() bool {
			for _, write := range leader.sequencer.writes {
				if i := slices.IndexFunc(write.Entries, func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange }); i >= 0 {
					changes[write.Entries[i].GetIndex()] = true
				}
			}
			return len(changes) == 2 // the first made it a learner
		})
		w.nemesis.cut(func(id model.NodeID) bool { return id == leader.ID }, true, false, w.now+150*ms)
		await(func() bool {
			done, _ := leader.sequencer.Core.Reconfigure(leader.sequencer.Core.Leading(), w.members(w.nemesis.plan.voters))
			return done
		})
		w.nemesis.apart(time.Hour, leader)
		w.awaitProgress()
	})
}
