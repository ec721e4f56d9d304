package edge

import (
	"context"
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/edge/block"
	"driftwood.example/driftwood/internal/edge/feed"
	"driftwood.example/driftwood/internal/edge/socket"
	"driftwood.example/driftwood/internal/model"
)

// write sends the batch, or as many whole messages of it as the socket has room for.
func (c *consumer) write(ctx context.Context) (progress block.Progress, waits socket.Waits, whole bool, err error) {
	c.socket.Lock()
	defer c.socket.Unlock()
	n, err := c.socket.Offer(c.batch.Buffers())
	if err != nil {
		return progress, waits, false, err
	}
	progress, tail := c.batch.Cut(n)
	whole = len(tail.Data) == 0
	c.batch.Reset(progress.Through)
	if err = c.finish(ctx, progress.Through, tail); err != nil {
		c.socket.Abort() // nothing can follow half a message
		err = fmt.Errorf("within the message of seq %d: %s", progress.Through, err.Error())
	}
	return progress, c.socket.TakeWaits(), whole, err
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
