package directory

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory/budget"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/wait"
)

// lookupTurns has lookups wait for the budget, in turn among their askers. It is safe for concurrent use.
type lookupTurns struct {
	line, spareLine *semaphore.Weighted

	mu     sync.Mutex
	budget *budget.Lookups
	warned time.Time
	askers map[any]*asker
}

// asker has one lookup in the line at a time, and the others behind it.
type asker struct {
	line    *semaphore.Weighted
	waiting int
}

type askerKey struct{}

// AskedBy marks lookups that wait behind each other for the budget, and take turns with those of other askers.
func AskedBy(ctx context.Context, host model.HostID) context.Context {
	return context.WithValue(ctx, askerKey{}, host)
}

// count adds to an asker's waiting lookups.
func (t *lookupTurns) count(key any, lookups int) *asker {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.askers[key]
	if a == nil {
		a = &asker{line: semaphore.NewWeighted(1)}
		t.askers[key] = a
	}
	if a.waiting += lookups; a.waiting == 0 {
		delete(t.askers, key)
	}
	return a
}

func newLookupTurns(most float64) *lookupTurns {
	return &lookupTurns{line: semaphore.NewWeighted(1), spareLine: semaphore.NewWeighted(1), budget: budget.NewLookups(most), askers: map[any]*asker{}}
}

func (t *lookupTurns) await(ctx context.Context, line *semaphore.Weighted, try func(time.Time) time.Duration) error {
	if err := line.Acquire(ctx, 1); err != nil {
		return err
	}
	defer line.Release(1)
	for {
		t.mu.Lock()
		left := try(time.Now())
		t.mu.Unlock()
		if left == 0 || !wait.Sleep(ctx, left) {
			return ctx.Err()
		}
	}
}

// awaitLookup returns when a lookup is within the budget. That wait is no part of the lookup's time.
func (c *Client) awaitLookup(ctx context.Context) error {
	key := ctx.Value(askerKey{})
	own := c.turns.count(key, 1).line
	defer c.turns.count(key, -1)
	if err := own.Acquire(ctx, 1); err != nil {
		return err
	}
	defer own.Release(1)
	return c.turns.await(ctx, c.turns.line, c.turns.budget.Take)
}

// AwaitSpareLookup returns when the budget has room for a lookup that no event waits for.
func (c *Client) AwaitSpareLookup(ctx context.Context) error {
	return c.turns.await(ctx, c.turns.spareLine, c.turns.budget.AllowSpare)
}

// ChargeLookup counts a lookup that has waited for no turn, such as another node's.
func (c *Client) ChargeLookup() {
	c.turns.mu.Lock()
	defer c.turns.mu.Unlock()
	c.turns.budget.Charge(time.Now())
}

// get asks a directory about an account. Only the last one's 429 lowers the rate, since any other has a stand-in.
func (c *Client) get(ctx context.Context, directory, path string, limit int64) ([]byte, error) {
	body, err := c.trusted.Get(ctx, directory+path, limit)
	refused := outbound.Refusal(err).Status == http.StatusTooManyRequests && directory == c.resolvers[len(c.resolvers)-1].url
	t, now := c.turns, time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.budget.Answered(refused, now) && now.Sub(t.warned) >= time.Minute {
		t.warned = now
		c.log.Warn("the directory has refused a lookup for its rate, so the relay asks less often for a while: see --plc-lookup-rate", "url", secretURL(directory))
	}
	return body, err
}

// Rates returns the most requests a second at present: for the first server's /export, and for lookups. Either may be infinite.
func (c *Client) Rates() (export, lookups float64) {
	c.turns.mu.Lock()
	defer c.turns.mu.Unlock()
	return c.exporters[0].most(), c.turns.budget.Rate(time.Now())
}
