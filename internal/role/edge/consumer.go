package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/feed"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/socket"
)

const (
	// pingInterval keeps proxies from closing a quiet stream.
	pingInterval = 25 * time.Second
	// One write looks at no more blocks than these allow, and rendering runs no further ahead.
	maxScanBytes, maxScanBlocks = 6 << 20, 128
)

// consumer is a connection and a position. It holds blocks only while it offers
// them to the kernel, and never while it waits.
type consumer struct {
	edge *Edge
	subscription
	id        uint64
	address   netip.Addr
	userAgent string
	since     time.Time
	socket    *socket.Socket
	// end stops the stream. It is set before started.
	end context.CancelCauseFunc

	checkedView uint64 // for bans; only the watcher uses it

	// options is the newest filter, and updated signals a new one.
	options atomic.Pointer[filter.Filter]
	updated chan struct{}

	// Only the consumer's own goroutine uses these, or the rounds while that sleeps.
	reader    *feed.Reader
	skipping  skipping
	skipUntil model.Seq // the end of the segments when it connected
	messages  render.Stream
	blocks    []*block.Block
	batch     block.Batch
	pings     <-chan time.Time
	deflating pace.DeflateSwitch
	part      int   // with position, a block.Position
	micros    int64 // of the last message sent or passed over
	told      int64 // the mark that the consumer knows of
	toldAt    time.Time
	prepared  model.Seq // the end of the block beyond which rendering was last started
	informed  bool      // that its start is not the log's first event

	started       atomic.Bool
	shown         atomic.Pointer[shown]
	position      atomic.Int64 // the last seq sent or passed over
	logTime       atomic.Int64 // of that event; 0 until there is one
	events, bytes atomic.Int64
	timing        timing
}

