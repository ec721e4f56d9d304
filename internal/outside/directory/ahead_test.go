package directory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// underLoad publishes operations at random moments while a busy relay asks for round trips, of which none may
// end without an operation from before it. It returns the p99 of the wait, and the most requests in five minutes.
func (r *reader) underLoad(t *testing.T, feed *fakeFeed, perSecond float64, length time.Duration, each func(*rand.Rand)) (waited time.Duration, requests int) {
	const step = 20 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 1))
	before, _ := r.sync(t)
	var published []time.Time
	var waits []time.Duration
	polls := make([]int, 5*time.Minute/step)
	next := time.Now()
	for end := next.Add(length); time.Now().Before(end); {
		for ; !next.After(time.Now()); next = next.Add(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second))) {
			if each != nil {
				feed.change(func() { each(random) })
			}
			feed.publish(feed.clock)
			published = append(published, time.Now().Add(feed.unsequenced))
		}
		polls = append(polls, feed.count(&feed.polls))
		requests = max(requests, polls[len(polls)-1]-polls[len(waits)])
		waits = append(waits, r.keepWanting(step))
		r.mu.Lock()
		missing, covered := len(r.changes)-len(before), r.status.Covered
		r.mu.Unlock()
		require.False(t, missing < len(published) && covered.After(published[missing]))
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100], requests
}

func reference(roundTrip time.Duration) *fakeFeed {
	return &fakeFeed{roundTrip: roundTrip, dated: true, unsequenced: 40 * time.Millisecond, clock: time.Hour}
}

// wary is the cursor of a reader that trusts no page for an hour.
func wary(client *Client) string {
	return cursor{Directory: client.exporters[0].id, Wary: time.Now().Add(time.Hour).UnixMilli()}.encode()
}

func TestABusyDirectoryWhosePagesAreNotTrustedHoldsEventsForUnderTwoSecondsWithinItsLimit(t *testing.T) {
	for _, perSecond := range []float64{1, 3, 10, 50, 200} {
		bubble(t, fmt.Sprint(perSecond), func(t *testing.T) {
			feed := reference(100 * time.Millisecond)
			client := start(t, feed)
			waited, requests := follow(t, client, wary(client)).underLoad(t, feed, perSecond, 5*time.Minute, nil)
			t.Log(waited, requests)
			require.Less(t, waited, 2*time.Second)
			require.Less(t, requests, 500)
		})
	}
}

func TestAFarOrUndatedDirectoryHoldsEventsForUnderTwoSecondsWithinItsLimit(t *testing.T) {
	for name, c := range map[string]struct {
		feed      *fakeFeed
		perSecond float64
	}{
		"far":      {reference(250 * time.Millisecond), 3},
		"no dates": {&fakeFeed{roundTrip: 100 * time.Millisecond}, 10},
	} {
		bubble(t, name, func(t *testing.T) {
			waited, _ := follow(t, start(t, c.feed), "").underLoad(t, c.feed, c.perSecond, 5*time.Minute, nil)
			require.Less(t, waited, 2*time.Second)
		})
	}
}

func TestAFarOrUndatedDirectoryWhosePagesAreNotTrustedHoldsEventsForSeconds(t *testing.T) {
	for name, c := range map[string]struct {
		feed      *fakeFeed
		perSecond float64
		longest   time.Duration
	}{
		"far":      {reference(250 * time.Millisecond), 3, 3 * time.Second},
		"no dates": {&fakeFeed{roundTrip: 100 * time.Millisecond}, 10, 8 * time.Second},
	} {
		bubble(t, name, func(t *testing.T) {
			client := start(t, c.feed)
			waited, _ := follow(t, client, wary(client)).underLoad(t, c.feed, c.perSecond, 5*time.Minute, nil)
			require.Less(t, waited, c.longest)
		})
	}
}

