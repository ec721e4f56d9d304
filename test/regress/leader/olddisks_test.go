//go:build regress

package leader

import (
	"fmt"
	"slices"
	"testing"
	"time"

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

func (w *world) keepingMemory() *world {
	for _, n := range w.nodes {
		n.KeepsMemory = true
	}
	return w
}

// oneOfThreeIsDead returns the two others.
func oneOfThreeIsDead(t *testing.T) (*world, []*node) {
	w := newWorld(t, alike(3)).keepingMemory()
	w.addAuthors(2)
	w.nodes[2].Kill()
	w.requireFlow(w.nodes[0])
	return w, w.nodes[:2]
}

// stopInGoodOrder deletes the memo first, as the systemd unit does at a reboot, so that the node leaves a parting.
func stopInGoodOrder(t *testing.T, n *node) {
	n.Reboot(t)
	n.Stop(t)
}

func TestAVoterRebootsWhileAnotherIsDead(t *testing.T) {
	w, alive := oneOfThreeIsDead(t)
	for _, n := range alive {
		stopInGoodOrder(t, n)
		w.start(n)
		w.awaitHealth(alive...)
		w.requireFlow(n)
		require.NotContains(t, alive[0].Output()+alive[1].Output(), "the seq jumps")
	}
}

// S10. The leader has the parting, so it is another follower that fails.
func TestAFollowerFailsDuringAnothersAnnouncedReboot(t *testing.T) {
	w := newWorld(t, alike(3)).keepingMemory()
	w.addAuthors(2)
	w.requireFlow(w.nodes[0])
	time.Sleep(5 * time.Second)
	leader, followers := w.leader()
	stopInGoodOrder(t, followers[0])
	w.requireFlow(leader)
	followers[1].Kill()
	w.start(followers[0])
	w.awaitHealth(leader, followers[0])
	w.requireFlow(followers[0])
}

func TestAVoterRebootsWhileTwoOfFiveAreDead(t *testing.T) {
	w := newWorld(t, alike(5))
	w.addAuthors(1)
	alive := w.nodes[:3]
	for _, n := range w.nodes[3:] {
		w.requireFlow(alive[0])
		n.Kill()
	}
	stopInGoodOrder(t, alive[0])
	w.start(alive[0])
	w.awaitHealth(alive...)
	w.requireFlow(alive[0])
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
	w := newWorld(t, alike(5)).keepingMemory()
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

// S10.
func TestAVoterCrashesWhileAnotherIsDead(t *testing.T) {
	w, alive := oneOfThreeIsDead(t)
	for _, crashed := range [][]*node{alive[:1], alive[1:], alive} {
		for _, n := range crashed {
			n.Kill()
		}
		w.start(crashed...)
		w.awaitHealth(alive...)
		history := w.requireFlow(alive[0])
		require.EqualValues(t, len(history), history.Last().Seq-history[0].Seq+1, "the seq has jumped")
	}
}

func TestTheTwoVotersThatAreLeftStopTogether(t *testing.T) {
	w, alive := oneOfThreeIsDead(t)
	time.Sleep(3 * time.Second)
	for _, n := range alive {
		n.Stop(t)
	}
	w.start(alive...)
	w.awaitHealth(alive...)
	w.requireFlow(alive[0])
}

func TestAnyTwoOfThreeVotersGoOnAfterAllWereStopped(t *testing.T) {
	for absent := range 3 {
		t.Run(fmt.Sprint(absent), func(t *testing.T) {
			w := newWorld(t, alike(3)).keepingMemory()
			w.addAuthors(1)
			w.requireFlow(w.nodes[0])
			for _, n := range w.nodes {
				n.Stop(t)
			}
			others := slices.Delete(slices.Clone(w.nodes), absent, absent+1)
			w.start(others...)
			w.awaitHealth(others...)
			w.requireFlow(others[0])
		})
	}
}

// K31.
func TestAnOnlyVoterRestartsBesideASilentAddress(t *testing.T) {
	w := newWorld(t, []string{allRoles, "edge"}).keepingMemory()
	w.addAuthors(1)
	voter := w.nodes[0]
	w.requireFlow(voter)
	w.nodes[1].Kill()
	voter.Kill()
	voter.Join = append(slices.Clone(voter.Join), harness.FreeAddress(t))
	w.start(voter)
	w.awaitHealth(voter)
	w.requireFlow(voter)
}

// The bug is open for a machine that reboots with no warning, after which nothing can prove a disk current.
func TestAVoterLosesPowerWhileAnotherIsDead(t *testing.T) {
	w, alive := oneOfThreeIsDead(t)
	alive[1].Kill()
	alive[1].Reboot(t)
	w.start(alive[1])
	alive[1].AwaitOutput(t, "waits for an answer from")
	testkit.OpenBug(t, "reboot beside a dead voter", alive[1].Health(t.Context()))
}
