package cache

import (
	"context"
	"sync/atomic"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/skim"
)

// redactions are those that the edge has heard of.
type redactions struct {
	model.Redactions
	voids atomic.Pointer[func(*block.Block) bool] // nil until an older block has needed it
	notes *skim.Notes                             // of the log as it is with them
}

func (c *Cache) newRedactions(r model.Redactions) *redactions {
	return &redactions{Redactions: r, notes: skim.New(c.config.Bytes / 8)}
}

// NoteRedactions keeps any block that they touch from being served.
func (c *Cache) NoteRedactions(r model.Redactions) {
	for old := c.heard.Load(); r.Made > old.Made || r.Made == old.Made && r.Erased > old.Erased; old = c.heard.Load() {
		c.heard.CompareAndSwap(old, c.newRedactions(r))
	}
}

// Erased is how many redactions have left nothing in the files.
func (c *Cache) Erased() uint64 { return c.erased.Load() }

// mayVoid reports whether a block is void, or the leader would have to be asked.
func (r *redactions) mayVoid(b *block.Block) bool {
	voids := r.voids.Load()
	return b.Redactions < r.Made && (voids == nil || (*voids)(b))
}

// void asks if it must.
func (c *Cache) void(ctx context.Context, b *block.Block) (bool, error) {
	r := c.heard.Load()
	if b.Redactions < r.Made && r.voids.Load() == nil {
		voids, err := c.config.Assembler.Voids(ctx, r.Redactions)
		if err != nil {
			return false, err
		}
		r.voids.Store(&voids)
	}
	return r.mayVoid(b), nil
}
