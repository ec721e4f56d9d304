package dst

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/model"
)

// memory is what a machine keeps from one process to the next, as package memo has it.
type memory struct {
	memo    core.Memo
	number  uint64
	numbers map[model.NodeID]uint64 // replaced, never edited
}

// machine is one that a node has left, and on which it can start again.
type machine struct {
	disks  disks
	memory memory
}

func (s *server) losePower() {
	if !s.world.sabotage.memoOnDisk {
		s.memory = memory{}
	}
}

// incarnate goes on as the last process if the disk was that one's.
func (s *server) incarnate() {
	w := s.world
	if s.memory.number == 0 || s.memory.number != s.disks.number || s.forceAlone {
		s.memory = memory{numbers: s.disks.numbers}
	}
	if w.sabotage.forgetsNumbers {
		s.memory.numbers = nil
	}
	if s.memory.number == 0 || w.sabotage.resumesAsNew {
		w.serial++
		s.memory.number, s.disks.number = w.serial, w.serial
	}
}

func (s *server) lastMemo() core.Memo {
	memo := s.memory.memo
	if s.world.sabotage.anyDiskMatches {
		memo.State, memo.Last = core.State{}, core.Position{}
	}
	return memo
}

func (s *server) keepMemo(memo core.Memo) {
	if s.world.sabotage.memoComesLate {
		s.process.after(2*time.Second, func() { s.memory.memo = memo })
		return
	}
	s.memory.memo = memo
}

// receive hears only the latest process of each node, and has an earlier one start again under a new number.
func (s *server) receive(e core.Envelope, number uint64, passedOn map[model.NodeID]uint64) {
	s.hearOf(e.From.ID, number)
	for id, latest := range passedOn {
		s.hearOf(id, latest)
	}
	if number == s.memory.numbers[e.From.ID] || e.From.ID == s.ID {
		s.sequencer.Core.Receive(e)
		return
	}
	sender := s.world.serverOf(e.From.ID)
	if sender == nil {
		return
	}
	s.world.send(s.ID, sender.ID, func() {
		if sender.up() && sender.memory.number == number {
			s.world.oracle.tally["replaced process"]++
			sender.kill(20 * ms)
			sender.disks.number = 0
		}
	})
}

func (s *server) hearOf(id model.NodeID, number uint64) {
	if id != s.ID && number > s.memory.numbers[id] {
		numbers := map[model.NodeID]uint64{}
		maps.Copy(numbers, s.memory.numbers)
		numbers[id] = number
		s.memory.numbers, s.disks.numbers = numbers, numbers
	}
}

// kill ends the process with no warning, and spares the machine.
func (s *server) kill(restartDelay time.Duration) {
	if !s.up() {
		return
	}
	state := s.image().state
	s.halt()
	s.disks.state = state
	s.world.after(restartDelay, func() { s.start(false) })
}

func (n *nemesis) killAll(*server) bool {
	for _, s := range n.world.servers {
		s.kill(n.world.between(0, 300*ms))
	}
	return true
}

// moveToCopy starts the node on another machine, from a copy of its disk. The former machine stays on.
func (n *nemesis) moveToCopy(s *server) bool {
	s.kill(n.spell())
	n.former[s.ID] = machine{s.disks, s.memory}
	s.disks, s.memory = s.image(), memory{}
	return true
}

// moveBack starts it on the former machine, whose memo vouches for a disk that is now old.
func (n *nemesis) moveBack(s *server) bool {
	former, ok := n.former[s.ID]
	if !ok || !n.safe() || n.fewestVoters() < 2 {
		return false
	}
	delete(n.former, s.ID)
	s.kill(n.spell())
	former.disks.store = s.disks.store
	s.disks, s.memory = former.disks, former.memory
	s.rolledBack, n.amnesiac, n.owed = true, s, max(n.world.oracle.committed(), 1)
	return true
}

func (n *nemesis) apart(length time.Duration, servers ...*server) {
	clear(n.world.network.cutUntil)
	inside := func(id model.NodeID) bool {
		return slices.ContainsFunc(servers, func(s *server) bool { return s.ID == id })
	}
	n.cut(inside, true, true, n.world.now+length)
}

// awaitProgress fails unless entries are committed soon.
func (w *world) awaitProgress() {
	w.runFor(2*time.Second, 2*time.Second)
	before := w.oracle.committed()
	w.runFor(time.Second, time.Second)
	if w.oracle.committed() == before {
		failf("stuck: nothing is committed\n%s", w.describe())
	}
}

