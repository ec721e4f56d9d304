package directory

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestFeedThatGivesItsSeqsOutAgainIsReadAgain(t *testing.T) {
	for name, stream := range map[string]bool{"polls": false, "stream": true} {
		for newest, ops := range map[string]int64{"below ours": 4995, "at ours": 5000, "above ours": 5003} {
			bubble(t, name+", "+newest, func(t *testing.T) {
				feed := &fakeFeed{ops: 5000, stream: stream}
				client := start(t, feed)
				first := follow(t, client, "")
				_, cursor := first.sync(t)
				first.stop()
				feed.change(func() { feed.redoneFrom, feed.ops = 4991, ops })
				seen, _ := follow(t, client, cursor).sync(t)
				require.Subset(t, seen, []int64{4991, ops})
			})
		}
	}
}

func TestPollsThatTrailHoldTheFenceAndUndoNothing(t *testing.T) {
	for name, length := range map[string]time.Duration{"briefly": 100 * time.Millisecond, "for long": time.Minute} {
		bubble(t, name, func(t *testing.T) {
			feed := &fakeFeed{ops: 100, dids: 1}
			r := follow(t, start(t, feed), "")
			r.requireOps(t, 100, 100)
			feed.change(func() { feed.ops = 98 })
			require.False(t, r.passes(length))
			status, _ := r.state()
			require.Greater(t, time.Since(status.Unanswered), length/2)
			feed.change(func() { feed.ops = 101 })
			r.requireOps(t, 100, 101)
		})
	}
}

func TestLateOperationIsFoundInAFeedThatPagesByTime(t *testing.T) {
	for name, c := range map[string]struct {
		later   int64
		wait    time.Duration
		restart bool
	}{
		"by the next poll, behind a few": {later: 5},
		"soon, behind many":              {later: 400, wait: checkGap},
		"by the next leader":             {later: 400, restart: true},
	} {
		bubble(t, name, func(t *testing.T) {
			const late = 2000
			feed := &fakeFeed{ops: late + c.later, hidden: late, perMilli: 1, stretch: 60_000}
			client := start(t, feed)
			r := follow(t, client, "")
			seen, cursor := r.sync(t)
			require.NotContains(t, seen, int64(late))
			feed.change(func() { feed.hidden = 0 })
			if c.restart {
				r.stop()
				r = follow(t, client, cursor)
			}
			time.Sleep(c.wait)
			seen, _ = r.sync(t)
			require.Contains(t, seen, int64(late))
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(seen))), len(seen), "none is emitted twice")
			for _, change := range r.changes[:len(seen)-1] {
				require.Equal(t, c.restart, change.MayRepeat)
			}
		})
	}
}

func TestOneFailedPageDoesNotSendTheSearchBackToTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ops = 50_000
		first := &fakeFeed{ops: ops, failingAfter: ops - 62}
		r := follow(t, start(t, first, &fakeFeed{status: http.StatusBadGateway}), Before(genesis.Add(ops*time.Minute)))
		r.requireOps(t, ops-60, ops)
		require.Zero(t, first.failingAfter, "the page has failed")
	})
}

func TestAnUnreadableTimeHoldsUpNoFeedWithSeqs(t *testing.T) {
	for name, stream := range map[string]bool{"polls": false, "stream": true} {
		bubble(t, name, func(t *testing.T) {
			feed := &fakeFeed{ops: 1, undated: 2, stream: stream}
			r := follow(t, start(t, feed), "")
			for n := int64(1); n <= 3; n++ {
				feed.change(func() { feed.ops = n })
				r.keepWanting(2 * checkGap)
				r.requireOps(t, 1, n)
			}
		})
	}
}

func TestReadingBackRepeatsNoOperation(t *testing.T) {
	for name, cursor := range map[string]string{"from the start": "", "from a time": Before(genesis.Add(rewind + 700*time.Millisecond))} {
		bubble(t, name, func(t *testing.T) {
			feed := &fakeFeed{ops: 80, perMilli: 1, stretch: 100, inclusive: true, dids: 1}
			r := follow(t, start(t, feed), cursor)
			for ops := int64(80); ops < 700; ops += 50 {
				feed.change(func() { feed.ops = ops })
				time.Sleep(2 * checkGap)
				seen, _ := r.sync(t)
				require.IsIncreasing(t, seen)
				require.Equal(t, ops, seen[len(seen)-1])
			}
		})
	}
}

