package edge

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/feed"
	"driftwood.example/driftwood/internal/role/edge/socket"
)

// pingInterval keeps proxies from closing a quiet stream.
const pingInterval = 25 * time.Second

// consumer is a connection and a position. It holds blocks only while it offers
// them to the kernel, and never while it waits.
type consumer struct {
	edge *Edge
	subscription
	id        uint64
	address   netip.Addr
	userAgent string
	since     time.Time
	// end stops the stream. It is set before started.
	end context.CancelCauseFunc

	// Only the consumer's own goroutine uses these, or the broadcast while that sleeps.
	socket   *socket.Socket
	reader   *feed.Reader
	batch    block.Batch
	informed bool // that its start is not the log's first event

	started       atomic.Bool
	position      atomic.Int64 // the last seq sent or passed over
	logTime       atomic.Int64 // of that event; 0 until there is one
	events, bytes atomic.Int64
	timing        timing
}

// stream sends events until it has a reason to stop.
func (c *consumer) stream(ctx context.Context, bounds control.Bounds) error {
	if err := c.seek(bounds); err != nil {
		return err
	}
	c.reader = c.edge.feed.Join(bounds.Head, model.CoverOf(c.shard))
	defer c.reader.Close()
	c.batch = block.Batch{Shard: c.shard, Limit: c.socket.Appetite()}
	c.started.Store(true)
	defer c.started.Store(false)
	pings := time.NewTicker(pingInterval)
	defer pings.Stop()
	for ctx.Err() == nil {
		err := c.step(ctx, pings.C)
		if errors.Is(err, assemble.ErrTrimmed) {
			err = c.overtaken(ctx)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// seek finds the position that the cursor names.
func (c *consumer) seek(bounds control.Bounds) error {
	if jump, stranded := bounds.Stranding(c.cursor); stranded {
		return &streamError{"OutdatedCursor", fmt.Sprintf("cursor %d is from another relay, or from events that this one has lost: its seqs go from %d to %d", c.cursor, jump.After, jump.Next)}
	}
	switch {
	case c.cursor == fromHead:
		c.position.Store(bounds.Head)
	case c.cursor == fromOldest:
		c.position.Store(bounds.Trimmed)
		if bounds.Trimmed > 0 && !c.informed {
			c.informed = true
			return c.socket.Send(ws.NewBinaryFrame(event.InfoFrame("OutdatedCursor", "earlier events have expired; starting at the oldest one kept")))
		}
	case c.cursor > bounds.Head:
		return &streamError{"FutureCursor", fmt.Sprintf("cursor %d is above the newest seq, %d", c.cursor, bounds.Head)}
	case c.cursor < bounds.Trimmed:
		return &streamError{"OutdatedCursor", fmt.Sprintf("the events after cursor %d, up to seq %d, have expired", c.cursor, bounds.Trimmed)}
	default:
		c.position.Store(c.cursor)
	}
	return nil
}

// overtaken deals with trimming that has reached the consumer. If it has had
// no event yet, it is treated as if it had connected a moment later.
func (c *consumer) overtaken(ctx context.Context) error {
	if c.events.Load() > 0 || c.cursor == fromHead {
		return tooSlow("the events after seq %d expired before they were read", c.position.Load())
	}
	bounds, err := control.Call(ctx, c.edge.config.Control, control.ConfirmBounds, &control.None{})
	if err != nil {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return c.seek(*bounds)
}

// step makes one write, or waits for something to write.
func (c *consumer) step(ctx context.Context, pings <-chan time.Time) error {
	after := c.position.Load()
	if after < c.edge.trimmed.Load() {
		return assemble.ErrTrimmed
	}
	c.batch.Reset(after)
	found, err := c.read(ctx, after, c.batch.Add)
	if err != nil {
		return err
	}
	if found.Later != nil {
		c.timing.atHead()
		if c.broadcastable() {
			return c.edge.broadcast.lend(ctx, c, pings)
		}
		return c.await(ctx, found.Later, pings)
	}
	start, full := time.Now(), c.batch.Full
	sent, err := c.write(ctx)
	switch {
	case err != nil:
		return err
	case found.InHistory:
		return c.edge.payForHistory(ctx, sent.Scanned)
	case sent.whole && !full:
		c.timing.atHead()
		if c.broadcastable() {
			return c.edge.broadcast.lend(ctx, c, pings)
		}
		time.Sleep(c.edge.pause() - time.Since(start))
	}
	return nil
}

// broadcastable reports whether the consumer gains by being written to with others.
func (c *consumer) broadcastable() bool {
	return c.socket.Direct() && c.shard.Of <= 1 && c.edge.pause() > 0
}

func (c *consumer) ping() error { return c.socket.Send(ws.NewPingFrame(nil)) }

func (c *consumer) read(ctx context.Context, after model.Seq, visit func(*block.Block) bool) (feed.Found, error) {
	found, err := c.reader.Read(ctx, after, visit)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return found, err
}

func (c *consumer) await(ctx context.Context, more <-chan struct{}, pings <-chan time.Time) error {
	select {
	case <-more:
	case <-ctx.Done():
	case <-pings:
		return c.ping()
	}
	return ctx.Err()
}

// advance records a write, and judges the consumer's speed.
func (c *consumer) advance(progress block.Progress, waits socket.Waits) error {
	c.position.Store(progress.Through)
	c.events.Add(int64(progress.Events))
	c.bytes.Add(int64(progress.Bytes))
	c.edge.metrics.events.Add(float64(progress.Events))
	c.edge.metrics.bytes.Add(float64(progress.Bytes))
	var slip time.Duration
	if progress.Time > 0 {
		slip = c.timing.slipped(waits.Total, progress.Time-time.Duration(c.logTime.Swap(int64(progress.Time))))
	}
	switch patience := c.edge.tuning.patience; {
	case waits.Longest > patience.Stall:
		return tooSlow("nothing was read for %s", waits.Longest.Round(time.Second))
	case slip > patience.Slip:
		return tooSlow("the connection has fallen a further %s behind; read faster, or split the feed with ?shard=i/n", patience.Slip)
	}
	return nil
}
