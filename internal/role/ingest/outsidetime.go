package ingest

import (
	"context"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/verify"
)

// checkTimeFor comes before an event can be refused as from the future.
func (in *Ingest) checkTimeFor(ctx context.Context, ev *event.Event) {
	in.config.Control.CheckTimeFor(ctx, ev.Rev.Time().Add(-verify.MaxRevAhead))
}
