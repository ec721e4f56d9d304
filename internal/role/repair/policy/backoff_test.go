package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// checksIn counts the checks of an account that is tried whenever it is due.
func checksIn(span time.Duration, problem string, newMarks bool) (checks int, longestGap time.Duration) {
	var history Attempts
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
	var history Attempts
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
	history, account := Attempts{Spell: Spell{began: at(-3600), Repeats: 50}}, model.Account{Mark: 1}
	history.End(&account, "", 5*time.Minute, epoch)
	account.Mark++
	require.False(t, history.Due(&account, at(599)))
	require.True(t, history.Due(&account, at(600)))
	history.Begin(at(700))
	require.Zero(t, history.Repeats)
}

func TestAStepForwardAfterALongSpellIsFollowedAtOnce(t *testing.T) {
	var h Attempts
	account, now := &model.Account{Mark: 1}, time.Now()
	for range 50 {
		h.End(account, "no head", 0, now)
		now = h.NextTry
	}
	h.End(account, "", 0, now)
	require.True(t, h.Due(account, now.Add(time.Second)))
	h.End(account, "", 0, now)
	require.False(t, h.Due(account, now.Add(time.Second)), "checks that keep succeeding are still paced")
	require.True(t, h.Due(account, now.Add(time.Minute)))
}

func TestEarlierTroubleDelaysNoCheckOfACommitInDoubt(t *testing.T) {
	var h Attempts
	account, now := model.Account{Mark: 1}, epoch
	for range 20 {
		now = h.NextTry
		h.End(&account, "its new host has not activated it yet", 0, now)
	}
	account.Mark, account.Returned, account.Parked, account.ParkedRev = 2, true, 1, head(7).Rev
	require.True(t, h.Due(&account, now))
	h.End(&account, "the host is down", 0, now)
	require.False(t, h.Due(&account, now), "checks that fail are still paced")
	require.True(t, h.Due(&account, now.Add(leastPause)))
	account.Vouched, account.ParkedRev = head(7).Rev, head(8).Rev
	require.True(t, h.Due(&account, now), "its next commit waits for the second head")
}
