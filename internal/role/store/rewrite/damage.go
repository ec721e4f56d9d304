package rewrite

import (
	"errors"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Damage has lasted once so many walks in a row have found it, over so long a time.
const damageWalks, damageTime = 3, 10 * time.Second

// damage follows the events that this store's last walk found damaged in every copy. It is safe for concurrent use.
type damage struct {
	mu    sync.Mutex
	runs  []model.SeqRange
	walks int
	since time.Time
}

// lasts takes a walk of new events and its error. It reports whether all that the draft lacks is damage that has lasted.
func (d *damage) lasts(draft *model.Segment, err error, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if lost, _ := errors.AsType[model.LostError](err); !lost.Damaged {
		// A walk of other events says nothing of these.
		d.runs = slices.DeleteFunc(d.runs, func(run model.SeqRange) bool { return run.After < draft.Last && draft.After < run.Last })
		return false
	}
	isNew := func(run model.SeqRange) bool {
		return !slices.ContainsFunc(d.runs, func(known model.SeqRange) bool { return known.Includes(run) })
	}
	if slices.ContainsFunc(draft.Lost, isNew) {
		d.walks, d.since = 0, now
	}
	d.runs, d.walks = slices.Clone(draft.Lost), d.walks+1
	return d.walks >= damageWalks && now.Sub(d.since) >= damageTime
}
