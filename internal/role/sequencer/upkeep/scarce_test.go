package upkeep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func TestLaterDraftsLeaveAFullStoreToTheOldest(t *testing.T) {
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.fill(segmentEvents, false)
	draft := func(turn model.Seq) *state.Draft {
		return &state.Draft{Segment: model.Segment{After: turn * segmentEvents, Last: (turn + 1) * segmentEvents}, Writer: 1, Stores: storeIDs}
	}
	// The oldest, in turn 1, has failed, and five later ones were written meanwhile.
	var ids []model.ExtentID
	for turn := model.Seq(2); turn <= 6; turn++ {
		s := w.apply(state.Command{Segment: &state.SegmentChange{Begin: draft(turn)}}).Segment
		s.Size = 100 << 20
		w.apply(state.Command{Segment: &state.SegmentChange{Written: &s}})
		ids = append(ids, s.ID)
	}
	require.Empty(t, InTheWay(w.Summary()), "while there is room")
	require.False(t, TooEarly(w.Summary(), draft(7)))

	w.apply(state.Command{SetNodes: []model.Node{{ID: 3, Roles: model.Store, Full: true}}})
	require.Equal(t, ids[2:], InTheWay(w.Summary()))
	require.True(t, TooEarly(w.Summary(), draft(7)))
	require.False(t, TooEarly(w.Summary(), draft(1)))
	elsewhere := draft(7)
	elsewhere.Stores = storeIDs[:2]
	require.False(t, TooEarly(w.Summary(), elsewhere))

	w.apply(state.Command{Tick: &state.Tick{Elapsed: scarcePatience + time.Second, Retention: time.Hour}})
	require.Equal(t, ids, InTheWay(w.Summary()), "copies that never come")
}
