package ingest

import (
	"context"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/atproto/event"
)

const (
	// usualFrame is more than nearly all real frames take.
	usualFrame = 32 << 10
	// A host may send so many bytes a second beyond that, and this many at once.
	largeRate  = 1 << 20
	largeBurst = event.MaxFrameSize
)

// paceLarge spaces out a host's large frames while consumers are many or behind, as the backlog is.
// Each byte goes to every consumer, so one host's flood of valid records would put them all behind.
func (r *reader) paceLarge(ctx context.Context, size int) error {
	excess := min(size-usualFrame, largeBurst)
	if excess <= 0 || !r.session.backlog.limited.Load() {
		return nil
	}
	if r.large == nil {
		r.large = rate.NewLimiter(largeRate, largeBurst)
	}
	if r.large.Tokens() < float64(excess) {
		r.status.holdBack()
	}
	return r.large.WaitN(ctx, excess)
}
