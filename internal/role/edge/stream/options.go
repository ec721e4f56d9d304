package stream

import (
	"context"
	"errors"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/socket"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
)

// input says how the consumer's own messages are read.
func (c *Consumer) input() socket.Input {
	input := socket.Input{
		Pong: c.timing.Pong, Deflate: c.Form.Compression.Deflates(),
		Inbox: c.hub.inbox, Client: access.AddressGroup(c.pass.Address),
	}
	if !c.Form.Records {
		return input
	}
	refused := false // then the hold stays, or a write that is under way could pass the old filter
	input.Behind = func(behind bool) { c.setHeld(behind || refused) }
	input.Text = func(message []byte, failure error) {
		if err := c.receive(message, failure); err != nil {
			refused = true
			c.end(err)
		}
	}
	return input
}

// receive takes a message from a consumer of records. It runs beside the stream.
func (c *Consumer) receive(message []byte, failure error) error {
	defer work.Enter(work.Admit).Leave()
	var options *jetstream.Options
	if c.Form.V2 {
		failure = errors.New("this stream takes no messages: reconnect with other parameters")
	}
	if failure == nil {
		options, failure = jetstream.ParseUpdate(message)
	}
	var next *filter.Filter
	if options != nil {
		next, failure = filter.New(*options)
	}
	switch {
	case errors.Is(failure, jetstream.ErrNotJSON):
		return &streamError{invalidMessage, failure.Error()}
	case errors.Is(failure, socket.ErrTooLarge):
		return &streamError{messageTooLarge, failure.Error()}
	case errors.Is(failure, socket.ErrTooSlow):
		return &streamError{updateTooSlow, failure.Error()}
	case failure != nil:
		return &streamError{"InvalidOptions", failure.Error()}
	case next == nil:
		return nil
	}
	if failure = c.setFilter(next); failure == nil {
		wait.Signal(c.updated)
	}
	return failure
}

func (c *Consumer) awaitHello(ctx context.Context) (err error) {
	if c.RequireHello {
		_, err = wait.Receive(ctx, c.updated)
	}
	return err
}

// setFilter makes a filter the newest, if the node has room for it. Calls must not overlap.
func (c *Consumer) setFilter(next *filter.Filter) error {
	if more := next.Size() - c.options.Load().Size(); more <= 0 {
		c.hub.filters.Release(-more)
	} else if !c.hub.filters.TryAcquire(more) {
		return &streamError{"TooManyDids", "this node holds as many wanted DIDs as its memory allows; try another, or ask for fewer"}
	}
	c.options.Store(next)
	return nil
}

// adoptFilter makes the newest filter the stream's.
func (c *Consumer) adoptFilter() {
	if next := c.options.Load(); next != c.messages.Filter {
		c.quietFrom.Store(0)
		c.messages.Filter = next
		c.show()
	}
}
