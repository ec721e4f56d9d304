package directory

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/outside/directory/room"
)

// A long page counts only where there are seqs and a limit. TestAShrinkingPage… has that case.
func TestNoLengthOfAPageEndsARoundTrip(t *testing.T) {
	for name, c := range map[string]struct {
		perMilli, first int64
		unlimited       bool
		lengths         []int64
	}{
		"seqs, and no long page": {first: room.Least - 1, lengths: []int64{50, 10, 5, 2}},
		"seqs, and no limit":     {unlimited: true, lengths: []int64{100, 10, 5, 2}},
		"by time":                {perMilli: 1, lengths: []int64{100, 10}},
	} {
		bubble(t, name, func(t *testing.T) {
			feed := &fakeFeed{ops: 400, perMilli: c.perMilli, stretch: 60_000, pageCap: c.first}
			r := follow(t, startWith(t, Config{Unlimited: c.unlimited}, "directory", feed), "")
			r.requireOps(t, 1, 400)
			for _, length := range c.lengths {
				feed.change(func() { feed.pageCap, feed.ops = length, feed.ops+3*length })
				r.requireOps(t, 1, feed.ops)
			}
		})
	}
}

func TestAnImportGoesOnThoughPagesGetShorter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed, read := &fakeFeed{ops: 1100}, 0
		require.NoError(t, start(t, feed).Import(t.Context(), "", func(u Update) error {
			feed.change(func() { feed.pageCap, read = 5, read+len(u.Changes) })
			return nil
		}))
		require.Equal(t, 1100, read)
	})
}

// From 50 operations a second on, every page has news. This directory cannot be asked by date.
func TestABusyDirectoryEndsRoundTripsAndAnImportWithinItsLimit(t *testing.T) {
	for perSecond, longest := range map[float64]time.Duration{0.2: 1500 * time.Millisecond, 1: 2 * time.Second, 3: 3 * time.Second, 10: 8 * time.Second, 50: 3 * time.Second, 200: 3 * time.Second} {
		bubble(t, fmt.Sprint(perSecond), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 1))
			feed := &fakeFeed{ops: 1, roundTrip: 100 * time.Millisecond}
			client := start(t, feed)
			r, imported := follow(t, client, ""), make(chan error, 1)
			r.sync(t)
			go func() { imported <- client.Import(t.Context(), "", func(Update) error { return nil }) }()
			var published []time.Time
			var waits []time.Duration
			next := time.Now()
			for end := next.Add(5 * time.Minute); time.Now().Before(end); {
				for ; !next.After(time.Now()); next = next.Add(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second))) {
					feed.publish(0)
					published = append(published, time.Now())
				}
				waits = append(waits, r.keepWanting(20*time.Millisecond))
				r.mu.Lock()
				missing, covered := len(r.changes)-1, r.status.Covered
				r.mu.Unlock()
				require.False(t, missing < len(published) && covered.After(published[missing]))
			}
			slices.Sort(waits)
			waited := waits[len(waits)*99/100]
			t.Log(perSecond, waited, feed.count(&feed.polls))
			require.Less(t, waited, longest)
			require.Less(t, feed.count(&feed.polls), 500)
			require.Len(t, imported, 1)
		})
	}
}

func TestNoStreamedOperationEndsARoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{roundTrip: 20 * time.Millisecond}
		r, _ := followLive(t, feed)
		r.busy(feed, 100*time.Millisecond, 10*time.Second)
		feed.change(func() { feed.exportStatus = http.StatusTooManyRequests })
		refused := time.Now()
		r.busy(feed, 100*time.Millisecond, time.Minute)
		status, _ := r.state()
		require.False(t, status.Covered.After(refused))
		require.Greater(t, time.Since(status.Unanswered), 55*time.Second, "it is an outage")
		feed.change(func() { feed.exportStatus = 0 })
		r.requireOps(t, 1, feed.ops)
	})
}

func TestARestoreUnderAnOpenStreamIsSeenBeforeTheNextRoundTripEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{}
		r, _ := followLive(t, feed)
		for restores := 1; restores <= 5; restores++ {
			r.busy(feed, 100*time.Millisecond, 7300*time.Millisecond)
			_, saved := r.sync(t)
			feed.change(func() { feed.made[decodeCursor(saved).Seq] = time.Now().Add(time.Millisecond) })
			time.AfterFunc(100*time.Millisecond, func() { feed.publish(0) })
			r.sync(t)
			require.Equal(t, restores, r.wentBack)
		}
	})
}

func TestABurstAtABusyDirectoryHoldsTheFenceOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 1, roundTrip: 100 * time.Millisecond}
		r := follow(t, start(t, feed), "")
		r.sync(t)
		for i := range 20 {
			for range 600 {
				feed.publish(0)
			}
			require.Less(t, r.busy(feed, 100*time.Millisecond, 30*time.Second+time.Duration(i)*300*time.Millisecond), 12*time.Second)
		}
	})
}

func TestFailedRequestsDoNotBeginABusyDirectorysRoundTripAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 1, roundTrip: 100 * time.Millisecond}
		r := follow(t, start(t, feed), "")
		r.sync(t)
		var longest time.Duration
		for range 15_000 {
			feed.change(func() { feed.exportStatus = map[int]int{0: http.StatusBadGateway}[feed.polls%3] })
			longest = max(longest, r.busy(feed, 20*time.Millisecond, 20*time.Millisecond))
		}
		require.Less(t, longest, 30*time.Second)
	})
}

func TestAFeedWithoutSeqsIsReadOnThoughItsPagesAreAllShort(t *testing.T) {
	for length := int64(2); length < leastPageLimit; length++ {
		bubble(t, fmt.Sprint(length), func(t *testing.T) {
			feed := &fakeFeed{perMilli: 1, stretch: 60_000, pageCap: length}
			r := follow(t, start(t, feed), "")
			for ops := int64(1); ops <= 30; ops++ {
				feed.change(func() { feed.ops = ops })
				r.requireOps(t, 1, ops)
			}
		})
	}
}
