package store

import (
	"maps"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/store/disk"
)

// placed is the store's plan, as its changes have left it. Only FollowPlan uses it, but for dropped.
type placed struct {
	mu      sync.RWMutex
	last    control.StorePlan // without its lists of extents
	extents map[model.ExtentID]model.Extent
	// unsettled are the extents and the files that the next review must look at. Any other is a whole copy that the plan lists as such.
	unsettled map[model.ExtentID]bool
}

func (p *placed) apply(next *control.StorePlan) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !next.Changes {
		p.unsettle(slices.Collect(maps.Keys(p.extents)))
		p.extents = make(map[model.ExtentID]model.Extent, len(next.Extents))
	}
	for _, id := range next.Others {
		if _, was := p.extents[id]; was {
			delete(p.extents, id)
			p.unsettled[id] = true
		}
	}
	for _, e := range next.Extents {
		p.extents[e.ID], p.unsettled[e.ID] = e, true
	}
	p.last = *next
	p.last.Extents, p.last.Others = nil, nil
}

func (p *placed) unsettle(ids []model.ExtentID) {
	if p.unsettled == nil {
		p.unsettled = map[model.ExtentID]bool{}
	}
	for _, id := range ids {
		p.unsettled[id] = true
	}
}

// part returns the plan and the copies as far as they are unsettled.
func (p *placed) part(d *disk.Disk) (*control.StorePlan, map[model.ExtentID]disk.Copy) {
	p.unsettle(d.Touched())
	plan, ids := p.last, slices.Sorted(maps.Keys(p.unsettled))
	for _, id := range ids {
		if e, found := p.extents[id]; found {
			plan.Extents = append(plan.Extents, e)
		}
	}
	return &plan, d.CopiesOf(slices.Values(ids))
}

// settle takes a review of the part.
func (p *placed) settle(findings *Findings, copies map[model.ExtentID]disk.Copy) {
	for _, e := range findings.Scrub {
		delete(p.unsettled, e.ID)
	}
	left := map[model.ExtentID]bool{} // a map that was large would stay slow to walk
	for id := range p.unsettled {
		_, held := copies[id]
		if _, planned := p.extents[id]; planned || held {
			left[id] = true
		}
	}
	p.unsettled = left
}

// settled returns the extents whose copies are believed whole.
func (p *placed) settled() []model.Extent {
	whole := make([]model.Extent, 0, len(p.extents))
	for id, e := range p.extents {
		if !p.unsettled[id] {
			whole = append(whole, e)
		}
	}
	return whole
}

// dropped keeps a writer that wakes from a pause from storing what may have been erased since.
func (p *placed) dropped(id model.ExtentID) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	_, planned := p.extents[id]
	return id < p.last.Issued && !planned
}
