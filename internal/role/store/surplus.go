package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

// surplus is the copies of live extents that the plan lets go. Each is kept until the stores
// that are to have the extent have read theirs, since it may be the last good one.
// It is safe for concurrent use.
type surplus struct {
	mu      sync.Mutex
	waiting []model.Extent
	checked map[model.ExtentID][]model.NodeID
}

// hold takes a plan's surplus, and returns what must be kept of it.
func (s *surplus) hold(extents []model.Extent) (keep []model.ExtentID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = nil
	for _, e := range extents {
		if len(e.Stores) == 0 || !model.SameItems(s.checked[e.ID], e.Stores) {
			s.waiting, keep = append(s.waiting, e), append(keep, e.ID)
		}
	}
	clear(s.checked) // a check counts only while it is fresh
	return keep
}

func (s *surplus) unchecked() []model.Extent {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.waiting), func(e model.Extent) bool { return s.checked[e.ID] != nil })
}

func (s *surplus) note(e model.Extent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.checked == nil {
		s.checked = map[model.ExtentID][]model.NodeID{}
	}
	s.checked[e.ID] = e.Stores
}

func (s *Store) checkSurplus(ctx context.Context) {
	complaints := rate.Sometimes{Interval: time.Minute}
	for wait.Lull(ctx, minPlanInterval) {
		if err := s.CheckSurplus(ctx); err != nil && ctx.Err() == nil {
			complaints.Do(func() { s.Log.Warn("a spare copy is kept, because another cannot be read", "error", err) })
		}
	}
}

// CheckSurplus has the other stores read their copies of the extents that this one is to delete.
// A store that finds damage tells the leader, which then takes this copy back.
func (s *Store) CheckSurplus(ctx context.Context) (failure error) {
	for _, e := range s.surplus.unchecked() {
		var checks errgroup.Group
		for _, store := range e.Stores {
			checks.Go(func() error { return s.peers.Check(ctx, store, e) })
		}
		if err := checks.Wait(); err == nil {
			s.surplus.note(e)
		} else {
			failure = fmt.Errorf("extent %d: %w", e.ID, err)
		}
	}
	return failure
}
