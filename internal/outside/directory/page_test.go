package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each of these feeds has three operations in a millisecond if it pages by time, so that a cut falls within one.
func eachPaging(t *testing.T, test func(*testing.T, *fakeFeed)) {
	for name, perMilli := range map[string]int64{"seqs": 0, "by time": 3} {
		bubble(t, name, func(t *testing.T) { test(t, &fakeFeed{ops: 5, perMilli: perMilli, stretch: 60_000}) })
	}
}

func TestAPageThatIsTooLongIsReadInParts(t *testing.T) {
	eachPaging(t, func(t *testing.T, feed *fakeFeed) {
		client := start(t, feed)
		r := follow(t, client, "")
		r.requireOps(t, 1, 5)
		feed.change(func() { feed.filler, feed.ops = maxPageBytes/100, 152 })
		r.requireOps(t, 1, 152)
		r.stop()

		imported := map[string]bool{}
		require.NoError(t, client.Import(t.Context(), "", func(u Update) error {
			for _, change := range u.Changes {
				imported[change.DID] = true
			}
			return nil
		}))
		require.Len(t, imported, 152)
	})
}

func TestAPageWhoseReadBreaksEndsNoRoundTrip(t *testing.T) {
	eachPaging(t, func(t *testing.T, feed *fakeFeed) {
		r := follow(t, start(t, feed), "")
		r.requireOps(t, 1, 5)
		// What arrives is a whole line or more, and no news.
		feed.change(func() { feed.breakAfter, feed.ops = len(feed.line(5))+10, 20 })
		if feed.perMilli > 0 {
			feed.change(func() { feed.breakAfter *= 4 })
		}
		require.False(t, r.passes(time.Minute))
		status, _ := r.state()
		require.Contains(t, status.Problem, "unexpected EOF")
		feed.change(func() { feed.breakAfter = 0 })
		r.requireOps(t, 1, 20)
	})
}

func TestABacklogIsReadThoughNoWholePageGetsThrough(t *testing.T) {
	bubble(t, "seqs", func(t *testing.T) {
		feed := &fakeFeed{ops: 5}
		r := follow(t, start(t, feed), "")
		r.requireOps(t, 1, 5)
		feed.change(func() { feed.breakAfter, feed.ops = 10*len(feed.line(5)), 100 })
		r.requireOps(t, 1, 100)
	})
}

func TestAnOperationThatFitsNoPageIsNamedAsTheProblem(t *testing.T) {
	bubble(t, "seqs", func(t *testing.T) {
		feed := &fakeFeed{ops: 5}
		r := follow(t, start(t, feed), "")
		r.requireOps(t, 1, 5)
		feed.change(func() { feed.filler, feed.ops = maxPageBytes*2/3, 6 })
		require.False(t, r.passes(2*time.Second))
		status, _ := r.state()
		require.Contains(t, status.Problem, "too large")
	})
}

// With gaps in the seqs, pages that are asked for side by side overlap. One that breaks within the overlap has no news.
func TestAnImportDoesNotEndAtAPageThatBreaksWithinAnOverlap(t *testing.T) {
	for name, breaks := range map[string]bool{"control": false, "one read breaks": true} {
		bubble(t, name, func(t *testing.T) {
			feed := &fakeFeed{ops: 20_000, gapAfter: 5500, gap: 40}
			client := start(t, feed)
			client.exporters[0].unlimited.Store(true)
			if breaks {
				feed.breaksPageAfter = 6000
			}
			imported, cursor := map[string]bool{}, ""
			emit := func(u Update) error {
				for _, change := range u.Changes {
					imported[change.DID] = true
				}
				cursor = u.Cursor
				return nil
			}
			for client.Import(t.Context(), cursor, emit) != nil {
			}
			require.Equal(t, 20_000, len(imported), "the import has reported its end")
		})
	}
}