// A restart is a pause: it needs no absent voter, and makes no jump.
func TestARestartIsAPause(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{1, 3, 5} {
		runStory(t, sabotage{}, "", func(w *world) {
			w.nemesis.join = []string{"addr1", "unused"}
			w.build(voters)
			w.runFor(3*time.Second, 4*time.Second)
			jumps, alive := w.oracle.tally["jump"], w.servers[:voters/2+1]
			w.nemesis.apart(13*time.Second, w.servers[len(alive):voters]...)
			for range 4 {
				for _, i := range w.rand.Perm(len(alive))[:1+w.rand.IntN(len(alive))] {
					alive[i].kill(w.between(0, 200*ms))
				}
				w.awaitProgress()
			}
			if w.oracle.tally["jump"] != jumps {
				failf("needless jump")
			}
		})
	}
}

// In each story a voter commits with one other, goes back, and then meets only the third. Each must fail with its mistake planted.
func TestAMemoVouchesForNoOldDisk(t *testing.T) {
	for name, c := range map[string]struct {
		// save is called before the third voter is cut off, and what it returns as the first is to go back.
		save     func(w *world, s, third *server) (putBack func())
		sabotage sabotage
	}{
		"a snapshot of the disk":      {snapshotOfDisk, sabotage{anyDiskMatches: true}},
		"a memo that is a while old":  {snapshotOfDisk, sabotage{memoComesLate: true}},
		"a memo that is on that disk": {snapshotWithPowerCut, sabotage{memoOnDisk: true}},
		"a parting beside a memo":     {snapshotAtParting, sabotage{bothProofs: true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runStory(t, c.sabotage, "history split", func(w *world) {
				w.build(3)
				w.runFor(4*time.Second, 5*time.Second)
				order := w.rand.Perm(3)
				s, third := w.servers[order[0]], w.servers[order[1]]
				putBack := c.save(w, s, third)
				w.nemesis.apart(time.Hour, third)
				w.runFor(1500*ms, 1900*ms)
				s.kill(ms)
				putBack()
				s.rolledBack = true
				w.nemesis.apart(4*time.Second, s, third)
			})
		})
	}
}

func snapshotOfDisk(_ *world, s, _ *server) func() {
	old := s.image()
	return func() { old.store, s.disks = s.disks.store, old }
}

func snapshotWithPowerCut(w *world, s, _ *server) func() {
	s.kill(ms)
	old, memory := s.image(), s.memory
	old.log = s.disks.log.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: w.rand})
	return func() {
		old.store = s.disks.store
		s.disks, s.memory = old, memory
		s.losePower()
	}
}

// snapshotAtParting stops the node in good order while only the third is there to keep its parting.
func snapshotAtParting(w *world, s, third *server) func() {
	w.nemesis.apart(time.Hour, s, third)
	w.runFor(3*time.Second, 4*time.Second)
	s.part(false)
	s.kill(50 * ms)
	w.runFor(20*ms, 20*ms)
	old := s.image()
	return func() {
		old.store = s.disks.store
		s.disks, s.memory = old, memory{}
	}
}

// A copy of a voter runs on another machine, and commits with one other. The former machine's memo must then count for nothing.
func TestAMemoVouchesForNoDiskWhoseCopyHasRun(t *testing.T) {
	for name, mistake := range map[string]sabotage{"a new number": {resumesAsNew: true}, "a peer that forgets": {forgetsNumbers: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runStory(t, mistake, "history split", func(w *world) {
				w.build(3)
				w.runFor(4*time.Second, 5*time.Second)
				order := w.rand.Perm(3)
				s, third := w.servers[order[0]], w.servers[order[1]]
				w.nemesis.moveToCopy(s)
				w.runFor(4*time.Second, 5*time.Second)
				w.nemesis.apart(time.Hour, third)
				w.runFor(time.Second, 2*time.Second)
				w.nemesis.apart(4*time.Second, s, third)
				third.kill(ms)
				s.kill(ms)
				s.start(false)
				if !w.nemesis.moveBack(s) {
					failf("the story was not played")
				}
			})
		})
	}
}

// runStory demands that a story passes, and that it fails with a symptom, if one is given, once a mistake is planted.
func runStory(t *testing.T, mistake sabotage, symptom string, story func(*world)) {
	script := func(w *world) {
		w.nemesis.sparesInstalls = true
		story(w)
		w.runUntil(faultTime)
		w.heal()
		w.awaitRest()
		w.audit()
	}
	for seed := *first; seed < *first+max(*seeds/6, 1); seed++ {
		_, err := play(seed, sabotage{}, output(t), script)
		require.NoError(t, err)
	}
	if symptom != "" {
		_, err := play(*first, mistake, output(t), script)
		require.ErrorContains(t, err, symptom)
	}
}
