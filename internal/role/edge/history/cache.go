// Package history serves the part of the log that has left the ring, from a
// cache that all readers share and that reads ahead of them.
package history

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
)

const (
	pieceBytes = 1 << 20
	// One read of the order log plans at most this many records, and pieces.
	planRecords, planPieces = 2048, 128
	// The cache grows with its readers, up to its limit.
	minBytes, bytesPerReader = 40 << 20, 3 * pieceBytes
	maxReadAhead             = 16 << 20
	buildingBytes            = 32 << 20
	keepUnused               = 20 * time.Second

	retryPause = 50 * time.Millisecond
	// patience is how long a read is retried before its reader is told to go elsewhere.
	patience = 15 * time.Second
)

// Cache is safe for concurrent use.
type Cache struct {
	assembler *assemble.Assembler
	limit     int64
	building  *semaphore.Weighted
	ctx       context.Context // for work that readers share, so that it outlives each
	stop      context.CancelFunc
	work      sync.WaitGroup

	mu                  sync.Mutex
	index               index
	planning            map[model.Seq]*planning
	capacity, readAhead int64
}

// planning is a read of the order log. It has its outcome once done is closed.
type planning struct {
	done chan struct{}
	err  error
}

// New returns a cache that holds at most limit bytes.
func New(assembler *assemble.Assembler, limit int64) *Cache {
	c := &Cache{assembler: assembler, limit: limit, building: semaphore.NewWeighted(buildingBytes), planning: map[model.Seq]*planning{}}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.Fit(0)
	return c
}

// Close ends all reading ahead. Call it once no Read is under way.
func (c *Cache) Close() {
	c.stop()
	c.work.Wait()
}

// Fit sizes the cache for a number of readers, drops what has long been
// unused, and returns the bytes held. Call it regularly.
func (c *Cache) Fit(readers int) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := int64(max(readers, 1))
	c.capacity = min(c.limit, max(minBytes, n*bytesPerReader))
	c.readAhead = min(maxReadAhead, c.capacity/(2*n))
	c.index.shrink(c.capacity, time.Now().Add(-keepUnused))
	return c.index.size
}

// Read returns a block that continues from after and includes the cover, and reads
// ahead as far as until. It returns assemble.ErrTrimmed if the next event has expired.
func (c *Cache) Read(ctx context.Context, after, until model.Seq, cover model.Cover) (*block.Block, error) {
	for start := time.Now(); ; {
		b, err := c.try(ctx, after, until, cover)
		switch {
		case b != nil:
			return b, nil
		case err == nil:
			continue
		case errors.Is(err, assemble.ErrTrimmed) || time.Since(start) > patience:
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(retryPause):
		}
	}
}

// try waits for the block or, if none is planned yet, for a plan.
func (c *Cache) try(ctx context.Context, after, until model.Seq, cover model.Cover) (*block.Block, error) {
	build, planning := c.approach(after, until, cover)
	if build == nil {
		select {
		case <-planning.done:
			return nil, planning.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	select {
	case <-build.done:
		return build.block, build.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// approach starts whatever a reader at after needs now or soon.
func (c *Cache) approach(after, until model.Seq, cover model.Cover) (*build, *planning) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, first := time.Now(), c.index.find(after)
	if first == nil {
		return nil, c.plan(after)
	}
	passed := c.index.find(first.plan.After - 1)
	if passed != nil && passed.queue == &c.index.wanted {
		c.index.use(passed, &c.index.spent, now)
	}
	starting := passed == nil && first.build == nil
	c.want(first, cover, now)
	if starting { // reading ahead would delay the first event
		return first.build, nil
	}
	for p, room := first, c.readAhead; room >= pieceBytes/2 && p.plan.Last < until; room -= max(p.plan.Bytes, pieceBytes/2) {
		next := c.index.find(p.plan.Last)
		if next == nil {
			c.plan(p.plan.Last)
			break
		}
		p = next
		c.want(p, cover, now)
	}
	return first.build, nil
}

func (c *Cache) plan(after model.Seq) *planning {
	if p := c.planning[after]; p != nil {
		return p
	}
	p := &planning{done: make(chan struct{})}
	c.planning[after] = p
	c.work.Go(func() {
		defer close(p.done)
		ctx, cancel := context.WithTimeout(c.ctx, patience)
		defer cancel()
		// It waits only where the seq has jumped and no event has followed yet.
		reply, err := c.assembler.Order(ctx, control.OrderRequest{After: after, Limit: planRecords, Wait: time.Second})
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.planning, after)
		if p.err = err; err == nil {
			plans := assemble.Split(after, reply, pieceBytes)
			c.index.insert(plans[:min(len(plans), planPieces)], time.Now())
		}
	})
	return p
}

func (c *Cache) want(p *piece, cover model.Cover, now time.Time) {
	c.index.use(p, &c.index.wanted, now)
	if p.build != nil && p.build.cover.Includes(cover) {
		return
	}
	b := &build{cover: cover, done: make(chan struct{})}
	p.build = b
	c.work.Go(func() {
		defer close(b.done)
		b.block, b.err = c.build(p.plan, cover)
		c.mu.Lock()
		defer c.mu.Unlock()
		if b.err != nil {
			c.index.drop(p) // a new plan shows whether the extent has moved or expired
			return
		}
		c.index.grow(p, b.block.Size())
		c.index.shrink(c.capacity, time.Time{})
	})
}

func (c *Cache) build(plan assemble.Plan, cover model.Cover) (*block.Block, error) {
	weight := min(plan.Bytes, buildingBytes)
	if err := c.building.Acquire(c.ctx, weight); err != nil {
		return nil, err
	}
	defer c.building.Release(weight)
	return c.assembler.Build(c.ctx, plan, cover, rpc.Bulk)
}

// Seek is the assembler's.
func (c *Cache) Seek(ctx context.Context, bounds control.Bounds, micros int64) (after model.Seq, expired bool, err error) {
	return c.assembler.Seek(ctx, bounds, micros)
}
