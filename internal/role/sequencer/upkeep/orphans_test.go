package upkeep

import (
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

type restoredState struct {
	State
	summary  state.Summary
	segments []model.Segment
}

func (s *restoredState) Summary() *state.Summary { return &s.summary }

func (s *restoredState) SegmentsAbove(after model.Seq) iter.Seq[model.Segment] {
	return slices.Values(slices.DeleteFunc(slices.Clone(s.segments), func(s model.Segment) bool { return s.Last <= after }))
}

func TestOrphansServeOnlyTheStatesOwnSeqsAndAreKeptUntilThoseAreRewritten(t *testing.T) {
	const store = 1
	s := &restoredState{segments: []model.Segment{{ID: 5, After: 10, Last: 20}, {ID: 6, After: 20, Last: 30}}}
	s.summary.View = &model.View{Nodes: []model.Node{{ID: store, Roles: model.Store}}}
	s.summary.Bounds = control.Bounds{Trimmed: 10, Rewritten: 30, Head: 1005, Jumps: []model.Jump{{After: 45, Next: 500}, {After: 499, Next: 1000}}}
	offered := &control.Orphans{Store: store, Runs: []model.Segment{
		{ID: 9, After: 0, Last: 10},   // expired
		{ID: 4, After: 10, Last: 20},  // replaced before the state was saved
		{ID: 20, After: 20, Last: 30}, // written again for a redaction
		{ID: 10, After: 30, Last: 40},
		{ID: 1003, After: 30, Last: 40}, // a draft that this state gave up
		{ID: 21, After: 30, Last: 35},
		{ID: 11, After: 40, Last: 50},   // runs on into the lost events
		{ID: 12, After: 50, Last: 60},   // lost
		{ID: 12, After: 700, Last: 710}, // lost too, after a jump of their own
	}}
	var orphans Orphans
	require.Equal(t, []model.ExtentID{10, 11, 20, 21}, orphans.Offer(s, offered))
	for after, want := range map[model.Seq][2]int64{10: {}, 20: {20, 30}, 34: {21, 35}, 35: {10, 40}, 44: {11, 45}, 45: {}, 705: {}} {
		var found [2]int64
		if orphan, stores := orphans.Find(s, after); orphan != nil {
			found = [2]int64{int64(orphan.ID), orphan.Last}
			require.Equal(t, []model.NodeID{store}, stores)
		}
		require.Equal(t, want, found, "after %d", after)
	}
	require.EqualValues(t, 6, orphans.Outdated(s).ID)

	s.summary.View.Nodes[0].Down = true
	orphan, _ := orphans.Find(s, 35)
	require.Nil(t, orphan, "the extents may still be there")

	s.segments[1].ID, s.summary.Bounds.Rewritten = 1001, 1002
	s.segments = append(s.segments, model.Segment{ID: 1002, After: 30, Last: 1002})
	require.Empty(t, orphans.Offer(s, offered))
	require.Nil(t, orphans.Outdated(s))
}
