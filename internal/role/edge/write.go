package edge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/feed"
)

// write sends the batch, or as many whole messages of it as the socket has room for.
func (c *consumer) write(ctx context.Context) (sent, error) {
	c.timing.writing(time.Now(), c.batch.Seen)
	c.socket.Lock()
	n, err := c.socket.Offer(c.batch.Buffers())
	return c.complete(ctx, n, err)
}

type sent struct {
	block.Progress
	whole bool // the socket took the batch at once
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
	whole := len(tail.Data) == 0
	c.batch.Reset(progress.Through)
	err := c.finish(ctx, progress.Through, tail)
	if err != nil {
		c.socket.Abort() // nothing can follow half a message
	}
	waits := c.socket.TakeWaits()
	c.socket.Unlock()
	if err != nil {
		return sent{}, fmt.Errorf("within the message of seq %d: %s", progress.Through, err.Error())
	}
	c.timing.wrote(time.Now(), seen, c.edge.pause())
	return sent{progress, whole}, c.advance(progress, waits)
}

// finish waits for the socket to take the rest of a message. A small tail is
// copied. A large one keeps its block while few do; otherwise it is read again,
// a part at a time.
func (c *consumer) finish(ctx context.Context, seq model.Seq, tail block.Tail) error {
	for {
		rest := tail.Data[c.socket.Stage(tail.Data):]
		left, pins := len(rest), tail.Pins
		if left > 0 && c.edge.pinned.TryAcquire(pins) {
			defer c.edge.pinned.Release(pins)
			return errors.Join(c.socket.Flush(), c.socket.Write(rest))
		}
		if err := c.socket.Flush(); err != nil || left == 0 {
			return err
		}
		var err error
		if tail, err = c.reread(ctx, seq, left); err != nil {
			return err
		}
	}
}

// reread returns the last bytes of a message.
func (c *consumer) reread(ctx context.Context, seq model.Seq, size int) (tail block.Tail, err error) {
	for tail.Data == nil && err == nil {
		var found feed.Found
		found, err = c.read(ctx, seq-1, func(b *block.Block) bool {
			message := b.Message(seq)
			tail = block.Tail{Data: message[len(message)-size:], Pins: b.Size()}
			return false
		})
		if found.Later != nil { // it came from history, which can be ahead of the ring
			err = c.await(ctx, found.Later, nil)
		}
	}
	return tail, err
}
