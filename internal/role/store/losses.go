package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/store/disk"
)

// lossPatience lets the other stores of an extent report their copies.
const lossPatience = 3 * time.Second

// losses knows whether files are gone from the store that no other can replace.
type losses struct {
	mu       sync.Mutex // taken before that of the hangs
	reviewed bool
	since    map[model.ExtentID]time.Time
	certain  int
}

func (l *losses) review(self model.NodeID, plan *control.StorePlan, copies map[model.ExtentID]disk.Copy, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	other := func(id model.NodeID) bool { return id != self }
	earlier := l.since
	l.reviewed, l.since, l.certain = true, map[model.ExtentID]time.Time{}, 0
	for _, e := range plan.Extents {
		if e.Length == 0 || copies[e.ID].Size > 0 || slices.ContainsFunc(e.Whole, other) {
			continue
		}
		since, known := earlier[e.ID]
		if !known {
			since = now
		}
		if e.Sealed {
			l.since[e.ID] = since
		}
		if !slices.ContainsFunc(e.Stores, other) || now.Sub(since) >= lossPatience {
			l.certain++
		}
	}
}

// Health fails until the store has compared its files with the log, and while it lacks any that no other store has, or one hangs.
func (s *Store) Health() error {
	l := &s.losses
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case !l.reviewed:
		return errors.New("the store has not yet compared its files with the log")
	case l.certain > 0:
		return fmt.Errorf("%d files are missing from extents/, and no other store has them whole: put them back, or give up what cluster status shows as lost; after going back to a copy of the folders, run driftwood restore", l.certain)
	}
	return s.hangs.health()
}
