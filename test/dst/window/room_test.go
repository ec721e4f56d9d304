package window

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// smallDisk holds about a hundred events, as ingest writes them.
const smallDisk = 48 << 10

// Nothing expires until the last part, so only rewriting and the bucket can give room back before that.
func TestRoomAlwaysComesBack(t *testing.T) {
	shapes := []struct {
		stores int
		flaw   flaw
	}{{1, ""}, {3, ""}, {3, cannotWrite}, {3, cutOff}, {4, cannotWrite}, {5, ""}}
	for seed := *first; seed < *first+*seeds; seed++ {
		shape := shapes[seed/2%uint64(len(shapes))]
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, shape.stores, smallDisk)
			w.stores[0].flaw = shape.flaw
			w.burst()
			w.await(w.unrewritten)
			w.load = 0.4
			w.suffer()
			w.burst()

			w.load = 0
			w.await(w.unrewritten)
			if w.bucket == nil {
				w.retention = 20 * time.Second
			}
			w.load = 0.1
			w.await(w.claimed(250))

			w.retention, w.load = 20*time.Second, 0
			w.await(w.wasted)
		})
	}
}

// burst gives the stores no time for upkeep, until they refuse.
func (w *world) burst() {
	for range 150 {
		for _, wr := range w.writers {
			wr.post()
		}
	}
	require.True(w.t, slices.ContainsFunc(w.writers, func(wr *writer) bool { return wr.waiting() > 0 }), "the stores are not full")
}

// claimed counts claims and not seqs, since most accounts may have been taken down.
func (w *world) claimed(more int) func() string {
	goal := w.claims + more
	return func() string {
		if w.claims < goal {
			return fmt.Sprintf("the feed has stopped %d claims short: %s", goal-w.claims, w.describe())
		}
		return ""
	}
}

func hasEvents(e *model.Extent) bool { return e.Length > 0 }

func (w *world) unrewritten() string {
	waiting, _ := w.leader.Unsettled()
	if bounds := w.leader.Summary().Bounds; bounds.Rewritten < bounds.Head || slices.ContainsFunc(waiting, hasEvents) {
		return fmt.Sprintf("rewritten up to %d of %d: %s", bounds.Rewritten, bounds.Head, w.describe())
	}
	return ""
}

// wasted allows parked commits half as much as is free.
func (w *world) wasted() string {
	bounds := w.leader.Summary().Bounds
	waiting, parked := w.leader.Unsettled()
	for _, s := range w.stores {
		var held int64
		for _, e := range parked {
			if e.PlacedOn(s.id) {
				held += int64(s.disk.Copies()[e.ID].Size)
			}
		}
		if usage := s.Usage(); usage.Stored > held || held > usage.Room/2 {
			return w.describe()
		}
	}
	if bounds.Trimmed < bounds.Head || slices.ContainsFunc(waiting, hasEvents) {
		return w.describe()
	}
	return ""
}

func (w *world) describe() string {
	waiting, parked := w.leader.Unsettled()
	text := fmt.Sprintf("%d extents wait, %d are parked, and the drafts are %+v", len(waiting), len(parked), w.leader.Summary().Drafts)
	for _, s := range w.stores {
		text += fmt.Sprintf("\n%s %q: %+v", s.id, s.flaw, s.Usage())
	}
	return text
}
