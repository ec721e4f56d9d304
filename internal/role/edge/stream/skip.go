package stream

import (
	"context"

	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/cache"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

// skipping is a skipper, and the filter that it is for.
type skipping struct {
	*cache.Skipper
	filter *filter.Filter
}

// skip returns a block of history in which the consumer wants nothing, if that is known without reading it.
func (c *Consumer) skip(ctx context.Context, at block.Position) *block.Block {
	wanted := c.messages.Filter
	if wanted.DIDs() == 0 || at.Part > 0 || at.Through >= c.skipUntil {
		c.skipping = skipping{}
		return nil
	}
	if c.skipping.filter != wanted {
		c.skipping = skipping{c.hub.Cache.Skipper(wanted.MayWantKey), wanted}
	}
	return c.skipping.Skip(ctx, at.Through)
}
