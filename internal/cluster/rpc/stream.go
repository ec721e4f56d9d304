package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"

	"driftwood.example/driftwood/internal/cluster/rpc/mux"
	"driftwood.example/driftwood/internal/system/wait"
)

// Stream is a call in which the caller sends any number of Q and the handler
// any number of A, each in order.
type Stream[Q, A any] struct {
	Name string
	Lane Lane
}

// Pipe is one end of a stream. One goroutine may send while another receives.
type Pipe[Out, In any] struct {
	// Send blocks while the other end is far behind. If it fails, Recv tells why.
	Send func(*Out) error
	// Recv gives the caller io.EOF once the handler has returned nil.
	Recv func() (*In, error)
}

// localBacklog is how many messages wait in a stream within one node.
const localBacklog = 4

// Handle serves the stream, which ends when serve returns.
func (s Stream[Q, A]) Handle(n *Network, serve func(context.Context, *Pipe[A, Q]) error) {
	n.handlers.Store(s.Name, handler{local: serve, remote: func(stream messages) error {
		return serve(stream.Context(), remotePipe[A, Q](stream))
	}})
}

// Open starts a stream. The caller ends it, and must release it, by cancelling ctx.
func (s Stream[Q, A]) Open(ctx context.Context, n *Network, addr string) (*Pipe[Q, A], error) {
	if addr != n.self {
		var stream messages
		to, purpose := routeOf(ctx, addr, s.Lane)
		if err := n.over(ctx, to, func(c *carrier) (err error) {
			stream, err = c.open(ctx, s.Name, purpose)
			return err
		}); err != nil {
			return nil, err
		}
		return remotePipe[Q, A](stream), nil
	}
	h, err := n.handler(s.Name)
	if err != nil {
		return nil, err
	}
	requests, replies := make(chan *Q, localBacklog), make(chan *A, localBacklog)
	ctx, end := context.WithCancelCause(ctx)
	go func() {
		err := h.local.(func(context.Context, *Pipe[A, Q]) error)(ctx, localPipe(ctx, replies, requests))
		if err != nil {
			end(fromWire(mux.Failure(describe(err)))) // just as another node would see it
		}
		end(io.EOF)
	}()
	return localPipe(ctx, requests, replies), nil
}

func remotePipe[Out, In any](stream messages) *Pipe[Out, In] {
	return &Pipe[Out, In]{
		Send: func(message *Out) error { return fromWire(stream.SendMsg(message)) },
		Recv: func() (*In, error) {
			message := new(In)
			if err := stream.RecvMsg(message); err != nil {
				return nil, fromWire(err)
			}
			return message, nil
		},
	}
}

func localPipe[Out, In any](ctx context.Context, out chan<- *Out, in <-chan *In) *Pipe[Out, In] {
	ended := func() error {
		err := context.Cause(ctx)
		if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("%w: %w", ErrUnreachable, err)
		}
		return err
	}
	return &Pipe[Out, In]{
		Send: func(message *Out) error {
			if !wait.Send(ctx, out, message) {
				return ended()
			}
			return nil
		},
		Recv: func() (*In, error) {
			if message, err := wait.Receive(ctx, in); err == nil {
				return message, nil
			}
			select { // what was sent before the end still arrives
			case message := <-in:
				return message, nil
			default:
				return nil, ended()
			}
		},
	}
}
