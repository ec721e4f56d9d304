package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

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

	checkedView  uint64          // for bans; only the census uses it
	reportedSpan model.QuietSpan // only ReportQuiet uses it

	// options is the newest filter, which the hub's room for filters is charged with. Updated signals a new one.
	options atomic.Pointer[filter.Filter]
	updated chan struct{}
	// news wakes it to report a halt.
	news chan struct{}

	// Only the consumer's own goroutine uses these.
	reader      *feed.Reader
	messages    render.Stream
	batch       block.Batch
	quiet       <-chan time.Time // wakes it to report its progress
	deflating   pace.DeflateSwitch
	place       block.Place // from what was written, never from what was offered
	micros      int64       // of the last message sent or passed over
	startMicros int64       // stands in for that until there is one
	told        int64       // the mark that the consumer knows of
	toldHalt    string
	toldAt      time.Time
	informed    bool // that its start is not the log's first event

	shown         atomic.Pointer[shown]
	position      atomic.Int64 // place.Through: the last seq sent or passed over
	quietFrom     atomic.Int64 // the lowest time cursor that is owed nothing up to there; 0 if that is not known
	logTime       atomic.Int64 // of that event; 0 until there is one
	events, bytes atomic.Int64
	timing        pace.Timing
}

// stream sends events until it has a reason to stop.
func (c *Consumer) stream(ctx context.Context, bounds control.Bounds) error {
	c.messages = render.Stream{Form: c.Form, Shard: c.Shard, Filter: c.options.Load()}
	c.chooseCompression(false)
	c.show()
	quiet := time.NewTicker(c.hub.Quiet)
	defer quiet.Stop()
	c.quiet, c.batch.Limit = quiet.C, c.socket.Appetite()
	if err := c.start(ctx, bounds); err != nil {
		return err
	}
	c.told, c.toldAt = max(c.told, c.mark()), time.Now()
	c.hub.add(c)
	defer c.hub.remove(c)
	if err := c.awaitHello(ctx); err != nil {
		return err
	}
	c.reader = c.hub.Feed.Join(ctx, bounds.Head, c.Selection())
	defer c.reader.Close()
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

func (c *Consumer) moveTo(place block.Place) {
	c.place = place
	c.position.Store(place.Through)
}

// jumpTo puts the consumer after the last message of a seq, without looking at what lies between.
func (c *Consumer) jumpTo(seq model.Seq) {
	c.quietFrom.Store(0)
	c.moveTo(block.Place{Position: block.Position{Through: seq}})
}

// step makes one write, or waits for something to write.
func (c *Consumer) step(ctx context.Context) error {
	c.adoptFilter()
	if err := cmp.Or(c.reportHalt(false), c.reportProgress()); err != nil {
		return err
	}
	if c.place.Through < c.hub.Trimmed.Load() {
		return assemble.ErrTrimmed
	}
	head := c.reader.Head()
	c.batch.Reset(c.place)
	if err := c.messages.Fill(&c.batch, c.reader.Get); err != nil {
		return unreadable(ctx, err)
	}
	if c.batch.End() == c.place {
		err := c.reportHalt(true)
		if err == nil {
			c.rest(ctx)
		}
		return err
	}
	start := time.Now()
	more := c.batch.Full || c.batch.End().Through < head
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

// rest waits at the head, for an event or anything else that needs the consumer.
func (c *Consumer) rest(ctx context.Context) {
	c.timing.AtHead()
	if later := c.reader.Later(c.place.Through); later != nil {
		select {
		case <-later:
		case <-ctx.Done():
		case <-c.updated:
		case <-c.news:
		case <-c.quiet:
		}
	}
}