func TestReadingBackTakesFewRequestsWherePagesAreShort(t *testing.T) {
	for unlimited, gap := range map[bool]time.Duration{true: 0, false: pollGap} {
		bubble(t, fmt.Sprint("unlimited ", unlimited), func(t *testing.T) {
			feed := &fakeFeed{ops: 600, perMilli: 1, stretch: 60_000, pageCap: leastPageLimit, roundTrip: 60 * time.Millisecond}
			client := start(t, feed)
			client.exporters[0].unlimited.Store(unlimited)
			r := follow(t, client, "")
			r.sync(t)
			r.keepWanting(hurryFor)
			require.Less(t, r.keepWanting(10*time.Minute), gap+8*feed.roundTrip)
		})
	}
}

func TestPlaceThatIsFoundAgainBringsNoOldNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 100}
		r := follow(t, start(t, feed), "")
		r.requireOps(t, 1, 100)
		feed.change(func() { feed.redoneFrom = 100 })
		seen, _ := r.sync(t)
		require.Greater(t, len(seen), 101)
		for i, change := range r.changes[100:] {
			require.Equal(t, seen[100+i] < 100, change.MayRepeat)
		}
	})
}

func TestFeedThatGoesBackUnderAnOpenStreamIsReadAgain(t *testing.T) {
	for name, restart := range map[string]bool{"by this leader": false, "by the next": true} {
		bubble(t, name, func(t *testing.T) {
			feed := &fakeFeed{}
			r, client := followLive(t, feed)
			vouch := func() int64 {
				time.Sleep(200 * time.Millisecond)
				return feed.publish(0)
			}
			lost := vouch()
			r.requireOps(t, 1, 2)
			feed.change(func() { feed.made[lost] = time.Now().Add(time.Millisecond) })
			vouch()
			before, cursor := len(r.changes), r.cursor
			require.Equal(t, 2, before, "nothing beyond the loss is emitted")
			if restart {
				r.stop()
				r, before = follow(t, client, cursor), 0
			}
			r.keepWanting(2 * checkGap)
			seen, _ := r.sync(t)
			require.Contains(t, seen[before:], lost)
		})
	}
}

func TestAnAncientUnreadableTimeDoesNotEndTheSearch(t *testing.T) {
	for _, undated := range []int64{1, 1002} {
		bubble(t, fmt.Sprint(undated), func(t *testing.T) {
			const ops = 50_000
			follow(t, start(t, &fakeFeed{ops: ops, undated: undated}), Before(genesis.Add(ops*time.Minute))).requireOps(t, ops-60, ops)
		})
	}
}

func TestANewOperationOnAReusedSeqIsNews(t *testing.T) {
	for name, restart := range map[string]bool{"to this leader": false, "to the next": true} {
		bubble(t, name, func(t *testing.T) {
			feed := &fakeFeed{ops: 100, stream: true}
			client := start(t, feed)
			r := follow(t, client, "")
			r.settle(t)
			feed.change(func() { feed.ops = 103 })
			before, cursor := r.sync(t)
			if restart {
				r.stop()
			}
			feed.change(func() { feed.redoneFrom, feed.ops = 102, 104 })
			if restart {
				r, before = follow(t, client, cursor), nil
			}
			r.keepWanting(2 * checkGap)
			seen, _ := r.sync(t)
			i := slices.Index(seen[len(before):], 102)
			require.False(t, r.changes[len(before)+i].MayRepeat)
		})
	}
}

func TestAClockThatIsAheadSkipsNothingAtTheFirstStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ops = 5000
		time.Sleep(time.Until(genesis.Add(ops * time.Minute)))
		r := follow(t, start(t, &fakeFeed{ops: ops}), Before(time.Now().AddDate(0, 0, 1)))
		r.requireOps(t, ops-60, ops)
	})
}

func TestConnectionsThatDieSilentlyHoldTheFenceOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 1, roundTrip: time.Millisecond}
		client := start(t, feed)
		r := follow(t, client, "")
		var lookups sync.WaitGroup
		for range 8 {
			lookups.Go(func() { _, _ = client.Resolve(t.Context(), "did:plc:unknown") })
		}
		lookups.Wait()
		r.sync(t)
		feed.change(func() { feed.dead = feed.conns })
		require.Less(t, r.keepWanting(time.Minute), 2*leastOverdue)
	})
}

func TestASlowPollOutlastsTheRefusalOfItsSecondTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 1, roundTrip: 3 * time.Second, oneAtATime: true}
		follow(t, start(t, feed), "").requireOps(t, 1, 1)
	})
}

