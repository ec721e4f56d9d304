package stream

import (
	"context"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/system/wait"
)

// A hold stops a stream while its consumer may have sent a filter that does not apply yet.
// Nothing acknowledges a filter, so an event that passed under the old one would be skipped in silence.
type hold struct {
	over  chan struct{}
	limit *time.Timer
}

// setHeld is called only by the listener, or after it has ended.
func (c *Consumer) setHeld(held bool) {
	switch present := c.hold.Load(); {
	case held && present == nil:
		patience := c.hub.Patience.Stall
		c.hold.Store(&hold{make(chan struct{}), time.AfterFunc(patience, func() {
			c.end(&streamError{updateTooSlow, fmt.Sprintf("the stream has waited %s for your messages; send fewer or smaller ones", patience)})
		})})
		c.seat.Rouse()
	case !held && present != nil:
		present.limit.Stop()
		c.hold.Store(nil)
		close(present.over)
	}
}

// awaitFilter counts a hold as a wait for the peer, since it says nothing of the edge's load.
func (c *Consumer) awaitFilter(ctx context.Context) (err error) {
	if h := c.hold.Load(); h != nil {
		began := time.Now()
		c.timing.Writing(began, began)
		_, err = wait.Receive(ctx, h.over)
		c.timing.Wrote(time.Now(), time.Time{}, 0)
		c.timing.Slipped(time.Since(began), 0)
	}
	c.adoptFilter()
	return err
}

// filterStands reads the hold first, since a new filter is stored before that ends.
func (c *Consumer) filterStands() bool {
	return c.hold.Load() == nil && c.options.Load() == c.messages.Filter
}
