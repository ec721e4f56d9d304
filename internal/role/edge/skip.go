package edge

import (
	"context"

	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/history"
)

// skipCost is what skipping a seq takes from the budget for history: its key is read, and looked up.
const skipCost = 32

// skipping is a skipper, and the filter that it is for.
type skipping struct {
	*history.Skipper
	filter *filter.Filter
}

// skip returns a block of history in which the consumer wants nothing, if that is known without reading it.
func (c *consumer) skip(ctx context.Context, at block.Position) *block.Block {
	wanted := c.messages.Filter
	if wanted.DIDs() == 0 || at.Part > 0 || at.Through >= c.skipUntil {
		c.skipping = skipping{}
		return nil
	}
	if c.skipping.filter != wanted {
		c.skipping = skipping{c.edge.history.Skipper(wanted.MayWantKey), wanted}
	}
	return c.skipping.Skip(ctx, at.Through)
}
