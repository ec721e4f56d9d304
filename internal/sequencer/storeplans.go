package sequencer

import (
	"math/rand/v2"
	"sync"

	"driftwood.example/driftwood/internal/control"
	"driftwood.example/driftwood/internal/model"
)

// storePlans remembers each store's last plan, so that the next need hold only what has changed.
type storePlans struct{ last sync.Map } // *sentPlan by node id

type sentPlan struct {
	tag     uint64
	extents []*model.Extent // the catalog's, by id; it replaces one that changes
	checked bool            // the store had compared its disk with the plan before this one
}

// checked names the stores whose last report answered a plan of this leader, and so named every copy that they lack.
func (s *storePlans) checked() map[model.NodeID]bool {
	stores := map[model.NodeID]bool{}
	for id, sent := range s.last.Range {
		stores[id.(model.NodeID)] = sent.(*sentPlan).checked
	}
	return stores
}

func (s *storePlans) next(r *control.StoreReport, held []*model.Extent, issued model.ExtentID) *control.StorePlan {
	plan := &control.StorePlan{Issued: issued, Tag: rand.Uint64() | 1}
	var old []*model.Extent
	if last, ok := s.last.Load(r.Node); ok && last.(*sentPlan).tag == r.Has {
		plan.Partial, old = true, last.(*sentPlan).extents
	}
	s.last.Store(r.Node, &sentPlan{plan.Tag, held, plan.Partial})
	for len(held)+len(old) > 0 {
		switch {
		case len(held) > 0 && len(old) > 0 && held[0] == old[0]:
			held, old = held[1:], old[1:]
		case len(held) == 0 || (len(old) > 0 && old[0].ID < held[0].ID):
			plan.Gone, old = append(plan.Gone, old[0].ID), old[1:]
		default:
			if len(old) > 0 && old[0].ID == held[0].ID {
				old = old[1:]
			}
			plan.Extents, held = append(plan.Extents, *held[0]), held[1:]
		}
	}
	return plan
}
