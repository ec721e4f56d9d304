package directory

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func bubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func eachKind(t *testing.T, ops int64, test func(*testing.T, *fakeFeed, *Client)) {
	for name, feed := range map[string]*fakeFeed{
		"stream":      {stream: true},
		"polls":       {},
		"sparse seqs": {stream: true, spacing: 3},
		"short pages": {pageCap: 100},
		"by time":     {perMilli: 7},
	} {
		bubble(t, name, func(t *testing.T) {
			feed.ops = ops
			test(t, feed, start(t, feed))
		})
	}
}

func TestFenceCoversEveryEarlierChange(t *testing.T) {
	eachKind(t, 0, func(t *testing.T, feed *fakeFeed, client *Client) {
		r := follow(t, client, Before(time.Now()))
		r.sync(t)
		status, _ := r.state()
		require.False(t, status.Proven || status.Absent, "an empty feed may be so for good")
		for n := int64(1); n <= 30; n++ {
			feed.change(func() { feed.ops = n })
			r.requireOps(t, 1, n)
		}
		status, _ = r.state()
		require.Equal(t, Status{Covered: status.Covered, Unanswered: status.Unanswered, Proven: true, Paced: true}, status)
	})
}

func TestBacklogBringsEachAccountsLastChange(t *testing.T) {
	eachKind(t, 3500, func(t *testing.T, feed *fakeFeed, client *Client) {
		feed.dids = 1200
		follow(t, client, "").requireOps(t, 2301, 3500)
	})
}

func TestImportReadsEveryOperationAndResumes(t *testing.T) {
	eachKind(t, 3500, func(t *testing.T, _ *fakeFeed, client *Client) {
		seen, cursor := map[string]bool{}, ""
		for done := false; !done; {
			done = nil == client.Import(t.Context(), cursor, func(u Update) error {
				for _, change := range u.Changes {
					seen[change.DID] = true
				}
				cursor = u.Cursor
				if cursor != "" {
					return assert.AnError
				}
				return nil
			})
		}
		require.Len(t, seen, 3500)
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

func TestBrokenStreamFallsBackToPolls(t *testing.T) {
	for name, breakIt := range map[string]func(*fakeFeed){
		"half open": func(f *fakeFeed) { f.halfOpen = true },
		"too slow":  func(f *fakeFeed) { f.closing = "ConsumerTooSlow" },
		"outdated":  func(f *fakeFeed) { f.closing = "OutdatedCursor" },
	} {
		bubble(t, name, func(t *testing.T) {
			feed := &fakeFeed{stream: true}
			r := follow(t, start(t, feed), "")
			r.settle(t)
			feed.change(func() { breakIt(feed); feed.ops = 3 })
			r.requireOps(t, 1, 3)
			feed.change(func() { feed.halfOpen, feed.closing = false, "" })
			r.settle(t)
		})
	}
}

func TestOutageHoldsTheFence(t *testing.T) {
	for _, code := range []int{http.StatusServiceUnavailable, http.StatusNotFound, http.StatusTooManyRequests} {
		bubble(t, fmt.Sprint(code), func(t *testing.T) {
			feed := &fakeFeed{ops: 1}
			r := follow(t, start(t, feed), "")
			r.requireOps(t, 1, 1)
			feed.change(func() { feed.status, feed.ops = code, 2 })
			require.False(t, r.passes(10*time.Second))
			status, _ := r.state()
			require.Contains(t, status.Problem, http.StatusText(code))
			require.Greater(t, time.Since(status.Unanswered), 9*time.Second)
			feed.change(func() { feed.status = 0 })
			require.True(t, r.passes(time.Second+fastPollGap))
			r.requireOps(t, 1, 2)
			status, _ = r.state()
			require.Empty(t, status.Problem)
		})
	}
}

func TestExportStaysWithinThePublicLimit(t *testing.T) {
	for name, trouble := range map[string]func(*fakeFeed){
		"healthy":           func(*fakeFeed) {},
		"stream is down":    func(f *fakeFeed) { f.streamStatus = http.StatusBadGateway },
		"stream is gone":    func(f *fakeFeed) { f.streamStatus = http.StatusNotFound },
		"stream is dropped": func(f *fakeFeed) { f.closing = "ConsumerTooSlow" },
	} {
		bubble(t, name, func(t *testing.T) {
			feed := &fakeFeed{ops: 1_000_000, pageCap: 10, stream: true}
			client := start(t, feed)
			r := follow(t, client, cursor{Directory: client.exporters[0].id, position: position{Seq: feed.ops}}.encode())
			r.settle(t)
			var pages atomic.Int64
			go client.Import(t.Context(), "", func(Update) error { pages.Add(1); return nil }) //nolint:errcheck // it ends with the test
			feed.change(func() { trouble(feed) })
			require.Less(t, r.keepWanting(5*time.Minute), time.Second)
			require.Less(t, feed.count(&feed.polls), 500)
			require.Greater(t, feed.count(&feed.polls), 400)
			require.Less(t, feed.count(&feed.streams), 100)
			require.Greater(t, pages.Load(), int64(50), "requests are left for the import")
		})
	}
}

func TestDirectoryThatIsDownGetsFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 1, stream: true}
		client := start(t, feed)
		r := follow(t, client, "")
		r.settle(t)
		feed.change(func() { feed.status, feed.polls, feed.streams = http.StatusServiceUnavailable, 0, 0 })
		for range 10_000 {
			_, err := client.Resolve(t.Context(), "did:plc:alice")
			require.ErrorContains(t, err, "503")
			r.Want(time.Now())
			time.Sleep(time.Millisecond)
		}
		require.True(t, client.LookupsFail())
		require.Less(t, feed.count(&feed.polls)+feed.count(&feed.streams)+feed.count(&feed.lookups), 100)
		feed.change(func() { feed.status = 0 })
		time.Sleep(breakerGap)
		_, err := client.Resolve(t.Context(), "did:plc:alice")
		require.NoError(t, err)
	})
}

