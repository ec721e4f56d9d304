package admit

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
)

// ConfirmTimeout outlasts an election.
const ConfirmTimeout = 1500 * time.Millisecond

// Confirmer gets confirmed bounds for any number of callers with one call to
// the leader at a time. It is safe for concurrent use.
type Confirmer struct {
	Control *control.Client
	calling sync.Mutex // taken before mu

	mu   sync.Mutex
	next func() (*control.Bounds, error) // a call that has not begun yet
}

// Confirm returns bounds that a quorum confirmed after it was called. The
// callers that share a call also share the first one's ctx.
func (c *Confirmer) Confirm(ctx context.Context) (*control.Bounds, error) {
	c.mu.Lock()
	if c.next == nil {
		c.next = sync.OnceValues(func() (*control.Bounds, error) { return c.call(ctx) })
	}
	call := c.next
	c.mu.Unlock()
	return call()
}

func (c *Confirmer) call(ctx context.Context) (*control.Bounds, error) {
	c.calling.Lock()
	defer c.calling.Unlock()
	c.mu.Lock()
	c.next = nil
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, ConfirmTimeout)
	defer cancel()
	return control.Call(ctx, c.Control, control.ConfirmBounds, &control.None{})
}
