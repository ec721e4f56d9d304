package store

import (
	"context"
	"errors"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/store/disk"
)

// orphans are the whole segments among the copies that the plan has released, as of the last plan.
type orphans map[model.ExtentID][]model.Segment

// withoutOrphans returns the released copies that may be deleted. A state that was put back
// does not know the segments that were written since, and may have no other copy of their events.
func (s *Store) withoutOrphans(ctx context.Context, released []model.ExtentID) (deletable []model.ExtentID) {
	known, copies := s.orphans, s.disk.Copies()
	s.orphans = orphans{}
	offer := &control.Orphans{Store: s.Self}
	for _, id := range released {
		runs, err := known[id], error(nil)
		if runs == nil {
			runs, err = s.describe(id, copies[id])
		}
		switch {
		case copies[id].Damaged || errors.Is(err, segment.ErrCorrupt) || (err == nil && len(runs) == 0):
			deletable = append(deletable, id)
		case err == nil:
			s.orphans[id], offer.Runs = runs, append(offer.Runs, runs...)
		}
	}
	if len(known)+len(s.orphans) == 0 {
		return deletable
	}
	keep, err := control.CallOrGiveUp(ctx, s.Control, control.OfferOrphans, offer)
	if err != nil {
		return deletable
	}
	for id := range s.orphans {
		if _, kept := slices.BinarySearch(*keep, id); !kept {
			deletable = append(deletable, id)
		}
	}
	return deletable
}

func (s *Store) describe(id model.ExtentID, ours disk.Copy) ([]model.Segment, error) {
	return segment.Runs(id, model.PagedSize(ours.Size), func(span segment.Span) ([]byte, error) {
		return extent.ReadPages(span.Offset, span.Length, func(offset, limit uint32) ([]byte, error) {
			if offset >= ours.Size {
				return nil, segment.ErrCorrupt
			}
			return s.disk.Read(id, offset, limit, disk.Once)
		})
	})
}
