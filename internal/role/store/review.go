package store

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/store/disk"
)

// Findings is how a store's copies differ from its plan.
type Findings struct {
	Report control.StoreReport
	Mend   []model.Extent   // to check or complete, those with the fewest whole copies first
	Urgent []model.ExtentID // of those, the ones that may take the workspace
	Last   []model.ExtentID // of those, the ones that only one store can still give, in rising order
	Scrub  []model.Extent   // believed whole
}

// Review compares a store's copies with its plan. It does no I/O.
func Review(self model.NodeID, plan *control.StorePlan, copies map[model.ExtentID]disk.Copy) Findings {
	f := Findings{Report: control.StoreReport{Node: self}, Urgent: plan.Urgent}
	named := make(map[model.ExtentID]bool, len(plan.Extents))
	for _, e := range plan.Extents {
		named[e.ID] = true
		if e.Sealed {
			f.review(self, e, copies[e.ID])
		} else if copies[e.ID].Size > 0 {
			f.Report.Open = append(f.Report.Open, e.ID)
		}
	}
	for id := range copies {
		if id < plan.Issued && !named[id] {
			f.Report.Unplaced = append(f.Report.Unplaced, id)
		}
	}
	slices.Sort(f.Report.Unplaced)
	slices.SortStableFunc(f.Mend, func(a, b model.Extent) int { return cmp.Compare(len(a.Whole), len(b.Whole)) })
	return f
}

// putLastCopiesFirst goes by the other stores that serve now. A new file is none of them, since what it was made of is still there.
func (f *Findings) putLastCopiesFirst(self model.NodeID, serves func(model.NodeID) bool) {
	var last, rest []model.Extent
	for _, e := range f.Mend {
		if e.ReportsDue == 0 && model.Count(e.Whole, func(id model.NodeID) bool { return id != self && serves(id) }) == 1 {
			last, f.Last = append(last, e), append(f.Last, e.ID)
		} else {
			rest = append(rest, e)
		}
	}
	slices.Sort(f.Last)
	f.Mend = append(last, rest...)
}

func (f *Findings) isLast(id model.ExtentID) bool {
	_, found := slices.BinarySearch(f.Last, id)
	return found
}

func (f *Findings) review(self model.NodeID, e model.Extent, ours disk.Copy) {
	listed := slices.Contains(e.Whole, self)
	intact := ours.Size >= e.Length && !ours.Damaged
	switch {
	case intact && listed: // it was proven before, perhaps by an earlier process
		f.Scrub = append(f.Scrub, e)
	case intact && ours.Sound >= e.Length:
		f.Report.Whole = append(f.Report.Whole, e.ID)
	case !listed:
		f.Mend = append(f.Mend, e)
	default: // the plan goes on naming a lost copy, whose good records may be the last
		f.Report.Lost = append(f.Report.Lost, e.ID)
		f.Mend = append(f.Mend, e)
	}
}

// Released returns the copies that two plans in a row did not name, unless they are to be kept.
// The wait also lets reads finish that were sent here just before a copy moved.
func Released(reported, unplaced, keep []model.ExtentID) []model.ExtentID {
	return slices.DeleteFunc(slices.Clone(unplaced), func(id model.ExtentID) bool {
		_, twice := slices.BinarySearch(reported, id)
		_, kept := slices.BinarySearch(keep, id)
		return !twice || kept
	})
}
