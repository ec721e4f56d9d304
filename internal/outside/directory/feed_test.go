package directory

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func eachKind(t *testing.T, ops int64, test func(*testing.T, *fakeFeed, *Client)) {
	for name, feed := range map[string]*fakeFeed{
		"stream":      {stream: true},
		"polls":       {},
		"sparse seqs": {stream: true, spacing: 3},
		"short pages": {pageCap: 100},
		"by time":     {perMilli: 7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			feed.ops = ops
			test(t, feed, feed.start(t))
		})
	}
}

func TestFenceCoversEveryEarlierChange(t *testing.T) {
	eachKind(t, 0, func(t *testing.T, feed *fakeFeed, client *Client) {
		r := follow(t, client, "")
		_, cursor := r.sync(t)
		require.NotEmpty(t, cursor)
		for n := int64(1); n <= 30; n++ {
			feed.change(func() { feed.ops = n })
			r.requireOps(t, 1, n)
		}
		require.Empty(t, r.Problem())
	})
}

func TestMirrorReadsEachOperationOnce(t *testing.T) {
	eachKind(t, 3500, func(t *testing.T, _ *fakeFeed, client *Client) {
		follow(t, client, FromStart).requireOps(t, 1, 3500)
	})
}

func TestEndIsFoundInALongFeedAndSurvivesARestart(t *testing.T) {
	const ops = 100_000_123
	eachKind(t, ops, func(t *testing.T, feed *fakeFeed, client *Client) {
		if feed.perMilli > 0 {
			feed.perMilli, feed.pageCap = 1, 50
		}
		first := follow(t, client, Before(genesis.AddDate(200, 0, 0)))
		seen, cursor := first.sync(t)
		first.stop()
		require.LessOrEqual(t, len(seen), int(feed.perMilli*overlap.Milliseconds()))
		require.Less(t, feed.count(&feed.polls), 100)

		feed.change(func() { feed.ops += 5 })
		seen, _ = follow(t, client, cursor).sync(t)
		require.GreaterOrEqual(t, len(seen), 5)
		require.Equal(t, []int64{ops + 1, ops + 2, ops + 3, ops + 4, ops + 5}, seen[len(seen)-5:])
	})
}

func TestStreamSparesPollsAndCallersShareThem(t *testing.T) {
	feed := &fakeFeed{}
	r := follow(t, feed.start(t), FromStart)
	began := time.Now()
	var callers sync.WaitGroup
	for range 200 {
		callers.Go(func() { r.sync(t) })
	}
	callers.Wait()
	require.LessOrEqual(t, feed.count(&feed.polls), 1+int(time.Since(began)/leastPollGap))

	feed.change(func() { feed.stream = true })
	r.awaitStream(t, feed)
}

func TestBrokenStreamFallsBackToPolls(t *testing.T) {
	for name, breakIt := range map[string]func(*fakeFeed){
		"half open": func(f *fakeFeed) { f.halfOpen = true },
		"too slow":  func(f *fakeFeed) { f.closing = "ConsumerTooSlow" },
		"outdated":  func(f *fakeFeed) { f.closing = "OutdatedCursor" },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			feed := &fakeFeed{stream: true}
			r := follow(t, feed.start(t), FromStart)
			r.awaitStream(t, feed)
			feed.change(func() { breakIt(feed); feed.ops = 3 })
			r.requireOps(t, 1, 3)
			feed.change(func() { feed.halfOpen, feed.closing = false, "" })
			r.awaitStream(t, feed)
		})
	}
}

func TestPongIsNoFenceWhileTheStreamReplays(t *testing.T) {
	feed := &fakeFeed{stream: true, backlog: true, spacing: 1, pageCap: pageSize}
	client := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/export/stream" {
			feed.change(func() { feed.ops = 1 }) // between the last poll and the stream's start
		}
		feed.ServeHTTP(w, r)
	}))
	r := follow(t, client, FromStart)
	require.Eventually(t, func() bool { return feed.count(&feed.streams) > 0 }, time.Minute, time.Millisecond)
	for n := int64(1); n <= 10; n++ {
		feed.change(func() { feed.ops = n })
		r.requireOps(t, 1, n)
	}
}

func TestOutageHoldsTheFence(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusNotFound, http.StatusTooManyRequests} {
		feed := &fakeFeed{ops: 1}
		r := follow(t, feed.start(t), FromStart)
		r.requireOps(t, 1, 1)
		feed.change(func() { feed.status, feed.ops, feed.polls = status, 2, 0 })
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		require.ErrorIs(t, r.Sync(ctx), context.DeadlineExceeded)
		cancel()
		require.Eventually(t, func() bool { return r.Problem() != "" }, time.Minute, time.Millisecond)
		require.Contains(t, r.Problem(), http.StatusText(status))
		if status == http.StatusTooManyRequests {
			require.LessOrEqual(t, feed.count(&feed.polls), 1+int(time.Since(began)/time.Second))
		}
		feed.change(func() { feed.status = 0 })
		r.requireOps(t, 1, 2)
		require.Empty(t, r.Problem())
		r.stop()
		require.Eventually(t, func() bool { return r.Sync(t.Context()) != nil }, time.Minute, time.Millisecond)
	}
}

func TestDirectoryWithoutAFeedIsEmpty(t *testing.T) {
	follow(t, serve(t, http.NotFoundHandler()), "").requireOps(t, 1, 0)
}

// Operations are a minute apart, so the hour that is read again holds 61.
func TestAnotherDirectorysCursorIsFoundByTime(t *testing.T) {
	_, cursor := follow(t, (&fakeFeed{ops: 5000}).start(t), "").sync(t)
	follow(t, (&fakeFeed{ops: 5002, spacing: 5}).start(t), cursor).requireOps(t, 4940, 5002)
}

func TestFeedThatWentBackIsFoundByTime(t *testing.T) {
	feed := &fakeFeed{ops: 5000, stream: true}
	client := feed.start(t)
	first := follow(t, client, "")
	_, cursor := first.sync(t)
	first.stop()
	feed.change(func() { feed.ops = 4990 })
	r := follow(t, client, cursor)
	r.awaitStream(t, feed)
	r.requireOps(t, 4940, 4990)
}

func BenchmarkMirror(b *testing.B) {
	const ops = 200_000
	client := (&fakeFeed{ops: ops}).start(b)
	for b.Loop() {
		r := follow(b, client, FromStart)
		r.sync(b)
		r.stop()
	}
	b.ReportMetric(ops*float64(b.N)/b.Elapsed().Seconds(), "ops/s")
}

// BenchmarkFence times one Sync, with calls 5 ms apart as batches are.
func BenchmarkFence(b *testing.B) {
	for name, feed := range map[string]*fakeFeed{"ping": {stream: true}, "poll": {}} {
		b.Run(name, func(b *testing.B) {
			r := follow(b, feed.start(b), FromStart)
			if feed.stream {
				r.awaitStream(b, feed)
			}
			var waited time.Duration
			for b.Loop() {
				time.Sleep(5 * time.Millisecond)
				began := time.Now()
				r.sync(b)
				waited += time.Since(began)
			}
			b.ReportMetric(float64(waited.Microseconds())/float64(b.N), "µs/fence")
		})
	}
}
