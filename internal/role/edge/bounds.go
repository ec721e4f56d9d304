package edge

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/edge/cache"
)

// confirmTimeout outlasts an election.
const confirmTimeout = 1500 * time.Millisecond

// confirmer gets confirmed bounds for any number of callers with one call to
// the leader at a time. It is safe for concurrent use.
type confirmer struct {
	control *control.Client
	cache   *cache.Cache // is told of redactions before any caller reads
	calling sync.Mutex   // taken before mu

	mu   sync.Mutex
	next func() (*control.Bounds, error) // a call that has not begun yet
}

// confirm returns bounds that a quorum confirmed after it was called. The
// callers that share a call also share the first one's ctx.
func (c *confirmer) confirm(ctx context.Context) (*control.Bounds, error) {
	c.mu.Lock()
	if c.next == nil {
		c.next = sync.OnceValues(func() (*control.Bounds, error) { return c.call(ctx) })
	}
	call := c.next
	c.mu.Unlock()
	return call()
}

func (c *confirmer) call(ctx context.Context) (*control.Bounds, error) {
	c.calling.Lock()
	defer c.calling.Unlock()
	c.mu.Lock()
	c.next = nil
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	bounds, err := control.Call(ctx, c.control, control.ConfirmBounds, &control.None{})
	if err == nil {
		c.cache.NoteRedactions(bounds.Redactions)
	}
	return bounds, err
}
