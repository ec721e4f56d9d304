// Package history serves the part of the log that has left the ring, from a
// cache that all readers share and that reads ahead of them.
package history

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	pieceBytes = 1 << 20
	// One read of the order log plans at most this many records, and pieces.
	planRecords, planPieces = 2048, 128
	// A reader that has yet to earn a window gets this many.
	minPlanPieces = 4
	// maxReadAhead is what a reader takes while a bucket answers twice, for an index and for a block.
	maxReadAhead = 96 << 20
	// The cache grows with its readers, up to its limit.
	minBytes, bytesPerReader = 40 << 20, 8 * pieceBytes
	keepUnused               = 20 * time.Second

	retryPause = 50 * time.Millisecond
	// patience is how long a read is retried before its reader is told to go elsewhere.
	patience = 15 * time.Second
)

var errOldLeader = errors.New("the order log was read before the newest redaction")

// Cache is safe for concurrent use.
type Cache struct {
	assembler  *assemble.Assembler
	limit      int64
	building   *semaphore.Weighted
	ctx        context.Context // for work that readers share, so that it outlives each
	stop       context.CancelFunc
	work       sync.WaitGroup
	redactions atomic.Uint64 // changed only under mu

	mu                  sync.Mutex
	index               index
	planning            map[model.Seq]*job
	readers             map[<-chan struct{}]*reader
	redactedThrough     model.Seq
	capacity, readAhead int64
}

// New returns a cache that holds at most limit bytes.
func New(assembler *assemble.Assembler, limit int64) *Cache {
	c := &Cache{assembler: assembler, limit: limit, planning: map[model.Seq]*job{}, readers: map[<-chan struct{}]*reader{}}
	c.building = semaphore.NewWeighted(c.buildingBytes())
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.Fit(0)
	return c
}

// buildingBytes bounds the blocks that are being built.
func (c *Cache) buildingBytes() int64 { return min(max(c.limit/3, pieceBytes), maxReadAhead) }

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
	n, ahead := int64(max(readers, 1)), int64(0)
	for _, r := range c.readers {
		ahead += r.window
	}
	c.capacity = min(c.limit, max(minBytes, n*bytesPerReader, 3*ahead))
	c.readAhead = min(maxReadAhead, c.capacity/(2*n))
	c.index.shrink(c.capacity, time.Now().Add(-keepUnused))
	return c.index.size
}

// NoteRedactions drops all that was read before the newest of them.
func (c *Cache) NoteRedactions(r model.Redactions) {
	if r.Made <= c.redactions.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.Made > c.redactions.Load() {
		c.redactions.Store(r.Made)
		c.redactedThrough = r.Through
		c.index.shrink(0, time.Time{})
	}
}

// Current reports whether a block shows every redaction that this edge has heard of. No other may be served.
func (c *Cache) Current(b *block.Block) bool { return b.Redactions >= c.redactions.Load() }

// Seek is the assembler's, and is tried for as long as a read is.
func (c *Cache) Seek(ctx context.Context, bounds control.Bounds, micros int64) (after model.Seq, expired bool, err error) {
	for start := time.Now(); ; {
		after, expired, err = c.assembler.Seek(ctx, bounds, micros)
		if err == nil || time.Since(start) > patience || !wait.Sleep(ctx, retryPause) {
			return after, expired, err
		}
	}
}

// Read returns a block that continues from after and includes the selection, and reads
// ahead as far as until. It returns assemble.ErrTrimmed if the next event has expired.
//
// A reader is known by its ctx, so give the same one each time. When that ends, so does
// the work that no other reader wants.
func (c *Cache) Read(ctx context.Context, after, until model.Seq, selection model.Selection) (*block.Block, error) {
	for start := time.Now(); ctx.Err() == nil; {
		j := c.approach(ctx, after, until, selection)
		if _, err := wait.Receive(ctx, j.done); err != nil {
			return nil, err
		}
		switch {
		case j.block != nil && c.Current(j.block):
			return j.block, nil
		case j.err == nil:
		case errors.Is(j.err, assemble.ErrTrimmed) || errors.As(j.err, new(assemble.LostError)) || time.Since(start) > patience:
			return nil, j.err
		default:
			wait.Sleep(ctx, retryPause)
		}
	}
	return nil, ctx.Err()
}

