package directory

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestPollsKeepToTheOperatorsRate(t *testing.T) {
	for _, perSecond := range []float64{0.4, 0.75, 10} {
		bubble(t, fmt.Sprint(perSecond), func(t *testing.T) {
			feed := public(20 * time.Millisecond)
			feed.ops, feed.limits, feed.unsequenced = 500, false, 0
			client := startWith(t, Config{ExportRate: perSecond, Unlimited: true}, "directory", feed)
			waited, requests := follow(t, client, "").underLoad(t, feed, 5, 310*time.Second, nil)
			t.Log(waited, requests)
			require.Less(t, float64(requests), perSecond*(300+burstSeconds))
			require.Less(t, waited.Seconds(), 1.2/perSecond+0.05)
		})
	}
}

func TestARefusalHalvesTheRateOfPollsWhichThenRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 400}
		r, _ := trusting(t, feed, 0)
		pollsInAMinute := func() int {
			before := feed.count(&feed.polls)
			r.busy(feed, 200*time.Millisecond, time.Minute)
			return feed.count(&feed.polls) - before
		}
		usual := pollsInAMinute()
		feed.change(func() { feed.status = http.StatusTooManyRequests })
		r.keepWanting(5 * time.Second)
		feed.change(func() { feed.status = 0 })
		require.InDelta(t, usual/2, pollsInAMinute(), 4)
		r.keepWanting(exportRecovery - time.Minute)
		require.InDelta(t, usual, pollsInAMinute(), 3)
	})
}

func TestARelayWithNothingToOrderMakesNextToNoRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := public(100 * time.Millisecond)
		feed.unsequenced = 0
		r := follow(t, start(t, feed), "")
		idle := func(length time.Duration) (requests int) {
			before := feed.count(&feed.polls)
			for range length / (200 * time.Millisecond) {
				feed.publish(feed.clock)
				time.Sleep(200 * time.Millisecond)
			}
			return feed.count(&feed.polls) - before
		}
		first, later := idle(5*time.Minute), idle(5*time.Minute)
		t.Log(first, later)
		require.Less(t, first, 45)
		require.Less(t, later, 20)
		for i := range 12 {
			idle(2*time.Minute + time.Duration(i)*1400*time.Millisecond)
			require.True(t, r.passes(roomyGap+2*feed.roundTrip+time.Millisecond), "an event waits for two pages at most")
		}
	})
}

func TestTwoRelaysAtOneAddressSlowEachOtherAndNeitherHalts(t *testing.T) {
	for name, c := range map[string]struct {
		after   time.Duration
		busy    bool
		rate    float64
		longest time.Duration
	}{
		"an idle one from the start":      {longest: time.Second},
		"a busy one later":                {after: 6 * time.Minute, busy: true, longest: 6 * time.Second},
		"busy from the start, with rates": {busy: true, rate: 0.75, longest: 2 * time.Second},
	} {
		bubble(t, name, func(t *testing.T) {
			feed, length := public(100*time.Millisecond), 25*time.Minute
			feed.unsequenced, feed.stream = 0, false
			clients := []*Client{startWith(t, Config{ExportRate: c.rate}, "directory", feed), startWith(t, Config{ExportRate: c.rate}, "directory", feed)}
			var longest [2]time.Duration
			var relays sync.WaitGroup
			relays.Go(func() {
				time.Sleep(c.after)
				if r := follow(t, clients[1], ""); r.passes(time.Minute) && c.busy {
					longest[1] = r.keepWanting(length - c.after)
				}
			})
			r := follow(t, clients[0], "")
			r.sync(t)
			longest[0] = r.busy(feed, 200*time.Millisecond, length)
			relays.Wait()
			t.Log(longest, feed.count(&feed.refusals), feed.count(&feed.polls))
			require.Less(t, max(longest[0], longest[1]), c.longest)
		})
	}
}

// askAtOnce has so many callers look accounts up for a time, and counts their answers.
func askAtOnce(t *testing.T, client *Client, callers int, spare bool, length time.Duration) int {
	var answers atomic.Int64
	var all sync.WaitGroup
	end := time.Now().Add(length)
	for range callers {
		all.Go(func() {
			for time.Now().Before(end) && (!spare || client.AwaitSpareLookup(t.Context()) == nil) {
				if _, err := client.Resolve(t.Context(), "did:plc:alice"); err != nil {
					time.Sleep(100 * time.Millisecond)
				} else if time.Now().Before(end) {
					answers.Add(1)
				}
			}
		})
	}
	all.Wait()
	return int(answers.Load())
}

func TestLookupsWaitForTheirTurnsWithoutFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{roundTrip: 100 * time.Millisecond}
		client := startWith(t, Config{LookupRate: 10}, "directory", feed)
		require.InDelta(t, 300, askAtOnce(t, client, 200, false, 30*time.Second), 5)
		require.InDelta(t, 300, askAtOnce(t, client, 8, true, 30*time.Second), 5)
	})
}

func TestLookupsSettleNearALimitThatShowsOnlyInRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{roundTrip: 100 * time.Millisecond, lookupLimit: rate.NewLimiter(50, 50)}
		client := start(t, feed)
		askAtOnce(t, client, 100, false, 10*time.Second)
		feed.change(func() { feed.refusals = 0 })
		answers := askAtOnce(t, client, 100, false, time.Minute)
		t.Log(answers, feed.count(&feed.refusals))
		require.Greater(t, answers, 50*60*2/3)
		require.Less(t, feed.count(&feed.refusals), answers/20)
		feed.change(func() { feed.lookupLimit = nil })
		time.Sleep(10 * time.Second)
		require.Greater(t, askAtOnce(t, client, 100, false, time.Second), 800)
	})
}

func TestTheStreamWakesAnIdleRelayOnlyForItsOwnAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 5, stream: true}
		r := follow(t, start(t, feed), "")
		r.WakeFor(func(did string) bool { return did == "did:plc:7" })
		time.Sleep(10 * time.Minute)
		r.sync(t)
		time.Sleep(20 * time.Second)
		for _, emitted := range []int{5, 7} {
			feed.publish(0)
			time.Sleep(time.Second)
			r.mu.Lock()
			require.Len(t, r.changes, emitted)
			r.mu.Unlock()
		}
	})
}
