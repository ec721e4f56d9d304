package cache

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
)

// maxRedactedKeys take about 20 MB. Beyond them, all that is older is made again.
const maxRedactedKeys = 1 << 19

// redactions tells which blocks a redaction has made void.
type redactions struct {
	leader  *control.Client
	made    atomic.Uint64
	loading *semaphore.Weighted

	mu sync.RWMutex
	// newest has the last redaction of each shard key, among those above one number, up to another.
	newest      map[uint32]uint64
	above, upTo uint64
}

// NoteRedactions keeps any block that they touch from being served.
func (c *Cache) NoteRedactions(r model.Redactions) {
	for made := &c.redactions.made; ; {
		if old := made.Load(); r.Made <= old || made.CompareAndSwap(old, r.Made) {
			return
		}
	}
}

// Erased is how many redactions have left nothing in the files.
func (c *Cache) Erased() uint64 { return c.erased.Load() }

// judge reports whether a block is void, if that can be told without asking the leader.
func (r *redactions) judge(b *block.Block) (void, known bool) {
	made := r.made.Load()
	if b.Redactions >= made {
		return false, true
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.upTo < made {
		return false, false
	}
	return b.Redactions < r.above || slices.ContainsFunc(b.Events, func(ev block.Event) bool { return r.newest[ev.ShardKey] > b.Redactions }), true
}

// void is judge, and asks if it must.
func (r *redactions) void(ctx context.Context, b *block.Block) (bool, error) {
	for {
		if void, known := r.judge(b); known {
			return void, nil
		}
		if err := r.load(ctx, b.Redactions); err != nil {
			return false, err
		}
	}
}

// load reads the next few redactions. The first call begins above those that a block shows.
func (r *redactions) load(ctx context.Context, shown uint64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := r.loading.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.loading.Release(1)
	after := r.upTo
	if r.newest == nil {
		after = shown
	}
	if after >= r.made.Load() {
		return nil
	}
	page, err := assemble.ListRedactions(ctx, r.leader, after)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newest == nil || len(r.newest) > maxRedactedKeys {
		r.newest, r.above = map[uint32]uint64{}, after
	}
	for _, redaction := range page {
		for _, did := range redaction.DIDs {
			r.newest[model.ShardKey(did)] = redaction.Number
		}
		r.upTo = redaction.Number
	}
	return nil
}