func TestFeedIsAbsentOnlyIfNoDirectoryHasOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := func() *fakeFeed { return &fakeFeed{exportStatus: http.StatusNotFound} }
		r := follow(t, start(t, replica(), replica()), Before(time.Now()))
		r.sync(t)
		status, _ := r.state()
		require.Equal(t, Status{Covered: status.Covered, Absent: true}, status)

		r = follow(t, start(t, replica(), &fakeFeed{ops: 3}), Before(time.Now()))
		r.requireOps(t, 1, 3)
		status, _ = r.state()
		require.False(t, status.Absent)
	})
}

func TestAnotherDirectoryStandsInOnceItHasCaughtUp(t *testing.T) {
	for name, fail := range map[string]func(*fakeFeed){
		"down":   func(f *fakeFeed) { f.status = http.StatusBadGateway },
		"silent": func(f *fakeFeed) { f.halfOpen, f.roundTrip = true, 30*time.Second },
	} {
		bubble(t, name, func(t *testing.T) {
			first, second := &fakeFeed{ops: 5000, dids: 1, stream: true}, &fakeFeed{ops: 4990, dids: 1, stream: true, spacing: 3}
			r := follow(t, start(t, first, second), "")
			r.settle(t)
			first.change(func() { fail(first) })
			require.False(t, r.passes(5*time.Second))
			r.requireEmitted(t, 5000)
			second.change(func() { second.ops = 5002 })
			r.settle(t)
			r.requireEmitted(t, 5000, 5002)

			first.change(func() { first.status, first.halfOpen, first.roundTrip, first.ops = 0, false, 0, 5002 })
			require.Less(t, r.keepWanting(2*preferGap), time.Second)
			second.change(func() { second.polls = 0 })
			r.settle(t)
			require.Zero(t, second.count(&second.polls))
		})
	}
}

func (r *reader) requireEmitted(t *testing.T, ops ...int) {
	t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	require.Len(t, r.changes, len(ops))
	for i, n := range ops {
		require.Equal(t, fmt.Sprint(n, ".example"), r.changes[i].Identity.Host)
	}
}

// Operations are a minute apart, so the hour that is read again holds 61.
func TestAnotherDirectorysCursorIsFoundByTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, cursor := follow(t, start(t, &fakeFeed{ops: 5000}), "").sync(t)
		follow(t, startAs(t, "other", &fakeFeed{ops: 5002, spacing: 5}), cursor).requireOps(t, 4940, 5002)
	})
}

func TestFeedThatWentBackIsFoundByTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 5000, stream: true}
		client := start(t, feed)
		first := follow(t, client, "")
		_, cursor := first.sync(t)
		first.stop()
		feed.change(func() { feed.ops = 4990 })
		r := follow(t, client, cursor)
		require.False(t, r.passes(time.Minute), "it may be a replica that is catching up")
		feed.change(func() { feed.ops = 5000 })
		r.settle(t)
		r.requireOps(t, 4940, 5000)
	})
}

func TestASlowLogIsNoSilenceOfTheDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 1, stream: true, roundTrip: 50 * time.Millisecond}
		var unanswered atomic.Pointer[time.Time]
		f := start(t, feed).Follow(t.Context(), "", func(Update) { time.Sleep(5 * time.Second) }, func(s Status) { unanswered.Store(&s.Unanswered) })
		for step := range 3000 {
			if step == 1000 {
				feed.change(func() { feed.ops++ })
			}
			f.Want(time.Now())
			time.Sleep(10 * time.Millisecond)
			if since := *unanswered.Load(); !since.IsZero() {
				require.Less(t, time.Since(since), 400*time.Millisecond)
			}
		}
	})
}
