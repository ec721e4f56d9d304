package upkeep

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func TestAStoreThatHasItsPlanIsSentOnlyTheChanges(t *testing.T) {
	const segments = 20
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.fill(segments*segmentEvents, false)
	_, all := w.Segments(0, segments)
	var plans StorePlans
	report := &control.StoreReport{Node: 1, TakesChanges: true}
	next := func() *control.StorePlan {
		plan, _ := plans.Answer(w.Machine, report)
		report.Has = plan.Tag
		return plan
	}
	require.Len(t, next().Extents, segments)
	require.Empty(t, next().Extents)

	w.apply(state.Command{Tick: &state.Tick{Trim: segmentEvents}})
	w.apply(state.Command{Copies: &control.StoreReport{Node: 2, Lost: []model.ExtentID{all[1].ID}}})
	plan := next()
	require.True(t, plan.Changes && len(plan.Extents) == 1 && plan.Extents[0].ID == all[1].ID)
	require.Equal(t, []model.ExtentID{all[0].ID}, plan.Others)

	report.Has++ // the answer was lost
	require.Len(t, next().Extents, segments-1)
	report.TakesChanges = false
	require.Len(t, next().Extents, segments-1)
}
