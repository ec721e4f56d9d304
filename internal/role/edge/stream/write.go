package stream

import (
	"context"
	"errors"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/socket"
)

// write sends the batch, or as many whole messages of it as the socket has room for. It reports whether that was all,
// and waits only to end the message in which the socket stopped.
func (c *Consumer) write(ctx context.Context) (whole bool, err error) {
	c.timing.Writing(time.Now(), c.batch.Seen)
	if !c.claimSocket() {
		c.timing.Wrote(time.Now(), time.Time{}, 0)
		return false, nil
	}
	n, err := c.socket.Offer(c.batch.Buffers(), c.batch.Seen.IsZero())
	if err != nil {
		c.socket.Unlock()
		return false, err
	}
	seen := c.batch.Seen
	c.timing.Took(c.batch.Wanted, c.batch.Passed)
	progress, tail := c.batch.Cut(n)
	whole, seq := len(tail.Data) == 0, tail.Start.Through+1
	c.batch.Reset(progress.Place)
	if err = c.finish(ctx, tail); err != nil {
		c.socket.Abort() // nothing can follow half a message
	}
	waits := c.socket.TakeWaits()
	c.socket.Unlock()
	if err != nil {
		return false, fmt.Errorf("within the message of seq %d: %s", seq, err.Error())
	}
	c.timing.Wrote(time.Now(), seen, c.pause())
	if seen.IsZero() {
		c.hub.Metrics.HistoryBytes.Add(float64(progress.Bytes))
	}
	return whole, c.advance(progress, waits)
}

// claimSocket takes the socket's lock, if the batch can go out at once. Otherwise it drops the batch, to be filled again:
// a newer filter has been read while it was filled, or a control frame is waiting for the peer.
func (c *Consumer) claimSocket() bool {
	if c.options.Load() == c.messages.Filter && c.socket.TryLock() {
		return true
	}
	c.batch.Reset(c.place)
	c.socket.AwaitFree()
	return false
}

// advance records a write, and judges the consumer's speed.
func (c *Consumer) advance(progress block.Progress, waits socket.Waits) error {
	c.moveTo(progress.Place)
	c.micros = max(c.micros, progress.Micros)
	if progress.Events > 0 {
		c.told, c.toldAt = c.mark(), time.Now()
		c.events.Add(int64(progress.Events))
		c.bytes.Add(int64(progress.Bytes))
		c.hub.Sent.Add(int64(progress.Bytes))
		c.hub.Metrics.Events.Add(float64(progress.Events))
		c.hub.Metrics.Bytes.Add(float64(progress.Bytes))
	}
	var slip time.Duration
	if progress.Time > 0 {
		passed := progress.Time - time.Duration(c.logTime.Swap(int64(progress.Time)))
		slip = c.timing.Slipped(waits.Total, passed)
	}
	switch patience := c.hub.Patience; {
	case waits.Longest > patience.Stall:
		return tooSlow("the connection had no room for more for %s; read faster", waits.Longest.Round(time.Second))
	case slip > patience.Slip:
		return tooSlow("the connection has fallen a further %s behind; read faster, or split the feed with ?shard=i/n", patience.Slip)
	}
	return nil
}

// finish waits for the socket to take the rest of a message. A small tail is
// copied. A large one keeps its block while few do; otherwise it is read again,
// a part at a time.
func (c *Consumer) finish(ctx context.Context, tail block.Tail) error {
	for {
		rest := tail.Data[c.socket.Stage(tail.Data):]
		left, pins := len(rest), tail.Pins
		if left > 0 && c.hub.pinned.TryAcquire(pins) {
			defer c.hub.pinned.Release(pins)
			return errors.Join(c.socket.Flush(), c.socket.Write(rest))
		}
		tail.Data = nil
		if err := c.socket.Flush(); err != nil || left == 0 {
			return err
		}
		var err error
		if tail, err = c.messages.Reread(c.reader.Get, tail, left); err != nil {
			return unreadable(ctx, err)
		}
	}
}
