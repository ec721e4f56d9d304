package stream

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
	"driftwood.example/driftwood/internal/role/edge/admit"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/feed"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/socket"
)

// pingInterval keeps proxies from closing a quiet stream.
const pingInterval = 25 * time.Second

// Consumer is a connection and a position. It holds blocks only while it offers
// them to the kernel, and never while it waits.
type Consumer struct {
	hub *Hub
	admit.Subscription
	id        uint64
	address   netip.Addr
	userAgent string
	since     time.Time
	socket    *socket.Socket
	// end stops the stream. It is set before the hub lists the consumer.
	end context.CancelCauseFunc

	checkedView uint64 // for bans; only the census uses it

	// options is the newest filter, and updated signals a new one.
	options atomic.Pointer[filter.Filter]
	updated chan struct{}

	// Only the consumer's own goroutine uses these.
	reader    *feed.Reader
	messages  render.Stream
	batch     block.Batch
	pings     <-chan time.Time
	deflating pace.DeflateSwitch
	part      int   // with position, a block.Position
	micros    int64 // of the last message sent or passed over
	told      int64 // the mark that the consumer knows of
	toldAt    time.Time
	informed  bool // that its start is not the log's first event

	shown         atomic.Pointer[shown]
	position      atomic.Int64 // the last seq sent or passed over
	logTime       atomic.Int64 // of that event; 0 until there is one
	events, bytes atomic.Int64
	timing        pace.Timing
}

// stream sends events until it has a reason to stop.
func (c *Consumer) stream(ctx context.Context, bounds control.Bounds) error {
	c.messages = render.Stream{Form: c.Form, Shard: c.Shard, Filter: new(filter.Filter)}
	defer func() { _ = c.adopt(new(filter.Filter)) }() // there is always room for less
	c.chooseCompression(false)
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
	c.reader = c.hub.Feed.Join(ctx, bounds.Head, c.Selection())
	defer c.reader.Close()
	c.hub.add(c)
	defer c.hub.remove(c)
	for ctx.Err() == nil {
		err := c.step(ctx)
		if errors.Is(err, assemble.ErrTrimmed) {
			err = c.overtaken(ctx)
		} else if lost, ok := errors.AsType[model.LostError](err); ok {
			err = c.passLost(lost)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// pingInterval also sets how often a sleeping consumer wakes to report its progress.
func (c *Consumer) pingInterval() time.Duration {
	if c.reportsProgress() {
		return c.hub.Quiet
	}
	return pingInterval
}

// step makes one write, or waits for something to write.
func (c *Consumer) step(ctx context.Context) error {
	if err := errors.Join(c.adopt(c.options.Load()), c.reportProgress()); err != nil {
		return err
	}
	after := c.position.Load()
	if after < c.hub.Trimmed.Load() {
		return assemble.ErrTrimmed
	}
	at, head := block.Position{Through: after, Part: c.part}, c.reader.Head()
	c.batch.Reset(at)
	if err := c.messages.Fill(&c.batch, c.reader.Get); err != nil {
		return unreadable(ctx, err)
	}
	if c.batch.Position() == at {
		return c.rest(ctx, after)
	}
	start := time.Now()
	more := c.batch.Full || c.batch.Position().Through < head
	whole, err := c.write(ctx)
	c.chooseCompression(more)
	if err == nil && whole && !more {
		c.timing.AtHead()
		time.Sleep(c.pause() - time.Since(start))
	}
	return err
}

// pause is the least time between writes at the head.
func (c *Consumer) pause() time.Duration {
	if c.options.Load().DIDs() > 0 {
		return pace.RecordsPause(pace.Pause(int(c.hub.count.Load()))) // it seldom writes, but looking costs too
	}
	if c.Form.Records {
		return pace.RecordsPause(c.hub.pause())
	}
	return c.hub.pause()
}

func unreadable(ctx context.Context, err error) error {
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return err
}

// rest waits at the head.
func (c *Consumer) rest(ctx context.Context, after model.Seq) error {
	c.timing.AtHead()
	if later := c.reader.Later(after); later != nil && c.sleep(ctx, later) {
		return c.ping()
	}
	return nil
}

// sleep waits for a channel, or anything else that needs the consumer. It reports whether a ping is due.
func (c *Consumer) sleep(ctx context.Context, until <-chan struct{}) (ping bool) {
	select {
	case <-until:
	case <-ctx.Done():
	case <-c.updated:
	case <-c.pings:
		return true
	}
	return false
}

func (c *Consumer) ping() error { return c.socket.Send(ws.NewPingFrame(nil)) }
