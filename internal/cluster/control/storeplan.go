package control

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Complete returns the whole plan, given the one that the store's report named.
func (p *StorePlan) Complete(last *StorePlan) *StorePlan {
	if !p.Partial {
		return p
	}
	extents := slices.Clone(last.Extents)
	for _, e := range p.Extents {
		if i, found := slices.BinarySearchFunc(extents[:len(last.Extents)], e.ID, hasID); found {
			extents[i] = e
		} else {
			extents = append(extents, e)
		}
	}
	extents = slices.DeleteFunc(extents, func(e model.Extent) bool {
		_, gone := slices.BinarySearch(p.Gone, e.ID)
		return gone
	})
	slices.SortFunc(extents, func(a, b model.Extent) int { return hasID(a, b.ID) })
	whole := *p
	whole.Extents, whole.Partial, whole.Gone = extents, false, nil
	return &whole
}

func hasID(e model.Extent, id model.ExtentID) int { return cmp.Compare(e.ID, id) }
