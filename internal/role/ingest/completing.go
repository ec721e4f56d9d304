package ingest

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// A host is asked for the records of so many commits at a time.
	completions = 4
	// completionPatience is how long a commit, and its account's later ones, wait for the records that it lacks.
	completionPatience = 10 * time.Second
)

// completing is a host's requests for the records that its commits lack. Most hosts never have one.
type completing struct {
	mu    sync.Mutex
	turns *semaphore.Weighted
	ctx   context.Context
	stop  context.CancelFunc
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

// complete asks a host for the records that a commit lacks. The host is charged for all that they
// may come to before the first is fetched, and until the loop has charged it for what came.
func (l *loop) complete(running context.Context, it *triage.Item) {
	h := it.Source.Reader().(*host)
	reading, turns := h.completing.join()
	ctx, cancel := context.WithTimeout(running, completionPatience)
	defer cancel()
	defer context.AfterFunc(reading, cancel)()
	blocks, charged := it.Event.Blocks, int64(0)
	if turns.Acquire(ctx, 1) == nil {
		defer turns.Release(1)
		if h.holder.Take(ctx, event.MaxCommitBlocks) == nil {
			blocks, charged = l.config.Watcher.CompleteBlocks(ctx, it.Source.ID, it.Event), event.MaxCommitBlocks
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
