//go:build regress

package leader

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// W2. The voter that was cut off remembers a heartbeat of the dead one, which vouched for a disk that nobody can now ask.
func TestNoSeqIsUsedTwiceWhenOneRunningVoterMeetsAnOldDisk(t *testing.T) {
	w := newWorld(t, alike(3))
	w.addAuthors(2)
	w.requireFlow(w.nodes[0])
	apart, others := w.leader()
	old, lost := others[0], others[1]
	old.Kill()
	putBack := w.snapshot(old)
	w.start(old)
	w.awaitHealth(old)
	w.requireFlow(old)

	w.cut(apart.addr, old.addr, lost.addr)
	var used int64
	for range 5 {
		used = w.requireFlow(old).Last().Seq
	}
	lost.Kill()
	old.Kill()
	putBack()
	w.mend()
	w.start(old)
	harness.Await(t, func() error { return old.SkipRecovery(t.Context()) })
	w.awaitHealth(old)

	require.Contains(t, old.Output()+apart.Output(), "the seq jumps")
	harness.Subscribe(t, old.URL, used).AwaitRefusal(t, "OutdatedCursor")
}

// S5.
func TestNodesDropTheViewOfALostLog(t *testing.T) {
	w := newWorld(t, []string{allRoles, "edge", "edge"})
	voter, running, stopped := w.nodes[0], w.nodes[1], w.nodes[2]
	voter.Kill()
	putBack := w.snapshot(voter)
	w.start(voter)
	w.awaitHealth(w.nodes...)
	stopped.Kill()
	harness.Await(t, func() error {
		for _, member := range w.status(running).Nodes {
			if member.Addr == stopped.addr && len(member.Conditions) > 0 {
				return nil
			}
		}
		return fmt.Errorf("%s is not down", stopped.addr)
	})
	for i := range 150 { // each is a new view, and the new log will not have so many entries while the test waits
		voter.Do(t, "consumers", "ban", fmt.Sprint("192.0.2.", i))
	}

	voter.Kill()
	putBack()
	w.start(voter, stopped)
	running.AwaitEnd(t)
	w.start(running)
	w.awaitHealth(w.nodes...)
}

// oneOfThreeIsDead returns the two others.
func oneOfThreeIsDead(t *testing.T) (*world, []*node) {
	w := newWorld(t, alike(3))
	w.addAuthors(2)
	w.nodes[2].Kill()
	w.requireFlow(w.nodes[0])
	return w, w.nodes[:2]
}

// S10.
func TestAVoterRestartsWhileAnotherIsDead(t *testing.T) {
	w, alive := oneOfThreeIsDead(t)
	for _, n := range alive {
		n.Stop(t)
		w.start(n)
		w.awaitHealth(alive...)
		w.requireFlow(n)
	}
}

// Q14.
func TestAVoterRestartsWhileTwoOfFiveAreDead(t *testing.T) {
	w := newWorld(t, alike(5))
	w.addAuthors(1)
	alive := w.nodes[:3]
	for _, n := range w.nodes[3:] {
		w.requireFlow(alive[0])
		n.Kill()
	}
	for _, n := range alive[:2] {
		w.requireFlow(n)
		n.Stop(t)
		w.start(n)
		w.awaitHealth(alive...)
	}
	w.requireFlow(alive[0])
}

// S10 is open for a crash, after which nothing can prove a disk current.
func TestAVoterCrashesWhileAnotherIsDead(t *testing.T) {
	w, alive := oneOfThreeIsDead(t)
	alive[1].Kill()
	w.start(alive[1])
	alive[1].AwaitOutput(t, "waits for an answer from")
	testkit.OpenBug(t, "S10", alive[1].Health(t.Context()))
}
