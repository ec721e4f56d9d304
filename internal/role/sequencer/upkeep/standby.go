package upkeep

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A store's orphan comes from this state's own lost future. One in the archive may be a copy's, with redactions
// that this relay was never given. So it stands by, and is read only once a file that the state names is gone.

func (o *Orphans) noteArchived(s *model.Segment) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.listed != nil {
		o.listed[s.ID] = s.Size
	}
}

// unlisted reports whether the archive is known to have no object for a segment.
func (o *Orphans) unlisted(id model.ExtentID) bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.listed != nil && o.listed[id] == 0
}

// hasSegments reports whether each older segment that a run overlaps is in the archive, or else stored. It needs o.mu.
func (o *Orphans) hasSegments(s State, run *model.Segment, stored func(model.ExtentID) bool) bool {
	for segment := range s.SegmentsAbove(run.After) {
		if segment.After >= run.Last {
			break
		}
		if segment.ID < run.ID && o.listed[segment.ID] != segment.Size && !stored(segment.ID) {
			return false
		}
	}
	return true
}

// isSpare reports whether the archive has all of a run's events in the state's own segments. It needs o.mu.
func (o *Orphans) isSpare(s State, run *model.Segment) bool {
	return run.Last <= s.Summary().Bounds.Rewritten && o.hasSegments(s, run, func(model.ExtentID) bool { return false })
}

// reviewStandby lets those runs be read for which the stores have turned out to lack a file.
func (l *Leader) reviewStandby() {
	o := &l.orphans
	o.mu.Lock()
	defer o.mu.Unlock()
	o.standby = slices.DeleteFunc(o.standby, func(run model.Segment) bool {
		if l.hasExtents(&run) && o.hasSegments(l.State, &run, l.mayBeStored) { // in this order, since extents become segments
			return false
		}
		o.offers[0] = append(o.offers[0], run)
		return true
	})
}

// hasExtents reports whether the stores may have those of a run's events that are not yet rewritten.
func (l *Leader) hasExtents(run *model.Segment) bool {
	for after := run.After; after < run.Last; {
		bounds, records, _, _ := l.State.Order(after, maxOrderPage)
		if after < bounds.Spent() {
			after = bounds.Spent()
			continue
		} else if len(records) == 0 {
			return false
		}
		for _, r := range records {
			if id := r.Location.Extent; r.First <= run.Last && id != 0 && !l.mayBeStored(id) && r.Last() > l.State.Summary().Bounds.Spent() {
				return false
			}
			after = r.Last()
		}
	}
	return true
}

// mayBeStored reports whether a store has a whole copy, or has yet to say.
func (l *Leader) mayBeStored(id model.ExtentID) bool {
	e, _ := l.State.Extent(id)
	return slices.ContainsFunc(e.Holders(), func(holder model.NodeID) bool {
		n, member := l.State.Summary().View.Node(holder)
		return member && !n.WrittenOff && (slices.Contains(e.Whole, holder) || !n.Down && !l.plans.hasTold(holder))
	})
}
