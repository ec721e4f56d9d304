package directory

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/beat"
)

// public is like the public directory, at a distance.
func public(roundTrip time.Duration) *fakeFeed {
	feed := reference(roundTrip)
	feed.ops, feed.stream, feed.limits = 5000, true, true
	return feed
}

func TestOnePollEndsARoundTripAtADirectoryWithRoom(t *testing.T) {
	for _, perSecond := range []float64{0.2, 5, 100} {
		bubble(t, fmt.Sprint(perSecond), func(t *testing.T) {
			feed := public(100 * time.Millisecond)
			feed.unsequenced = 0 // the fake's stream does not wait for seqs
			waited, requests := follow(t, start(t, feed), "").underLoad(t, feed, perSecond, 310*time.Second, nil)
			t.Log(waited, requests)
			require.LessOrEqual(t, waited, roomyGap+feed.roundTrip)
			require.Less(t, requests, 470)
			require.Equal(t, 1, feed.count(&feed.streams))
		})
	}
}

// trusting returns a busy reader of a directory that has just served a long page, so far into the time between probes.
func trusting(t *testing.T, feed *fakeFeed, phase time.Duration) (*reader, *Client) {
	client := start(t, feed)
	r := follow(t, client, "")
	r.sync(t)
	r.keepWanting(3*time.Second + phase)
	return r, client
}

func eachShrinking(t *testing.T, test func(t *testing.T, length int64, phase time.Duration)) {
	for _, length := range []int64{2, 5, 10, 50, 99} {
		for phase := time.Duration(0); phase < probeGap+roomyGap; phase += 1300 * time.Millisecond {
			bubble(t, fmt.Sprint(length, " ", phase), func(t *testing.T) { test(t, length, phase) })
		}
	}
}

// requireFallback demands that the reader, and the next one too, takes no page for the feed's end.
func requireFallback(t *testing.T, r *reader, client *Client, feed *fakeFeed) {
	status, _ := r.state()
	require.True(t, status.Wary)
	r.requireOps(t, 1, feed.ops)
	r.stop()
	synctest.Wait()
	first := feed.ops + 1
	feed.change(func() { feed.pageCap = pageSize })
	r = follow(t, client, r.cursor)
	r.keepWanting(2 * probeGap)
	feed.change(func() { feed.pageCap, feed.ops = 2, feed.ops+6 })
	r.requireOps(t, first, feed.ops)
}

func TestAShrinkingPageHidesNothingWhileTheStreamWorks(t *testing.T) {
	eachShrinking(t, func(t *testing.T, length int64, phase time.Duration) {
		feed := &fakeFeed{ops: 400, stream: true, roundTrip: 20 * time.Millisecond}
		r, client := trusting(t, feed, phase)
		for shrunk := time.Now(); time.Since(shrunk) < 10*time.Second; {
			feed.change(func() { feed.pageCap, feed.ops = length, feed.ops+3*length })
			synctest.Wait()
			r.requireOps(t, 1, feed.ops)
		}
		requireFallback(t, r, client, feed)
	})
}

func TestAShrinkingPageShowsWithinTenSecondsWithoutTheStream(t *testing.T) {
	eachShrinking(t, func(t *testing.T, length int64, phase time.Duration) {
		feed := &fakeFeed{ops: 400, roundTrip: 20 * time.Millisecond}
		r, client := trusting(t, feed, phase)
		shrunk := time.Now()
		for status, _ := r.state(); !status.Wary; status, _ = r.state() {
			require.Less(t, time.Since(shrunk), 10*time.Second)
			feed.change(func() { feed.pageCap, feed.ops = length, feed.ops+length })
			r.keepWanting(300 * time.Millisecond)
		}
		requireFallback(t, r, client, feed)
	})
}

func TestAPageCountsForUnderTenSecondsThoughEveryProbeFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 400}
		r, _ := trusting(t, feed, 0)
		feed.change(func() { feed.pageCap, feed.probesFail = 5, true })
		r.keepWanting(10 * time.Second)
		feed.change(func() { feed.ops += 15 })
		r.requireOps(t, 1, feed.ops)
	})
}

func TestAPageThatTheRelayHasCutEndsNoRoundTripAtADirectoryWithRoom(t *testing.T) {
	for name, cut := range map[string]func(*fakeFeed){
		"too long": func(f *fakeFeed) { f.filler, f.fillsFrom = maxPageBytes/5, f.ops+1 },
		"broken":   func(f *fakeFeed) { f.breaksPageAfter = f.ops - 1 },
	} {
		bubble(t, name, func(t *testing.T) {
			feed := &fakeFeed{ops: 400}
			r, _ := trusting(t, feed, 0)
			feed.change(func() { cut(feed); feed.ops += 12 })
			r.requireOps(t, 1, 412)
			status, _ := r.state()
			require.False(t, status.Wary)
		})
	}
}

func TestTheImportsPagesServeAsProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := public(100 * time.Millisecond)
		feed.ops, feed.unsequenced = 1_000_000, 0
		client := start(t, feed)
		r, pages := follow(t, client, cursor{Directory: client.exporters[0].id, position: position{Seq: feed.ops}}.encode()), make(chan bool, 500)
		go client.Import(t.Context(), "", func(Update) error { pages <- true; return nil }) //nolint:errcheck // it ends with the test
		waited, _ := r.underLoad(t, feed, 5, 5*time.Minute, nil)
		require.LessOrEqual(t, waited, pollGap+feed.roundTrip+20*time.Millisecond)
		require.Greater(t, len(pages), 70)
	})
}

func TestAStreamThatHasStalledIsOpenedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 400, stream: true}
		r, _ := trusting(t, feed, 0)
		feed.change(func() { feed.halfOpen = true })
		r.busy(feed, time.Second, 2*streamPatience)
		require.Equal(t, 2, feed.count(&feed.streams))
	})
}

func TestPollsBeginJustAfterACalmBeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 400, roundTrip: 100 * time.Millisecond}
		r, _ := trusting(t, feed, 0)
		first := time.Now().Add(-time.Hour - 37*time.Millisecond)
		r.SetBeat(first, beat.Calm)
		r.keepWanting(2 * roomyGap)
		for range 20 {
			before, _ := r.state()
			r.busy(feed, roomyGap, roomyGap)
			status, _ := r.state()
			require.Less(t, status.Covered.Sub(first)%beat.Calm, 10*time.Millisecond)
			require.Contains(t, []time.Duration{roomyGap, 2 * roomyGap}, status.Covered.Sub(before.Covered))
		}
	})
}
