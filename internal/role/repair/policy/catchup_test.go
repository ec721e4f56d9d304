package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func busy(read, settled int64) model.StreamProgress {
	return model.StreamProgress{Read: read, Settled: settled, Connected: true}
}

func idle(read, settled int64) model.StreamProgress {
	return model.StreamProgress{Read: read, Settled: settled, Connected: true, IdleSince: epoch}
}

// probed returns the state after a probe at second 3, for an answer at second 0.
func probed(t *testing.T, progress model.StreamProgress, wantCursor int64, sighting Sighting) *CatchUp {
	c := new(CatchUp)
	c.Observe(progress, at(3))
	_, early := c.StartProbe(epoch, at(1))
	require.False(t, early, "the host may not have streamed the change yet")
	probe, ok := c.StartProbe(epoch, at(3))
	require.True(t, ok)
	require.Equal(t, wantCursor, probe.Cursor())
	_, second := c.StartProbe(epoch, at(3))
	require.False(t, second)
	c.EndProbe(probe, sighting, 0, at(4))
	return c
}

func caughtUpAfter(c *CatchUp, progress model.StreamProgress) bool {
	c.Observe(progress, at(5))
	return c.Since(epoch) == CaughtUp
}

func TestBusyStreamMustSettleTheProbesFirstEvent(t *testing.T) {
	c := probed(t, busy(10, 10), model.Live, Sighting{Seq: 500, Time: at(3)})
	require.False(t, caughtUpAfter(c, busy(600, 499)))
	require.True(t, caughtUpAfter(c, busy(600, 500)))
	require.Equal(t, Behind, c.Since(at(2)), "a later answer needs a later probe")
}

func TestIdleStreamNeedsASilentReplay(t *testing.T) {
	c := probed(t, idle(10, 9), 9, Sighting{Silent: true})
	require.False(t, caughtUpAfter(c, idle(10, 9)))
	require.True(t, caughtUpAfter(c, idle(10, 10)))
}

func TestProbesThatProveNothing(t *testing.T) {
	reset := busy(900, 900)
	reset.Epoch++
	require.False(t, caughtUpAfter(probed(t, busy(10, 10), model.Live, Sighting{Seq: 500}), reset), "seqs of another epoch")
	require.False(t, caughtUpAfter(probed(t, busy(10, 10), model.Live, Sighting{Silent: true}), busy(20, 20)), "a quiet host's backlog")
	require.False(t, caughtUpAfter(probed(t, idle(10, 10), 9, Sighting{Seq: 11}), idle(10, 10)), "our connection is dead")
	require.False(t, caughtUpAfter(probed(t, idle(10, 10), 9, Sighting{}), idle(10, 10)), "no answer")
	require.False(t, caughtUpAfter(probed(t, busy(10, 10), model.Live, Sighting{Seq: 11, Time: at(-5)}), busy(20, 20)), "the host runs late")
}

func TestWrongClockOnlyDelays(t *testing.T) {
	c := probed(t, busy(10, 10), model.Live, Sighting{Seq: 11, Time: at(-86400)})
	c.Observe(busy(11, 11), at(5))
	require.Equal(t, CaughtUp, c.Since(at(3).Add(-mostHostDelay)))
}

func TestMovedOn(t *testing.T) {
	var c CatchUp
	c.Observe(busy(10, 10), at(2))
	c.Observe(busy(20, 20), at(60))
	require.Equal(t, Behind, c.Since(epoch), "a paused stream may hold the missing commit")
	c.Observe(idle(30, 29), at(61))
	require.Equal(t, Behind, c.Since(epoch))
	c.Observe(busy(40, 30), at(62))
	require.Equal(t, MovedOn, c.Since(epoch))

	c.Observe(busy(40, 40), at(70))
	c.Observe(busy(5000, 40+farEnough), at(71))
	require.Equal(t, MovedOn, c.Since(at(68)))

	c.Observe(idle(6000, 5000), at(80))
	c.Observe(idle(6100, 5000), at(81))
	require.Equal(t, Behind, c.Since(at(78)))
	c.Observe(idle(6200, 5000), at(82))
	require.Equal(t, MovedOn, c.Since(at(78)), "another account waits for the directory")
}

// checksIn counts the checks of an account that is tried whenever it is due.
func checksIn(span time.Duration, problem string, newMarks bool) (checks int, longestGap time.Duration) {
	var history History
	account, last := model.Account{Mark: 1}, epoch
	for now := epoch; now.Sub(epoch) < span; now = now.Add(250 * time.Millisecond) {
		if newMarks {
			account.Mark++
		}
		if history.Due(&account, now) {
			history.Begin(now)
			history.End(&account, problem, 0, now)
			checks, longestGap, last = checks+1, max(longestGap, now.Sub(last)), now
		}
	}
	return checks, longestGap
}

func TestBackoff(t *testing.T) {
	checks, gap := checksIn(72*time.Hour, "stuck", false)
	require.Less(t, checks, 120)
	require.Equal(t, time.Hour, gap)

	checks, gap = checksIn(time.Hour, "", true)
	require.Less(t, checks, 100, "a resync after every commit")
	require.Equal(t, time.Minute, gap)

	_, gap = checksIn(20*time.Second, "stuck", false)
	require.LessOrEqual(t, gap, 5*time.Second, "short trouble is soon over")
}

func TestHistoryRemembersAnswers(t *testing.T) {
	var history History
	hear := func(n int, seconds float64) [2]bool {
		c := Case{Answer: hostAt(n)}
		history.Heard(&c, at(seconds))
		return [2]bool{c.Repeated, c.Changed}
	}
	require.Equal(t, [2]bool{false, false}, hear(1, 0))
	require.Equal(t, [2]bool{false, false}, hear(1, 1))
	require.Equal(t, [2]bool{true, false}, hear(1, 2))
	require.Equal(t, [2]bool{false, true}, hear(2, 3))
	require.Equal(t, [2]bool{true, true}, hear(2, 5))
}

func TestSpellEndsAndLongFetchesRest(t *testing.T) {
	history, account := History{Spell: Spell{began: at(-3600), Repeats: 50}}, model.Account{Mark: 1}
	history.End(&account, "", 5*time.Minute, epoch)
	account.Mark++
	require.False(t, history.Due(&account, at(599)))
	require.True(t, history.Due(&account, at(600)))
	history.Begin(at(700))
	require.Zero(t, history.Repeats)
}
