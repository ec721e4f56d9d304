package store

import (
	"context"
	"maps"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/cluster/model"
)

// salvage takes every sound record that the sources have of an extent that they cannot make whole.
// The rest stays a hole in the file, which a later try may fill.
func (s *Store) salvage(ctx context.Context, e model.Extent, urgent bool, sources []model.NodeID) error {
	for offset := uint32(0); offset < e.Length; {
		next, err := s.disk.NextSound(e.ID, offset)
		if err != nil {
			return err
		}
		if next > offset {
			sources = slices.DeleteFunc(slices.Clone(sources), func(source model.NodeID) bool {
				theirs, err := s.peers.NextSound(ctx, source, e.ID, offset)
				if err == nil {
					next = min(next, theirs)
				}
				return err != nil
			})
		}
		// It goes on until a read fails. The one at next must not, since somebody has that record.
		for offset = next; offset < e.Length && ctx.Err() == nil; {
			end, err := s.disk.MendAt(e, offset, urgent, s.fetcher(ctx, e.ID, sources))
			if err != nil && offset == next {
				return err
			} else if err != nil {
				break
			}
			offset = end
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	s.salvages.note(e.ID, sources)
	return nil
}

// salvages has, for each copy with holes, the stores whose sound records are all in it. It is safe for concurrent use.
type salvages struct {
	mu   sync.Mutex
	from map[model.ExtentID][]model.NodeID
}

func (s *salvages) note(id model.ExtentID, sources []model.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.from == nil {
		s.from = map[model.ExtentID][]model.NodeID{}
	}
	s.from[id] = (&model.Extent{Whole: s.from[id], Stores: sources}).Holders()
}

// report forgets the copies that need no mending any more, and returns the others. An inherited one is unplaced.
func (s *salvages) report(unmended []model.Extent, unplaced []model.ExtentID) map[model.ExtentID][]model.NodeID {
	ids := slices.Clone(unplaced)
	for _, e := range unmended {
		ids = append(ids, e.ID)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	earlier := s.from
	s.from = map[model.ExtentID][]model.NodeID{}
	for _, id := range ids {
		if from, salvaged := earlier[id]; salvaged {
			s.from[id] = from
		}
	}
	return maps.Clone(s.from)
}