func TestAFeedWithoutSeqsIsSeenToGoBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := &fakeFeed{ops: 100, perMilli: 1, stretch: 60_000}
		r := follow(t, start(t, feed), "")
		r.requireOps(t, 1, 100)
		r.keepWanting(time.Minute)
		require.Zero(t, r.wentBack)
		feed.change(func() { feed.hidden, feed.ops = 100, 101 })
		r.keepWanting(time.Minute)
		seen, _ := r.sync(t)
		require.EqualValues(t, 101, seen[len(seen)-1])
		require.Equal(t, 1, r.wentBack)
	})
}

func TestALostOperationIsMissedHoweverThePlaceIsFound(t *testing.T) {
	// Each case has a first reader emit 100 operations, and returns one that goes on after change.
	restart := func(feed *fakeFeed, next func(*testing.T, *Client) *Client, edit func(*cursor)) func(*testing.T, func(*fakeFeed)) *reader {
		return func(t *testing.T, change func(*fakeFeed)) *reader {
			client := start(t, feed)
			first := follow(t, client, "")
			_, saved := first.sync(t)
			first.stop()
			feed.change(func() { change(feed) })
			c := decodeCursor(saved)
			edit(&c)
			return follow(t, next(t, client), c.encode())
		}
	}
	same, asSaved := func(_ *testing.T, c *Client) *Client { return c }, func(*cursor) {}
	for _, lost := range []int{0, 1} {
		change := func(f *fakeFeed) { f.ops, f.hidden = 101, int64(100*lost) }
		elsewhere := func(t *testing.T, _ *Client) *Client {
			feed := &fakeFeed{}
			change(feed)
			return startAs(t, "other", feed)
		}
		polledEarlier := func(c *cursor) { c.Polled = position{Seq: c.Seq - 1, Millis: c.Millis - time.Minute.Milliseconds()} }
		for name, goOn := range map[string]func(*testing.T, func(*fakeFeed)) *reader{
			"at a new address":         restart(&fakeFeed{ops: 100}, elsewhere, asSaved),
			"with no seqs":             restart(&fakeFeed{ops: 100, perMilli: 1, stretch: 60_000}, same, asSaved),
			"shown only by the stream": restart(&fakeFeed{ops: 100}, same, polledEarlier),
			"at a stand-in": func(t *testing.T, change func(*fakeFeed)) *reader {
				first, second := &fakeFeed{ops: 100}, &fakeFeed{}
				change(second)
				r := follow(t, start(t, first, second), "")
				r.sync(t)
				first.change(func() { first.status = http.StatusBadGateway })
				return r
			},
		} {
			bubble(t, fmt.Sprint(name, ", lost ", lost), func(t *testing.T) {
				r := goOn(t, change)
				r.keepWanting(time.Minute)
				seen, _ := r.sync(t)
				require.EqualValues(t, 101, seen[len(seen)-1])
				require.Equal(t, lost, r.wentBack)
			})
		}
	}
}

func TestAServerThatIsOnlyLateHasNotGoneBack(t *testing.T) {
	for _, lost := range []int{0, 1} {
		bubble(t, fmt.Sprint("lost ", lost), func(t *testing.T) {
			first := follow(t, start(t, &fakeFeed{ops: 100}), "")
			_, saved := first.sync(t)
			first.stop()
			late := &fakeFeed{ops: 98}
			r := follow(t, startAs(t, "other", late), saved)
			require.False(t, r.passes(time.Minute), "it lacks operations that have counted")
			require.Zero(t, r.wentBack)

			late.change(func() { late.ops, late.hidden = 101, int64(100*lost) })
			r.keepWanting(time.Minute)
			seen, _ := r.sync(t)
			require.EqualValues(t, 101, seen[len(seen)-1])
			require.Equal(t, lost, r.wentBack)
		})
	}
}

func TestABacklogTellsWhenAnAccountLeftAndCameBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := follow(t, start(t, &fakeFeed{ops: 5, dids: 1, hosts: map[int64]int64{4: 1, 5: 1}}), "")
		r.sync(t)
		minute := func(n int) int64 { return genesis.Add(time.Duration(n) * time.Minute).UnixMilli() }
		last := r.changes[0].Identity
		trail, keys := r.changes[0].First.Trail, r.changes[0].First.Keys
		require.True(t, keys.Has(string(last.Key[:])))
		require.Len(t, trail, 3)
		require.True(t, trail.Has(last.Host))
		first := model.Stay{Host: last.Host, From: minute(1), Until: minute(2), Trail: trail, Keys: keys}
		require.Equal(t, []Change{{DID: "did:plc:0", Identity: last, Several: true, WasAway: true, First: first, Since: minute(4)}}, r.changes)
	})
}
