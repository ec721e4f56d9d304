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
func (h *host) paceLarge(ctx context.Context, size int) error {
	excess := min(size-usualFrame, largeBurst)
	if excess <= 0 || !h.session.backlog.limited.Load() {
		return nil
	}
	if h.large == nil {
		h.large = rate.NewLimiter(largeRate, largeBurst)
	}
	if h.large.Tokens() < float64(excess) {
		h.status.holdBack()
	}
	return h.large.WaitN(ctx, excess)
}