// Peek visits the blocks from after on that are already built, until visit returns false. It never waits.
func (c *Cache) Peek(after model.Seq, selection model.Selection, visit func(*block.Block) bool) {
	for b := c.built(after, selection); b != nil && visit(b); {
		b = c.built(b.Last, selection)
	}
}

func (c *Cache) built(after model.Seq, selection model.Selection) *block.Block {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.index.find(after); p != nil && p.build != nil && p.selection.Includes(selection) {
		return p.build.block
	}
	return nil
}

// approach starts whatever a reader at after needs now or soon, and returns the job that it must wait for.
func (c *Cache) approach(ctx context.Context, after, until model.Seq, selection model.Selection) *job {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, now, first := c.reader(ctx), time.Now(), c.index.find(after)
	if first == nil {
		return c.plan(r, after)
	}
	if passed := c.index.find(first.plan.After - 1); passed != nil && passed.queue == &c.index.wanted {
		c.index.use(passed, &c.index.spent, now)
	}
	c.want(r, first, selection, now)
	r.reach(first.plan.After, first.plan.Last, first.weight(selection), first.build.block == nil, c.readAhead)
	// The ring is of no use below a redaction.
	until = max(until, c.redactedThrough)
	for p, room := first, r.window; room > 0 && p.plan.Last < until; room -= p.weight(selection) {
		next := c.index.find(p.plan.Last)
		if next == nil {
			c.plan(r, p.plan.Last)
			break
		}
		p = next
		c.want(r, p, selection, now)
	}
	return first.build
}

func (c *Cache) plan(r *reader, after model.Seq) *job {
	if j := c.planning[after]; j != nil && r.join(j) {
		return j
	}
	pieces := int(min(minPlanPieces+2*r.window/pieceBytes, planPieces))
	c.planning[after] = c.start(r, func(ctx context.Context, j *job) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		// It waits only where the seq has jumped and no event has followed yet.
		plans, bounds, err := c.assembler.Plans(ctx, control.OrderRequest{After: after, Limit: planRecords, Wait: time.Second}, pieceBytes)
		c.NoteRedactions(bounds.Redactions)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.planning[after] == j {
			delete(c.planning, after)
		}
		if err == nil && bounds.Redactions.Made < c.redactions.Load() {
			err = errOldLeader
		}
		if err == nil {
			c.index.insert(plans[:min(len(plans), pieces)], time.Now())
		}
		j.end(nil, err)
	})
	return c.planning[after]
}

func (c *Cache) want(r *reader, p *piece, selection model.Selection, now time.Time) {
	c.index.use(p, &c.index.wanted, now)
	if p.build != nil && p.selection.Includes(selection) && r.join(p.build) {
		return
	}
	if p.plan.Segment == nil {
		selection.Detail = model.WithProofs // as it is built anyway
	}
	if p.build != nil { // readers that differ must not take the piece from each other over and over
		selection.Detail = min(selection.Detail, p.selection.Detail)
	}
	p.selection = selection
	p.build = c.start(r, func(ctx context.Context, j *job) {
		b, err := c.build(ctx, p, selection)
		c.mu.Lock()
		defer c.mu.Unlock()
		j.end(b, err)
		switch {
		case p.build != j:
		case err == nil:
			c.index.grow(p, b.Size())
			c.index.shrink(c.capacity, time.Time{})
		case ctx.Err() != nil:
			p.build = nil
		default:
			c.index.dropFrom(p) // a new plan shows whether the bytes have moved or expired
		}
	})
}

func (c *Cache) build(ctx context.Context, p *piece, selection model.Selection) (*block.Block, error) {
	weight := min(p.weight(selection), c.buildingBytes())
	if err := c.building.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer c.building.Release(weight)
	return c.assembler.Build(ctx, p.plan, selection, rpc.Bulk)
}
