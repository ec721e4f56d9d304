package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/socket"
	"driftwood.example/driftwood/internal/system/work"
)

// write sends the batch, or as many whole messages of it as the socket has room for. It reports whether that was all,
// and waits only to end the message in which the socket stopped.
func (c *Consumer) write(ctx context.Context) (whole bool, err error) {
	turn := c.enter(c.class())
	if c.claimSocket() {
		w := c.offer()
		turn.Leave()
		return c.conclude(ctx, w)
	}
	turn.Leave()
	c.timing.Writing(time.Now(), c.batch.Seen)
	c.batch.Reset(c.bookmark) // to be filled again
	c.socket.AwaitFree()
	c.timing.Wrote(time.Now(), time.Time{}, 0)
	return false, nil
}

// writeInTurn is write for one who has the socket and a turn at the cores. It returns what remains to be done outside that, if anything.
func (c *Consumer) writeInTurn() (finish func(context.Context) error) {
	w := c.offer()
	if !c.hasGone(&w) {
		left := w
		return func(ctx context.Context) error {
			_, err := c.conclude(ctx, left)
			return err
		}
	}
	if _, err := c.conclude(context.Background(), w); err != nil {
		return func(context.Context) error { return err }
	}
	return nil
}

// hurry fills its turns with writes, until it would have to wait. With a turn for each,
// a wide consumer would get a tenth of the others' time, and lose ground.
func (c *Consumer) hurry(ctx context.Context, class work.Class) error {
	var finish func(context.Context) error
	turn := c.enter(class)
	for full := true; full && finish == nil && ctx.Err() == nil; {
		if turn.IsOver() {
			turn.Leave()
			turn = c.enter(class)
		}
		err := c.messages.Fill(&c.batch, func(want render.Want) (*block.Block, error) {
			want.Wait, want.InTurn, want.Live = false, true, c.live
			return c.reader.Get(want)
		})
		if err != nil || c.batch.Bytes() == 0 || c.class() != class || c.bookmark.Through < c.hub.Trimmed.Load() || !c.claimSocket() {
			c.batch.Reset(c.bookmark) // the next step meets the cause
			break
		}
		full = c.batch.Full
		finish = c.writeInTurn()
	}
	turn.Leave()
	if finish != nil {
		return finish(ctx)
	}
	return nil
}

// begun is a write that the socket has been offered.
type begun struct {
	taken int // bytes
	err   error
	pins  int64
	pause time.Duration // that came before it
	// Once it is counted, ping is what has yet to be sent of one that follows it.
	counted bool
	ping    []byte
}

func (c *Consumer) count(w *begun) {
	if w.counted {
		return
	}
	w.counted = true
	if number, due := c.timing.Sent(w.taken, time.Now()); due {
		w.ping = ws.MustCompileFrame(ws.NewPingFrame([]byte{number}))
	}
}

// offer needs the socket and a turn at the cores, and does not wait for the peer. Conclude must follow.
func (c *Consumer) offer() begun {
	c.timing.Writing(time.Now(), c.batch.Seen)
	buffers, w := c.batch.Buffers(), begun{pins: c.batch.Pins, pause: c.pause()}
	if w.pins > 0 && !c.hub.pinned.TryAcquire(w.pins) { // a frame that is begun must be ended, so its bytes are secured first
		buffers, w.pins = c.batch.SmallBuffers(), 0
	}
	w.taken, w.err = c.socket.Offer(buffers)
	return w
}

// hasGone reports whether conclude will not wait.
func (c *Consumer) hasGone(w *begun) bool {
	if w.err != nil || w.taken != c.batch.Bytes() || !c.socket.TryFlush() {
		return false
	}
	c.count(w)
	if len(w.ping) > 0 {
		w.ping = c.socket.OfferMore(w.ping)
	}
	return len(w.ping) == 0 && c.socket.TryFlush()
}

