package outbound

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"sync/atomic"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Stream is a host's events. One goroutine may call Receive or Poll, and any may call the
// other methods.
type Stream struct {
	*Socket
	ponged atomic.Bool
}

// Subscribe opens a host's stream at a cursor, or at its newest event if that is
// model.Live. Ctx bounds only the opening.
func (c *Client) Subscribe(ctx context.Context, host string, cursor int64) (*Stream, error) {
	query := url.Values{}
	if cursor != model.Live {
		query.Set("cursor", strconv.FormatInt(cursor, 10))
	}
	socket, err := c.OpenSocket(ctx, c.xrpcURL(host, "sync.subscribeRepos", query))
	if err != nil {
		return nil, err
	}
	if err := socket.wire.leaveRuntime(); err != nil {
		socket.Close()
		return nil, err
	}
	return &Stream{Socket: socket}, nil
}

// Receive returns the next frame, as Socket.Receive does.
func (s *Stream) Receive(grow Grow) ([]byte, error) {
	for {
		kind, message, err := s.Socket.Receive(grow)
		switch {
		case err != nil:
			return nil, err
		case kind == ws.OpBinary:
			return message, nil
		case kind == ws.OpText:
			return nil, fmt.Errorf("%w: it is text, but events are binary", ErrUnreadable)
		case kind == ws.OpPong:
			s.ponged.Store(true)
		}
	}
}

// Poll is Receive, but gives ErrIdle where that would wait for a message to begin.
func (s *Stream) Poll(grow Grow) ([]byte, error) {
	s.hasty = s.wire.raw != nil
	defer func() { s.hasty = false }()
	return s.Receive(grow)
}

// Notify calls wake once, after ErrIdle, when Poll has more to say. It may block.
func (s *Stream) Notify(wake func()) { s.wire.notify(wake) }

// Ponged reports whether a pong has been read.
func (s *Stream) Ponged() bool { return s.ponged.Load() }
