//go:build regress

package directory

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
	"driftwood.example/driftwood/test/testkit"
)

// flowsAgain is how long a moved account's commit may wait at a sound host.
const flowsAgain = 15 * time.Second

// newMovers returns accounts whose first commits have been relayed from the home host. Their revs are dated so long ago.
func (w *world) newMovers(feed *harness.Feed, count int, slow time.Duration) []*atptest.Account {
	movers := make([]*atptest.Account, count)
	for i := range movers {
		movers[i] = atptest.NewAccount(fmt.Sprint("mover", i))
		movers[i].Now = func() time.Time { return time.Now().Add(-slow) }
		w.publish(movers[i], w.home)
		w.post(movers[i], w.home)
	}
	time.Sleep(time.Minute)
	require.Len(w.t, feed.History(), count)
	return movers
}

// longestWait writes in rounds at the other host, and returns how long the slowest of those commits took to reach a consumer.
func (w *world) longestWait(feed *harness.Feed, movers []*atptest.Account, rounds int, pause time.Duration) (longest time.Duration) {
	sent := map[string]time.Time{}
	seen, end := len(feed.History()), time.Now().Add(time.Duration(rounds)*pause+time.Minute)
	for next := time.Now(); rounds > 0 || len(sent) > 0; time.Sleep(100 * time.Millisecond) {
		require.True(w.t, time.Now().Before(end), "%d commits have not come", len(sent))
		if rounds > 0 && !time.Now().Before(next) {
			for _, a := range movers {
				sent[w.post(a, w.other).Head.CID] = time.Now()
			}
			rounds, next = rounds-1, next.Add(pause)
		}
		history := feed.History()
		for _, e := range history[seen:] {
			require.NotEqual(w.t, harness.Sync, e.Type)
			if at, waits := sent[e.Head.CID]; waits {
				longest = max(longest, time.Since(at))
				delete(sent, e.Head.CID)
			}
		}
		seen = len(history)
	}
	w.t.Log("the longest wait:", longest)
	return longest
}

func TestMovedAccountsThatKeepWritingFlowAgainSoon(t *testing.T) {
	harness.NeedsSimulation(t)
	for _, c := range []struct {
		accounts, rounds int
		pause, slow      time.Duration
	}{
		{accounts: 50, rounds: 60, pause: 500 * time.Millisecond},
		{accounts: 50, rounds: 60, pause: 500 * time.Millisecond, slow: time.Hour},
		{accounts: 5000, rounds: 4, pause: 6 * time.Second},
		{accounts: 5000, rounds: 4, pause: 6 * time.Second, slow: time.Hour},
	} {
		t.Run(fmt.Sprintf("%d accounts, by a clock %v slow", c.accounts, c.slow), func(t *testing.T) {
			w := newWorld(t, 1)
			w.nodes[0].Do(t, "hosts", "limit", "default", "--accounts", "0", "--rate", "0")
			harness.SetLinks(t, kernel.Link{Delay: 10 * time.Millisecond}, harness.Addresses(w.nodes...), []string{w.other.URL, w.url})
			feed := harness.Follow(t, w.nodes[0].URL, 0)
			movers := w.newMovers(feed, c.accounts, c.slow)
			for _, a := range movers {
				w.publish(a, w.other)
			}
			require.Less(t, w.longestWait(feed, movers, c.rounds, c.pause), flowsAgain)
		})
	}
}

// The checks of the move have long been put off, since the new host did not have the account.
func TestAFirstPostLongAfterAMoveWaitsForOneCheck(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, 1)
	feed := harness.Follow(t, w.nodes[0].URL, 0)
	movers := w.newMovers(feed, 20, 0)
	for _, a := range movers {
		w.publish(a, w.other)
	}
	time.Sleep(10 * time.Minute)
	for i := range movers {
		time.Sleep(time.Duration(i) * 310 * time.Millisecond) // so that the posts meet every phase of the relay's timers
		require.Less(t, w.longestWait(feed, movers[i:i+1], 3, 2700*time.Millisecond), 2*time.Second)
	}
}

// The relay asks a host for so many heads at once, however slow its answers are. 5,000 accounts and calls of 50 ms take 25 s.
func TestManyAccountsThatMoveToADistantHostFlowAgainSoon(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, 1)
	w.nodes[0].Do(t, "hosts", "limit", "default", "--accounts", "0", "--rate", "0")
	harness.SetLinks(t, kernel.Link{Delay: 150 * time.Millisecond}, harness.Addresses(w.nodes...), []string{w.other.URL})
	feed := harness.Follow(t, w.nodes[0].URL, 0)
	movers := w.newMovers(feed, 2000, time.Hour)
	for _, a := range movers {
		w.publish(a, w.other)
	}
	var late error
	if longest := w.longestWait(feed, movers, 2, 6*time.Second); longest >= flowsAgain {
		late = fmt.Errorf("a commit has waited %v", longest)
	}
	testkit.OpenBug(t, "many moves to a slow host", late)
}