// conclude ends a write, and gives the socket back.
func (c *Consumer) conclude(ctx context.Context, w begun) (whole bool, err error) {
	n, pins := w.taken, w.pins
	unpin := func() {
		if pins > 0 {
			c.hub.pinned.Release(pins)
		}
		pins = 0
	}
	defer unpin()
	if w.err != nil {
		c.socket.Unlock()
		return false, w.err
	}
	seen := c.batch.Seen
	progress, tail := c.batch.Cut(n)
	whole = len(tail.Data) == 0
	c.batch.Reset(progress.Bookmark)
	if len(tail.Data) <= block.LargeMessage {
		unpin()
	}
	if pins == 0 && len(tail.Data) > block.LargeMessage {
		err = c.sendFragments(ctx, tail)
	} else {
		err = c.finish(tail.Data)
	}
	c.count(&w)
	if len(w.ping) > 0 && err == nil {
		err = c.socket.Write(w.ping)
	}
	waits := c.socket.TakeWaits()
	c.socket.Unlock()
	if err != nil {
		return false, err
	}
	c.timing.Wrote(time.Now(), seen, w.pause)
	if seen.IsZero() {
		c.hub.Metrics.HistoryBytes.Add(float64(progress.Bytes))
	} else {
		c.live = true
	}
	err = c.advance(progress, waits)
	c.considerRelief(waits.Total)
	return whole, err
}

// claimSocket takes the socket, if the batch can go out at once. It cannot if a newer filter
// has begun to arrive while it was filled, its plan's rate is spent, or a control frame is waiting for the peer.
func (c *Consumer) claimSocket() bool {
	return c.filterStands() && c.rateAllows() && c.socket.TryClaim()
}

// advance records a write, and judges the consumer's speed.
func (c *Consumer) advance(progress block.Progress, waits socket.Waits) error {
	if progress.Events > 0 && c.Form.Records {
		c.quietFrom.Store(progress.Resume)
	}
	c.moveTo(progress.Bookmark)
	c.micros = max(c.micros, progress.Micros)
	if progress.Events > 0 {
		now := time.Now()
		c.told, c.toldAt, c.heft = c.mark(), now, pace.Heft(c.heft, progress.Bytes, now.Sub(c.toldAt))
		c.events.Add(int64(progress.Events))
		c.hub.Sent.Add(int64(progress.Bytes))
		c.hub.Metrics.Events.Add(float64(progress.Events))
		c.hub.Metrics.Bytes.Add(float64(progress.Bytes))
		if err := c.charge(progress); err != nil {
			return err
		}
	}
	var slip time.Duration
	if progress.Time > 0 {
		passed := progress.Time - time.Duration(c.logTime.Swap(int64(progress.Time)))
		slip = c.timing.Slipped(waits.Total, passed)
	}
	c.live = c.live && slip < pace.LateAfter
	switch patience := c.hub.Patience; {
	case waits.Longest > patience.Stall:
		return tooSlow("the connection had no room for more for %s; read faster", waits.Longest.Round(time.Second))
	case slip > patience.Slip:
		return tooSlow("the connection has fallen a further %s behind; read faster, or split the feed with ?shard=i/n", patience.Slip)
	}
	return nil
}

// finish waits for the socket to take the rest of a frame. A small one is copied, so that its block can go.
func (c *Consumer) finish(rest []byte) error {
	rest = rest[c.socket.Stage(rest):]
	if len(rest) == 0 {
		return c.socket.Flush()
	}
	return errors.Join(c.socket.Flush(), c.socket.Write(rest))
}

// sendFragments sends a whole message while keeping no block, and reads it again for each frame.
// If it is gone meanwhile, a close frame can still say so.
func (c *Consumer) sendFragments(ctx context.Context, message block.Tail) error {
	header, _ := ws.ReadHeader(bytes.NewReader(message.Data)) // it is the edge's own
	sum, seq := crc32.ChecksumIEEE(message.Data), message.Start.Through+1
	for left := int(header.Length); ; {
		left -= c.socket.StageFragment(header, message.Data[message.Length-left:])
		message.Data = nil
		if err := c.socket.Flush(); err != nil || left == 0 {
			return err
		}
		again, err := c.messages.Reread(c.reader.Get, message)
		if err == nil && again.BlockID != message.BlockID && crc32.ChecksumIEEE(again.Data) != sum {
			err = block.ErrChanged
		}
		if errors.Is(err, assemble.ErrTrimmed) {
			return tooSlow("seq %d expired while it was being read", seq)
		} else if err != nil { // not wrapped, since the stream cannot go on past it
			return unreadable(ctx, fmt.Errorf("within the message of seq %d: %s", seq, err.Error()))
		}
		message = again
	}
}
