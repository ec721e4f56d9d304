package outbound

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/idle"
)

// Stream is a host's events. One goroutine may call Next, and any may call the
// other methods.
type Stream struct {
	socket *Socket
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
	return &Stream{socket: socket}, nil
}

// Next is Receive with memory from alloc, as Socket.Read is.
func (s *Stream) Next(alloc func(n int) []byte) ([]byte, error) { return s.Receive(growWith(alloc)) }

// Receive returns the next frame, as Socket.Receive does.
func (s *Stream) Receive(grow Grow) ([]byte, error) {
	for {
		kind, message, err := s.socket.Receive(grow)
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
	s.socket.hasty = idle.Supported && s.socket.wire.raw != nil
	defer func() { s.socket.hasty = false }()
	return s.Receive(grow)
}

// Notify calls wake once, after ErrIdle, when Poll has more to say. It must not block.
func (s *Stream) Notify(wake func()) { s.socket.wire.notify(wake) }

// Ping asks the host for a sign of life, which moves LastHeard once Next reads it.
func (s *Stream) Ping() error { return s.socket.Ping(nil) }

// Ponged reports whether a pong has been read.
func (s *Stream) Ponged() bool { return s.ponged.Load() }

// LastHeard is when any byte was last read. It stands still while nobody calls Next.
func (s *Stream) LastHeard() time.Time { return s.socket.LastHeard() }

// Close cuts the connection without waiting, and ends a Next in progress.
func (s *Stream) Close() error { return s.socket.Close() }
