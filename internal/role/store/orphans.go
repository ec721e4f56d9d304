package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/store/disk"
)

// orphans describes the copies that the last plan released, and that could be read. One that is no segment has no runs.
type orphans map[model.ExtentID][]model.Segment

// arrivalPlans outlast a pause of the program that copies a file in.
const arrivalPlans = 20

// noteArrivals takes the files that have changed since the last plan. What is known of them is out of date.
func (s *Store) noteArrivals(changed []model.ExtentID) {
	earlier := s.arriving
	s.arriving = map[model.ExtentID]int{}
	for id, plans := range earlier {
		if plans > 1 {
			s.arriving[id] = plans - 1
		}
		delete(s.orphans, id)
	}
	for _, id := range changed {
		s.arriving[id] = arrivalPlans
		delete(s.orphans, id)
	}
}

// withoutOrphans returns the released copies that may be deleted. Only the leader can tell: a state that
// was put back does not know the files that were written since, and may have no other copy of their events.
func (s *Store) withoutOrphans(ctx context.Context, released []model.ExtentID) (deletable []model.ExtentID) {
	if len(released) == 0 && !s.offered {
		return nil
	}
	known, copies, usage := s.orphans, s.disk.CopiesOf(slices.Values(released)), s.disk.Usage()
	s.orphans, s.offered = orphans{}, true
	offer := &control.Orphans{Store: s.Self, Short: max(model.Workspace(usage.DiskTotal)-usage.Room, 0)}
	if usage.Lacks == 0 { // or else no deletion would help
		offer.Short = max(offer.Short, usage.Wants)
	}
	for _, id := range released {
		file := control.OrphanFile{ID: id, Size: copies[id].Size}
		runs, described := known[id]
		var err error
		if !described {
			runs, err = s.describe(id, copies[id])
		}
		switch corrupt := errors.Is(err, segment.ErrCorrupt); {
		case err != nil && s.arriving[id] > 0:
			file.Problem = fmt.Sprintf("file %d is still being copied in", id)
		case err == nil || corrupt && !copies[id].Damaged:
			s.orphans[id], offer.Runs = runs, append(offer.Runs, runs...)
		case corrupt || errors.Is(err, extent.ErrNoRecord):
			file.Damaged, offer.Runs = true, append(offer.Runs, runs...)
		default:
			file.Problem = err.Error()
		}
		offer.Files = append(offer.Files, file)
	}
	keep, err := control.CallOrGiveUp(ctx, s.Control, control.OfferOrphans, offer)
	if err != nil {
		return nil
	}
	var kept int64
	for _, file := range offer.Files {
		if _, found := slices.BinarySearch(*keep, file.ID); found {
			kept += int64(file.Size)
		} else {
			deletable = append(deletable, file.ID)
		}
	}
	s.orphanBytes.Store(max(kept-s.placed.last.Reserved, 0))
	s.offered, s.keepsOrphans = len(released) > 0, len(deletable) < len(released)
	return deletable
}

func (s *Store) describe(id model.ExtentID, ours disk.Copy) ([]model.Segment, error) {
	return segment.Runs(id, model.PagedSize(ours.Size), func(span segment.Span) ([]byte, error) { return s.readPages(id, ours.Size, span) })
}

func (s *Store) readPages(id model.ExtentID, size uint32, span segment.Span) ([]byte, error) {
	return extent.ReadPages(span.Offset, span.Length, func(offset, limit uint32) ([]byte, error) {
		if offset >= size {
			return nil, segment.ErrCorrupt
		}
		return s.readUnlessHung(id, offset, limit, disk.Once)
	})
}

// HighestID is that of any file on this store. No jump reaches one that a consumer could not count exactly.
func (s *Store) HighestID() (highest model.ExtentID) {
	for id := range s.disk.Copies() {
		if id < 1<<53 {
			highest = max(highest, id)
		}
	}
	return highest
}

// inheriting returns the files that are not to be offered, since they have yet to arrive whole.
func (s *Store) inheriting(files []model.Extent) (partial []model.ExtentID) {
	for _, e := range files {
		delete(s.orphans, e.ID)
		if s.disk.CopiesOf(slices.Values([]model.ExtentID{e.ID}))[e.ID].Sound < e.Length {
			partial = append(partial, e.ID)
		}
	}
	return partial
}
