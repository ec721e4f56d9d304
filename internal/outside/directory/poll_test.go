package directory

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// busy has a directory publish an operation in each gap, by its own clock, while a busy relay asks for round trips.
func (r *reader) busy(f *fakeFeed, gap, length time.Duration) (longest time.Duration) {
	for range length / gap {
		f.publish(f.clock)
		longest = max(longest, r.keepWanting(gap))
	}
	return longest
}

// followLive returns a reader of a stream whose one operation was made just now.
func followLive(t *testing.T, feed *fakeFeed) (*reader, *Client) {
	feed.stream = true
	client := start(t, feed)
	feed.publish(feed.clock)
	r := follow(t, client, "")
	r.settle(t)
	return r, client
}

// K17.
func TestStalledStreamHidesNothing(t *testing.T) {
	for _, unlimited := range []bool{false, true} {
		bubble(t, fmt.Sprint("unlimited ", unlimited), func(t *testing.T) {
			feed := &fakeFeed{stream: true}
			client := start(t, feed)
			client.exporters[0].unlimited.Store(unlimited)
			r := follow(t, client, "")
			r.busy(feed, 100*time.Millisecond, 10*time.Second)
			feed.change(func() { feed.stalled = true })
			for n := range 20 {
				r.requireOps(t, 1, feed.publish(0))
				r.keepWanting(time.Duration(n) * 130 * time.Millisecond)
			}
		})
	}
}

// The stream comes in fits, and the clocks are wrong in every way that keeps answers and operations on one.
func TestNoRoundTripEndsWithoutAnOperationFromBeforeIt(t *testing.T) {
	for seed := range uint64(10) {
		bubble(t, fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
			feed := &fakeFeed{clock: upTo(2*time.Hour) - time.Hour, roundTrip: upTo(100 * time.Millisecond), holds: true}
			r, _ := followLive(t, feed)
			var published []time.Time
			for range 1000 {
				published = append(published, time.Now())
				feed.publish(feed.clock)
				r.Want(time.Now())
				time.Sleep(upTo(200 * time.Millisecond))
				feed.change(func() { feed.released = max(feed.released, feed.ops-random.Int64N(8)) })
				synctest.Wait()
				r.mu.Lock()
				if missing := len(r.changes) - 1; missing < len(published) {
					require.False(t, r.status.Covered.After(published[missing]), "operation %d", missing+2)
				}
				r.mu.Unlock()
			}
		})
	}
}

func TestOperationsThatAreDatedByAnotherClockProveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{}
		r, _ := followLive(t, feed)
		feed.publish(time.Second)
		feed.change(func() { feed.exportStatus = http.StatusBadGateway })
		time.Sleep(time.Minute)
		asked := time.Now()
		time.Sleep(time.Second)
		feed.publish(0)
		time.Sleep(time.Second)
		status, _ := r.state()
		require.True(t, status.Covered.Before(asked))
	})
}

// G23.
func TestALostOperationIsMissedHoweverOftenTheLeadMoves(t *testing.T) {
	for term := 50 * time.Millisecond; term < 20*time.Second; term = term * 3 / 2 {
		bubble(t, fmt.Sprint(term), func(t *testing.T) {
			feed := &fakeFeed{roundTrip: 10 * time.Millisecond}
			r, client := followLive(t, feed)
			r.busy(feed, 100*time.Millisecond, time.Second)
			r.sync(t)
			feed.change(func() { feed.ops--; feed.closing = "restored" })
			time.Sleep(time.Millisecond)
			feed.change(func() { feed.closing = "" })
			wentBack, cursor := 0, ""
			for lead := range 6 {
				r.stop()
				synctest.Wait()
				wentBack, cursor = wentBack+r.wentBack, cmp.Or(r.cursor, cursor)
				r = follow(t, client, cursor)
				time.Sleep(term)
				if lead >= 1 {
					feed.publish(0)
					time.Sleep(time.Millisecond)
				}
			}
			r.sync(t)
			require.Positive(t, wentBack+r.wentBack)
		})
	}
}

// R134.
func TestOnlyTheOperatorCanLiftTheLimitOnPolls(t *testing.T) {
	for _, unlimited := range []bool{false, true} {
		bubble(t, fmt.Sprint("unlimited ", unlimited), func(t *testing.T) {
			feed := &fakeFeed{ops: 1}
			client := start(t, feed)
			client.exporters[0].unlimited.Store(unlimited)
			r := follow(t, client, "")
			if r.sync(t); unlimited {
				require.LessOrEqual(t, r.keepWanting(10*time.Second), 3*fastPollGap)
				feed.change(func() { feed.status = http.StatusTooManyRequests })
				r.keepWanting(time.Second)
				feed.change(func() { feed.status, feed.polls = 0, 0 })
				r.sync(t)
			}
			require.Less(t, r.keepWanting(5*time.Minute), time.Second)
			require.Less(t, feed.count(&feed.polls), 400)
		})
	}
}

func TestAFarDirectoryAddsItsRoundTripToTheGapBetweenPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{roundTrip: 100 * time.Millisecond}
		r, _ := followLive(t, feed)
		require.LessOrEqual(t, r.keepWanting(time.Minute), pollGap+feed.roundTrip)
		r.Hurry()
		r.sync(t)
		require.LessOrEqual(t, r.keepWanting(hurryFor/2), hurriedGap+feed.roundTrip)
	})
}

func TestAnEventThatWasHeldUpBringsAFewPollsForward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heldUp = 600 * time.Millisecond
		feed := &fakeFeed{ops: 1}
		r := follow(t, start(t, feed), "")
		r.keepWanting(2 * hurryFor)
		feed.change(func() { feed.polls = 0 })
		for i, began := 0, time.Now(); time.Since(began) < 5*time.Minute; i++ {
			asked := time.Now()
			r.WantFor(asked, asked.Add(-heldUp))
			require.True(t, r.passes(time.Second))
			if i < earlyBurst {
				require.Less(t, heldUp+time.Since(asked), time.Second)
			}
		}
		require.Less(t, feed.count(&feed.polls), 430)
	})
}