// stream sends events until it has a reason to stop.
func (c *consumer) stream(ctx context.Context, bounds control.Bounds) error {
	c.messages = render.Stream{Cache: c.edge.renderings, Form: c.form, Shard: c.shard, Filter: new(filter.Filter), Untimed: bounds.Untimed}
	defer func() { _ = c.adopt(new(filter.Filter)) }() // there is always room for less
	c.chooseCompression(false, false)
	c.show()
	pings := time.NewTicker(c.pingInterval())
	defer pings.Stop()
	c.pings, c.batch.Limit = pings.C, c.socket.Appetite()
	if err := c.start(ctx, bounds); err != nil {
		return err
	}
	c.told, c.toldAt = max(c.told, c.mark()), time.Now()
	if err := cmp.Or(c.awaitHello(ctx), c.adopt(c.options.Load())); err != nil {
		return err
	}
	c.skipUntil = bounds.Rewritten
	c.reader = c.edge.feed.Join(bounds.Head, c.selection())
	defer c.reader.Close()
	c.started.Store(true)
	defer c.started.Store(false)
	for ctx.Err() == nil {
		err := c.step(ctx)
		if errors.Is(err, assemble.ErrTrimmed) {
			err = c.overtaken(ctx)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// pingInterval also sets how often a sleeping consumer wakes to report its progress.
func (c *consumer) pingInterval() time.Duration {
	if c.reportsProgress() {
		return c.edge.tuning.quiet
	}
	return pingInterval
}

// step makes one write, or waits for something to write.
func (c *consumer) step(ctx context.Context) error {
	if err := errors.Join(c.adopt(c.options.Load()), c.reportProgress()); err != nil {
		return err
	}
	after := c.position.Load()
	if after < c.edge.trimmed.Load() {
		return assemble.ErrTrimmed
	}
	found, err := c.fill(ctx, block.Position{Through: after, Part: c.part})
	if err != nil {
		return err
	}
	if found.Later != nil {
		return c.rest(ctx, found.Later)
	}
	start := time.Now()
	sent, err := c.write(ctx)
	// Nobody shares a replay's compression, which costs more than the bytes that it saves on a link with room.
	c.chooseCompression(found.more || found.InHistory, found.InHistory && c.edge.strained.Load() && sent.prompt)
	switch {
	case err != nil:
		return err
	case found.InHistory:
		return c.edge.payForHistory(ctx, found.costPerSeq*int(sent.Through-after))
	case !sent.whole || found.more:
	case c.sharedRounds() != nil:
		return c.rest(ctx, nil)
	default:
		c.timing.atHead()
		time.Sleep(c.pause() - time.Since(start))
	}
	return nil
}

// pause is the least time between writes at the head.
func (c *consumer) pause() time.Duration {
	if c.form.Records {
		return pace.RecordsPause(c.edge.pause())
	}
	return c.edge.pause()
}

// filling is what fill found.
type filling struct {
	feed.Found
	more       bool // the batch may not reach the head
	costPerSeq int
}

// fill makes the next batch, and has the blocks after it rendered meanwhile.
func (c *consumer) fill(ctx context.Context, at block.Position) (found filling, err error) {
	defer func() {
		clear(c.blocks)
		c.blocks = c.blocks[:0]
	}()
	size := 0
	collect := func(b *block.Block) bool { // it runs under the ring's lock, so it must not render
		c.blocks, size = append(c.blocks, b), size+len(b.Data)
		found.more = size >= maxScanBytes || len(c.blocks) >= maxScanBlocks
		return !found.more
	}
	c.batch.Reset(at)
	if passed := c.skip(ctx, at); passed != nil {
		c.batch.Pass(passed)
		return filling{Found: feed.Found{InHistory: true}, more: true, costPerSeq: skipCost}, nil
	}
	found.Found, err = c.read(ctx, at.Through, collect)
	if err != nil || len(c.blocks) == 0 {
		return found, err
	}
	first, usable := c.blocks[0], len(c.blocks)
	if first.Last != c.prepared && c.messages.Current() != (render.Form{}) {
		c.prepared = first.Last
		if found.InHistory {
			c.edge.history.Peek(c.blocks[usable-1].Last, c.selection(), collect)
		}
		c.prepare(c.blocks[1:])
	}
	if err := c.messages.Fill(&c.batch, c.blocks[:usable]); err != nil {
		return found, fmt.Errorf("%w: %w", errUnreadable, err)
	}
	found.more, found.costPerSeq = found.more || c.batch.Full, costPerSeq(first)
	return found, nil
}

// prepare has other cores render the blocks that are large enough to be worth it.
func (c *consumer) prepare(blocks []*block.Block) {
	const worthwhile = 32 << 10
	room := c.edge.renderings.Ahead(int(c.edge.offHead.Load()))
	for _, b := range blocks {
		room -= len(b.Data)
		if room < 0 || (len(b.Data) >= worthwhile && !c.messages.Prepare(b)) {
			return
		}
	}
}

// costPerSeq is what passing a seq of the block takes from the budget for history.
func costPerSeq(b *block.Block) int {
	cost := len(b.Data) / int(max(1, b.Last-b.After))
	if b.Detail == model.WithoutProofs { // rendering makes up for most of the bytes that are saved
		cost *= 3
	}
	return cost
}

func (c *consumer) read(ctx context.Context, after model.Seq, visit func(*block.Block) bool) (feed.Found, error) {
	found, err := c.reader.Read(ctx, after, visit)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return found, err
}

// sharedRounds returns the rounds that the consumer gains by joining at the head, if any.
func (c *consumer) sharedRounds() *rounds {
	switch {
	case c.shard.Of > 1 || c.part > 0:
	case c.messages.Filter.DIDs() > 0:
		return c.edge.wakeups
	case c.messages.Form == render.Form{} && c.socket.Direct() && c.edge.pause() > 0:
		return c.edge.broadcast
	}
	return nil
}

// rest waits at the head. Later is closed when there is more to read; nil if that is unknown.
func (c *consumer) rest(ctx context.Context, later <-chan struct{}) error {
	c.timing.atHead()
	switch shared := c.sharedRounds(); {
	case shared == c.edge.broadcast:
		c.socket.Widen(true)
		defer c.socket.Widen(false)
		return shared.lend(ctx, c)
	case shared != nil:
		return shared.lend(ctx, c)
	case later != nil && c.sleep(ctx, later):
		return c.ping()
	}
	return nil
}

// sleep waits for a channel, or anything else that needs the consumer. It reports whether a ping is due.
func (c *consumer) sleep(ctx context.Context, until <-chan struct{}) (ping bool) {
	select {
	case <-until:
	case <-ctx.Done():
	case <-c.updated:
	case <-c.pings:
		return true
	}
	return false
}

func (c *consumer) ping() error { return c.socket.Send(ws.NewPingFrame(nil)) }
