package sequencer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestPartialPlansAddUpThoughRepliesAreLostAndLeadersChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	leader, plan, partial := new(StorePlans), new(control.StorePlan), 0
	var byID [12]*model.Extent
	for step := range uint32(2000) {
		for range random.IntN(4) {
			id := random.IntN(len(byID))
			byID[id] = nil
			if random.IntN(2) == 0 {
				byID[id] = &model.Extent{ID: model.ExtentID(id + 1), Length: step}
			}
		}
		held := slices.DeleteFunc(slices.Clone(byID[:]), func(e *model.Extent) bool { return e == nil })
		reply := leader.next(&control.StoreReport{Node: 1, Has: plan.Tag}, held, 99)
		switch random.IntN(10) {
		case 0:
			continue
		case 1:
			leader = new(StorePlans)
		}
		if reply.Partial {
			partial++
		}
		plan = reply.Complete(plan)
		require.Equal(t, collect(slices.Values(held)), append([]model.Extent(nil), plan.Extents...))
	}
	require.Greater(t, partial, 1000)
}

func TestOnlyAReportBegunAfterAnUnplacedCopyWasOfferedVouchesForIt(t *testing.T) {
	const holder, returner = 1, 2
	leader, tags := new(StorePlans), map[model.NodeID]uint64{}
	report := func(store model.NodeID, unplaced ...model.ExtentID) {
		tags[store] = leader.next(&control.StoreReport{Node: store, Has: tags[store], Unplaced: unplaced}, nil, 9).Tag
	}
	checked := func(unplacedCopy model.ExtentID) bool { return leader.checks(returner)(holder, unplacedCopy) }
	report(holder)
	report(holder)
	report(returner)
	require.False(t, checked(5))
	report(returner, 5)
	require.False(t, checked(5))
	report(holder)
	require.False(t, checked(5), "this report may have been on its way")
	report(holder)
	report(returner, 5, 6)
	require.True(t, checked(5))
	require.False(t, checked(6))

	tags[holder] = 0 // it has restarted, perhaps with another disk
	report(holder)
	require.False(t, checked(5))
}

func BenchmarkStorePlan(b *testing.B) {
	for _, partial := range []bool{false, true} {
		for _, n := range []model.ExtentID{6400, 64_000} {
			b.Run(fmt.Sprintf("partial=%t/%d", partial, n), func(b *testing.B) {
				var held []*model.Extent
				for id := range n {
					stores := []model.NodeID{1 << 62, 1<<62 + 1, 1<<62 + 2}
					held = append(held, &model.Extent{ID: id + 1, Stores: stores, Whole: stores, Sealed: true, Length: 128 << 20})
				}
				plans, report, size := new(StorePlans), new(control.StoreReport), 0
				report.Has = plans.next(report, held, n).Tag
				for b.Loop() {
					plan := plans.next(report, held, n)
					size = len(codec.Marshal(plan))
					if partial {
						report.Has = plan.Tag
					}
				}
				b.ReportMetric(float64(size), "bytes")
			})
		}
	}
}
