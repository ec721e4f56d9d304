package edge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/socket"
)

// write sends the batch, or as many whole messages of it as the socket has room for.
func (c *consumer) write(ctx context.Context) (sent, error) {
	c.timing.writing(time.Now(), c.batch.Seen)
	c.socket.Lock()
	n, err := c.socket.Offer(c.batch.Buffers())
	return c.complete(ctx, n, err)
}

const promptWrite = 20 * time.Millisecond

type sent struct {
	block.Progress
	whole  bool // the socket took the batch at once
	prompt bool // the write hardly waited for the peer
}

// complete takes the outcome of an offer, ends the message in which it stopped,
// and unlocks the socket. It waits only if some of the batch was left.
func (c *consumer) complete(ctx context.Context, n int, failure error) (sent, error) {
	if failure != nil {
		c.socket.Unlock()
		return sent{}, failure
	}
	seen := c.batch.Seen
	progress, tail := c.batch.Cut(n)
	whole, seq := len(tail.Data) == 0, tail.Start.Through+1
	c.batch.Reset(progress.Position)
	err := c.finish(ctx, tail)
	if err != nil {
		c.socket.Abort() // nothing can follow half a message
	}
	waits := c.socket.TakeWaits()
	c.socket.Unlock()
	if err != nil {
		return sent{}, fmt.Errorf("within the message of seq %d: %s", seq, err.Error())
	}
	c.timing.wrote(time.Now(), seen, c.pause())
	return sent{progress, whole, waits.Total < promptWrite}, c.advance(progress, waits)
}

// advance records a write, and judges the consumer's speed.
func (c *consumer) advance(progress block.Progress, waits socket.Waits) error {
	passed := c.moveTo(progress)
	if progress.Events > 0 {
		c.told, c.toldAt = c.mark(), time.Now()
		c.events.Add(int64(progress.Events))
		c.bytes.Add(int64(progress.Bytes))
		c.edge.metrics.events.Add(float64(progress.Events))
		c.edge.metrics.bytes.Add(float64(progress.Bytes))
	}
	var slip time.Duration
	if progress.Time > 0 {
		slip = c.timing.slipped(waits.Total, passed)
	}
	switch patience := c.edge.tuning.patience; {
	case waits.Longest > patience.Stall:
		return tooSlow("nothing was read for %s", waits.Longest.Round(time.Second))
	case slip > patience.Slip:
		return tooSlow("the connection has fallen a further %s behind; read faster, or split the feed with ?shard=i/n", patience.Slip)
	}
	return nil
}

// moveTo returns how much log time the consumer has passed.
func (c *consumer) moveTo(progress block.Progress) time.Duration {
	c.position.Store(progress.Through)
	c.part, c.micros = progress.Part, max(c.micros, progress.Micros)
	if progress.Time == 0 {
		return 0
	}
	return progress.Time - time.Duration(c.logTime.Swap(int64(progress.Time)))
}

// finish waits for the socket to take the rest of a message. A small tail is
// copied. A large one keeps its block while few do; otherwise it is read again,
// a part at a time.
func (c *consumer) finish(ctx context.Context, tail block.Tail) error {
	for {
		rest := tail.Data[c.socket.Stage(tail.Data):]
		left, pins := len(rest), tail.Pins
		if left > 0 && c.edge.pinned.TryAcquire(pins) {
			defer c.edge.pinned.Release(pins)
			return errors.Join(c.socket.Flush(), c.socket.Write(rest))
		}
		tail.Data = nil
		if err := c.socket.Flush(); err != nil || left == 0 {
			return err
		}
		var err error
		if tail, err = c.reread(ctx, tail, left); err != nil {
			return err
		}
	}
}

// reread returns the last bytes of a message.
func (c *consumer) reread(ctx context.Context, lost block.Tail, size int) (block.Tail, error) {
	for {
		var source *block.Block
		found, err := c.read(ctx, lost.Start.Through, func(b *block.Block) bool {
			source = b
			return false
		})
		switch {
		case err != nil:
			return block.Tail{}, err
		case found.Later == nil:
			return c.messages.Reread(source, lost, size)
		}
		select { // it came from history, which can be ahead of the ring
		case <-found.Later:
		case <-ctx.Done():
			return block.Tail{}, ctx.Err()
		}
	}
}
