package dst

import (
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// TestGoingBack plays what the random faults leave out. Each story must pass, and must
// fail with its symptom once the product's defence against it is taken away.
func TestGoingBack(t *testing.T) {
	for _, c := range []struct {
		name     string
		story    func(*world)
		sabotage sabotage
		symptom  string
	}{
		{"a backup from before growth meets a spare", growAndGoBack(0, 1, 2), sabotage{skipRecovery: true}, "history split"},
		{"only the spare knows of the voters", growAndGoBack(0, 1), sabotage{sparesForget: true}, "history split"},
		{"all disks go back", allGoBack, sabotage{neverJump: true}, "seq used twice"},
		{"a voter that was cut off is restored", restoreOne, sabotage{neverJump: true}, "seq used twice"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			script := func(w *world) {
				c.story(w)
				w.runUntil(faultTime)
				w.heal()
				w.awaitRest()
				w.audit()
			}
			for seed := *first; seed < *first+max(*seeds/6, 1); seed++ {
				_, err := play(seed, sabotage{}, io.Discard, script)
				require.NoError(t, err)
			}
			_, err := play(*first, c.sabotage, io.Discard, script)
			require.ErrorContains(t, err, c.symptom)
		})
	}
}

// growAndGoBack puts server 0 back to when it ran alone, and starts it with the spare, server 1, long before the voters.
func growAndGoBack(join ...int) func(*world) {
	return func(w *world) {
		w.build(1)
		a, spare := w.servers[0], w.servers[1]
		w.runFor(time.Second, 3*time.Second)
		backup := a.image()
		w.nemesis.plan = &wish{voters: []model.NodeID{a.ID, w.servers[2].ID, w.servers[3].ID}}
		w.runFor(3*time.Second, 5*time.Second)

		for _, i := range join {
			w.nemesis.join = append(w.nemesis.join, w.servers[i].Addr)
		}
		for _, s := range w.servers {
			s.restartDelay = w.between(3*time.Second, 5*time.Second)
			if s == a || s == spare {
				s.restartDelay = w.between(0, 200*ms)
			}
			s.crash()
		}
		backup.store = a.disks.store
		a.disks, a.rolledBack = backup, true
	}
}

func allGoBack(w *world) {
	w.build(pick(w, []int{1, 3, 5}))
	w.runFor(2*time.Second, 4*time.Second)
	var backups []disks
	for _, s := range w.servers {
		backups = append(backups, s.image())
	}
	for range 2 {
		w.runFor(2*time.Second, 4*time.Second)
		w.stopAll()
		for i, s := range w.servers {
			s.disks = backups[i].clone()
		}
		w.goBack()
	}
}

// restoreOne goes back to a voter that knows nothing of the copies that have moved since it was cut off.
func restoreOne(w *world) {
	w.build(3)
	w.runFor(5*time.Second, 6*time.Second)
	survivor := w.servers[w.rand.IntN(3)]
	w.nemesis.cut(func(id model.NodeID) bool { return id == survivor.ID }, true, true, w.now+7*time.Second)
	for range 6 {
		w.runFor(500*ms, time.Second)
		if leader := w.leader(); leader != nil {
			leader.sequencer.moveCopy()
		}
	}
	w.stopAll()
	clear(w.network.cutUntil)
	for _, s := range w.servers {
		s.forceAlone = s == survivor
		if !s.forceAlone {
			s.disks.log, s.disks.state = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		}
	}
	w.nemesis.plan = &wish{voters: w.nemesis.plan.voters}
	w.goBack()
}

func (w *world) runFor(least, most time.Duration) { w.runUntil(w.now + w.between(least, most)) }

// stopAll cuts all power. The servers start again soon, and the messages on their way are gone by then.
func (w *world) stopAll() {
	for _, s := range w.servers {
		s.restartDelay, s.rolledBack = w.between(20*ms, 300*ms), true
		s.crash()
	}
	for _, r := range w.readers {
		r.restart()
	}
}

// goBack takes the oracle back to the newest state that is now on a disk.
func (w *world) goBack() {
	newest := new(state.Summary)
	for _, s := range w.servers {
		image := s.image()
		machine, err := state.Open(image.state, "/", w.log)
		must(err)
		if s.forceAlone { // it will apply what it knows to be committed before it runs
			_, err := consensus.OpenReplica(consensus.Config{
				Config: core.Config{Self: s.Member, Log: w.log}, FS: image.log, Dir: logDir, SegmentBytes: segmentBytes, Machine: machine, ForceAlone: true,
			})
			must(err)
		}
		if summary := machine.Summary(); summary.Applied > newest.Applied {
			newest = summary
		}
		must(machine.Close())
	}
	w.oracle.goBack(newest)
}
