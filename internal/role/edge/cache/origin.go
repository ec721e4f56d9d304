package cache

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/render"
)

// Origin is where a follower reads history. Since that is far and dear, the cache keeps its frames in files too.
type Origin interface {
	assemble.Source
	// Begin is that of narrow.Replays.
	Begin(ctx context.Context, selection model.Selection, redactions func() uint64) Replay
}

// Replay is a narrow.Replay, or the origin's.
type Replay interface {
	Get(want render.Want) (_ *block.Block, scan bool)
}

func (c *Cache) beginReplay(ctx context.Context, selection model.Selection) Replay {
	selection = selection.Uniform()
	if c.config.Origin != nil {
		return c.config.Origin.Begin(ctx, selection, c.Redactions)
	}
	return c.replays.Begin(ctx, selection)
}

// Pick is Get for a narrow filter, and returns nil where that would scan.
func (r *Reader) Pick(want render.Want) *block.Block {
	b, _ := r.narrow.Get(want)
	return b
}

// Redactions is how many every block shows that is read from now on.
func (c *Cache) Redactions() uint64 { return c.heard.Load().Made }
