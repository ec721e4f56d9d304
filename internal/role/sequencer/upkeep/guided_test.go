package upkeep

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// rewrite has the first store write a segment again, and some others copy it.
func (w *window) rewrite(old model.Segment, copiers ...model.NodeID) {
	draft := Replacement(&old, storeIDs[0])
	draft.Stores = storeIDs
	s := w.apply(state.Command{Segment: &state.SegmentChange{Begin: &draft}}).Segment
	s.Contents = old.Contents
	w.apply(state.Command{Segment: &state.SegmentChange{Written: &s}})
	for _, id := range copiers {
		w.apply(state.Command{Copies: &control.StoreReport{Node: id, Whole: []model.ExtentID{s.ID}}})
	}
}

func filledWindow(t *testing.T, segments model.Seq, archived bool) *window {
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	t.Cleanup(func() { require.NoError(t, w.Close()) })
	w.fill(segments*segmentEvents, archived)
	return w
}

func (w *window) beginErasure() *Erasure {
	w.apply(state.Command{Redact: &model.Redaction{DIDs: []string{"did:web:a.test"}}})
	erasure := new(Erasure)
	erasure.Step(w, new(Archiving), new(Orphans), noVitals, 0)
	return erasure
}

func TestOnlyWhatNoGuideClearsIsSearched(t *testing.T) {
	w := filledWindow(t, 42, false)
	for n := model.Seq(10); n <= 40; n += 10 {
		s := segmentAfter(w, n*segmentEvents)
		s.Carried = &model.Carried{SeqRange: model.SeqRange{After: (n - 10) * segmentEvents, Last: n * segmentEvents}, Place: model.GuideSpan{HeadSize: 1, Size: 2}}
		w.rewrite(s, 2, 3)
	}
	erasure := w.beginErasure()
	carriers := erasure.NextGuides(w)
	require.Len(t, carriers, 4)
	require.Empty(t, erasure.NextGuides(w))
	found := []control.Sightings{{Carrier: carriers[0], Seqs: []model.Seq{4 * segmentEvents}}, {Carrier: carriers[1]}, {Carrier: carriers[2]}}
	erasure.Consulted(w, 2, []control.Sightings{{Carrier: carriers[3]}})
	erasure.Consulted(w, 1, slices.Concat(found, found))

	var searched []model.Seq
	_, search := erasure.Next(w, 1, time.Now())
	for _, s := range search {
		searched = append(searched, s.After/segmentEvents)
	}
	require.Equal(t, []model.Seq{3, 10, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41}, searched)
}

func TestErasureWaitsForItsCopiesAndLeavesRewritingItsDrafts(t *testing.T) {
	w := filledWindow(t, 2*MaxDrafts, false)
	erasure, matches := w.beginErasure(), map[model.ExtentID]bool{}
	for s := range w.SegmentsAbove(0) {
		matches[s.ID] = true
	}
	erasure.Searched(1, matches)
	var owed int
	for old, _ := erasure.Next(w, 1, time.Now()); old != nil; old, _ = erasure.Next(w, 1, time.Now()) {
		w.rewrite(*old, 2)
		owed += int(old.Size)
	}
	require.InEpsilon(t, len(storeIDs)*copyBacklog, owed, 0.05)

	summary := *w.Summary()
	for s := range w.SegmentsAbove(0) {
		summary.Drafts = append(summary.Drafts, Replacement(&s, 1))
	}
	require.EqualValues(t, control.NoEnd, NewCut(&summary, time.Second, 1).until)
}

func TestTheSumsAndListsOfSegmentsFollowEveryChange(t *testing.T) {
	w := filledWindow(t, 6, true)
	w.rewrite(segmentAfter(w, 5*segmentEvents), 2, 3)
	forgone := segmentAfter(w, 2*segmentEvents)
	forgone.Gone = model.Forgone
	w.apply(state.Command{Segment: &state.SegmentChange{Listed: []model.Segment{forgone}}})
	w.apply(state.Command{Tick: &state.Tick{Trim: segmentEvents}})
	for range 2 {
		all, size := slices.Collect(w.SegmentsAbove(0)), int64(forgone.Size)
		require.Equal(t, storage.SegmentSums{Segments: 5, Archived: 4, Events: 4 * segmentEvents, Bytes: 5 * size, ArchivedBytes: 4 * size}, w.SumSegments())
		require.Equal(t, all[4:], slices.Collect(w.SegmentsOf(storage.OnStores, 0)))
		require.Equal(t, []model.Segment{all[0], all[3]}, w.ArchivedEnds())
		require.NoError(t, w.Close())
		w.open()
	}
}

func TestAGuideThatIsMadeLateIsSearchedThoughItsCarrierWasClean(t *testing.T) {
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.fill(2*segmentEvents, false)
	draft := Replacement(new(segmentAfter(w, 0)), 1)
	draft.Stores = storeIDs
	laden := w.apply(state.Command{Segment: &state.SegmentChange{Begin: &draft}}).Segment
	w.apply(state.Command{Redact: &model.Redaction{DIDs: []string{"did:web:a.test"}}})
	var erasure Erasure
	erasure.Step(w, new(Archiving), new(Orphans), noVitals, 0)
	_, search := erasure.Next(w, 1, time.Now())
	erasure.Searched(1, map[model.ExtentID]bool{search[0].ID: false, search[1].ID: false})
	erasure.Step(w, new(Archiving), new(Orphans), noVitals, 0)

	laden.Size = 1
	w.apply(state.Command{Segment: &state.SegmentChange{Written: &laden}})
	w.apply(state.Command{Copies: &control.StoreReport{Node: 2, Whole: []model.ExtentID{laden.ID}}})
	erasure.Step(w, new(Archiving), new(Orphans), noVitals, 0)
	_, search = erasure.Next(w, 1, time.Now())
	require.Len(t, search, 1)
	require.Equal(t, laden.ID, search[0].ID)
}

func TestADraftsObjectIsGarbageOnlyOnceTheDraftIsGivenUp(t *testing.T) {
	w := filledWindow(t, 1, true)
	old := segmentAfter(w, 0)
	change := func(c state.SegmentChange) model.Segment { return w.apply(state.Command{Segment: &c}).Segment }
	upload := func() model.Segment {
		draft := Replacement(&old, storeIDs[0])
		draft.Stores = storeIDs
		s := change(state.SegmentChange{Begin: &draft})
		change(state.SegmentChange{Uploading: &s, Store: storeIDs[0]})
		require.Empty(t, w.Garbage([]model.Segment{old, s}))
		return s
	}
	first := upload()
	change(state.SegmentChange{Abandon: first.ID})
	second := upload()
	second.Size = 7
	change(state.SegmentChange{Uploaded: &second, Store: storeIDs[0], Archive: w.Summary().Archive})

	require.Equal(t, []model.Segment{old, first}, w.Garbage([]model.Segment{old, first, second}))
	require.Equal(t, []model.Segment{first.Name()}, unsettledUploads(w))
	now := segmentAfter(w, 0)
	_, onStores := w.Extent(now.ID)
	require.True(t, now.Archived && now.Size == 7 && !onStores && len(w.Summary().Drafts) == 0)
}
