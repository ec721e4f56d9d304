package ingest

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// A host is asked for the records of so many commits at a time.
	completions = 8
	// completionPatience is how long the others wait for a host that gives none.
	completionPatience = 10 * time.Second
)

// completing is a host's requests for the records that its commits lack. Most hosts never have one.
type completing struct {
	mu    sync.Mutex
	turns *semaphore.Weighted
	ctx   context.Context
	stop  context.CancelFunc
	given time.Time // when the host last gave a record
}

func (c *completing) join() (context.Context, *semaphore.Weighted) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx == nil {
		c.turns = semaphore.NewWeighted(completions)
		c.ctx, c.stop = context.WithCancel(context.Background())
	}
	return c.ctx, c.turns
}

// abandon ends the requests so far.
func (c *completing) abandon() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx != nil {
		c.stop()
		c.ctx = nil
	}
}

// awaitTurn gives up once the host has given no record for completionPatience. The line itself is not held against it.
func (c *completing) awaitTurn(ctx context.Context, turns *semaphore.Weighted) bool {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() {
		for left := completionPatience; left > 0 && wait.Sleep(ctx, left); {
			c.mu.Lock()
			left = completionPatience - time.Since(c.given)
			c.mu.Unlock()
		}
		giveUp()
	}()
	return turns.Acquire(ctx, 1) == nil
}

func (c *completing) noteGiven() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.given = time.Now()
}

// complete asks a host for the records that a commit lacks. The host is charged for all that they
// may come to before the first is fetched, and until the loop has charged it for what came.
func (l *loop) complete(running context.Context, it *triage.Item) {
	h := it.Source.Reader().(*host)
	reading, turns := h.completing.join()
	ctx, cancel := context.WithCancel(running)
	defer cancel()
	defer context.AfterFunc(reading, cancel)()
	blocks, charged := it.Event.Blocks, int64(0)
	if h.completing.awaitTurn(ctx, turns) {
		defer turns.Release(1)
		if most := int64(min(len(it.Event.Ops)*verify.MaxRecordSize, event.MaxCommitBlocks)); h.holder.Take(ctx, most) == nil {
			blocks, charged = l.config.Watcher.CompleteBlocks(ctx, it.Source.ID, it.Event), most
		}
		if len(blocks) > len(it.Event.Blocks) {
			h.completing.noteGiven()
		}
	}
	evicted := reading.Err() != nil // the commit is read again, and must not go on without its records
	wait.Send(running, l.actions, func(time.Time) {
		if !evicted {
			l.core.Completed(it, blocks)
		}
		h.holder.Add(-charged)
	})
}