func TestNoClockAndNoLengthOfAPageEndsABusyDirectorysRoundTrip(t *testing.T) {
	upTo := func(random *rand.Rand, most time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(most)))
	}
	for name, habit := range map[string]func(*fakeFeed, *rand.Rand){
		"one clock":              func(*fakeFeed, *rand.Rand) {},
		"clocks that differ":     func(f *fakeFeed, r *rand.Rand) { f.clock = upTo(r, 500*time.Millisecond) },
		"a clock that wanders":   func(f *fakeFeed, r *rand.Rand) { f.clock += upTo(r, 200*time.Millisecond) - 100*time.Millisecond },
		"a clock that goes back": func(f *fakeFeed, _ *rand.Rand) { f.clock = -time.Duration(f.ops/1000) * time.Hour },
		"nothing after any date": func(f *fakeFeed, r *rand.Rand) { f.deaf, f.clock = true, f.clock+upTo(r, 50*time.Millisecond) },
		"no dates":               func(f *fakeFeed, _ *rand.Rand) { f.dated = false },
	} {
		bubble(t, name, func(t *testing.T) {
			feed := &fakeFeed{roundTrip: 50 * time.Millisecond, dated: true}
			client := start(t, feed)
			client.exporters[0].unlimited.Store(true)
			waited, _ := follow(t, client, "").underLoad(t, feed, 50, time.Minute, func(random *rand.Rand) {
				habit(feed, random)
				feed.pageCap = 2 + random.Int64N(20)
			})
			require.Less(t, waited, 3*time.Second)
		})
	}
}

func TestRestartsStayWithinThePublicLimitTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed, cursor := reference(20*time.Millisecond), ""
		for range 10 {
			r := follow(t, start(t, feed), cursor)
			r.sync(t)
			require.Less(t, r.busy(feed, 500*time.Millisecond, 30*time.Second), 2*time.Second)
			r.stop()
			synctest.Wait()
			cursor = r.cursor
		}
		require.Less(t, feed.count(&feed.polls), 500)
	})
}

func TestABusyDirectorysOddMomentLeavesNoLastingWait(t *testing.T) {
	for name, c := range map[string]struct {
		feed *fakeFeed
		odd  func(*fakeFeed)
	}{
		"a slow page with no seqs": {&fakeFeed{dated: true, seqless: true}, func(f *fakeFeed) { f.pageTrip = 10 * time.Second }},
		"dates that hang":          {&fakeFeed{dated: true}, func(f *fakeFeed) { f.dateTrip = time.Hour }},
		"a gap in the seqs":        {&fakeFeed{}, func(f *fakeFeed) { f.gapAfter, f.gap = f.ops, 1_000_000 }},
	} {
		bubble(t, name, func(t *testing.T) {
			const roundTrip, gap = 100 * time.Millisecond, 40 * time.Millisecond
			c.feed.roundTrip = roundTrip
			r := follow(t, start(t, c.feed), "")
			r.busy(c.feed, gap, 20*time.Second)
			c.feed.change(func() { c.odd(c.feed) })
			r.busy(c.feed, gap, 4*time.Second)
			c.feed.change(func() { c.feed.pageTrip = 0 })
			r.busy(c.feed, gap, 20*time.Second)
			require.Less(t, r.busy(c.feed, gap, time.Minute), 4*time.Second)
		})
	}
}

func TestNoLateOperationOfAFeedWithoutSeqsIsPassedInTheMidstOfARoundTrip(t *testing.T) {
	for _, perSecond := range []float64{3, 10, 40} {
		for _, unlimited := range []bool{false, true} {
			bubble(t, fmt.Sprint(perSecond, ", unlimited ", unlimited), func(t *testing.T) {
				feed := &fakeFeed{roundTrip: 100 * time.Millisecond, dated: true, seqless: true}
				client := start(t, feed)
				client.exporters[0].unlimited.Store(unlimited)
				waited, _ := follow(t, client, "").underLoad(t, feed, perSecond, time.Minute, func(random *rand.Rand) {
					feed.clock = -time.Duration(random.IntN(2)*random.IntN(900)) * time.Millisecond
				})
				require.Less(t, waited, 5*time.Second)
			})
		}
	}
}
