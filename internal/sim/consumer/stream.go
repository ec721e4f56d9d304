package consumer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/sim/scenario"
)

const (
	readBuffer = 256 << 10
	// filteredBuffer lets ten thousand consumers with filters fit in one process.
	filteredBuffer = 32 << 10
	maxFrame       = 8 << 20
)

// socket reads a connection, pings it when it is quiet, and gives it up when the ping is not answered.
type socket struct {
	ctx  context.Context
	conn net.Conn
	// early holds what came with the handshake's answer.
	early *bufio.Reader
	// patience is the silence after which the peer counts as gone.
	patience time.Duration
	compress string
	filtered bool
	limiter  *rate.Limiter
	// readAt is the time of the last read, in Unix microseconds.
	readAt int64
}

func (s *socket) Read(p []byte) (int, error) {
	if s.limiter != nil {
		p = p[:min(len(p), s.limiter.Burst())]
	}
	n, err := s.readOrPing(p)
	s.readAt = time.Now().UnixMicro()
	if s.limiter != nil && err == nil {
		err = s.limiter.WaitN(s.ctx, n)
	}
	return n, err
}

func (s *socket) readOrPing(p []byte) (int, error) {
	if s.early != nil && s.early.Buffered() > 0 {
		return s.early.Read(p)
	}
	n, err := s.readWithin(p, s.patience/3)
	if n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	if err := s.send(ws.NewPingFrame(nil)); err != nil {
		return 0, err
	}
	return s.readWithin(p, s.patience*2/3)
}

func (s *socket) readWithin(p []byte, limit time.Duration) (int, error) {
	if err := s.conn.SetReadDeadline(time.Now().Add(limit)); err != nil {
		return 0, err
	}
	return s.conn.Read(p)
}

func (s *socket) send(f ws.Frame) error {
	if err := s.conn.SetWriteDeadline(time.Now().Add(s.patience)); err != nil {
		return err
	}
	return ws.WriteFrame(s.conn, ws.MaskFrame(f))
}

// stream yields a WebSocket's messages straight from its read buffer.
type stream struct {
	socket   *socket
	buffer   *bufio.Reader
	joined   []byte
	large    []byte // a frame that the buffer cannot hold
	inflater inflater
	// first is the header of the last message's first frame, and wire its length before decompression.
	first ws.Header
	wire  int
}

func newStream(s *socket) *stream {
	size := readBuffer
	if s.filtered {
		size = filteredBuffer
	}
	return &stream{socket: s, buffer: bufio.NewReaderSize(s, size)}
}

// next returns a message that is valid until the next call.
func (s *stream) next() ([]byte, error) {
	message, err := s.join()
	s.wire = len(message)
	switch {
	case err != nil:
		return nil, err
	case s.first.Rsv1() && s.socket.compress == scenario.Deflate:
		message, err = s.inflater.expand(message)
	case s.socket.compress == scenario.Zstd:
		message, err = expandZstd(message)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errGarbled, err)
	}
	return message, nil
}

var errGarbled = errors.New("a message cannot be decompressed")

// join returns the next message as it was sent.
func (s *stream) join() ([]byte, error) {
	s.joined = s.joined[:0]
	for {
		header, err := ws.ReadHeader(s.buffer)
		if err != nil {
			return nil, err
		}
		if header.Length > int64(maxFrame-len(s.joined)) {
			return nil, fmt.Errorf("a message is over %d bytes", maxFrame)
		}
		payload, err := s.payload(int(header.Length))
		if err != nil {
			return nil, err
		}
		if header.OpCode == ws.OpText || header.OpCode == ws.OpBinary {
			s.first = header
		}
		switch {
		case header.OpCode == ws.OpClose:
			code, reason := ws.ParseCloseFrameData(payload)
			return nil, fmt.Errorf("closed with code %d %q", code, reason)
		case header.OpCode == ws.OpPing:
			// A failed pong must not hide the frames that are still to be read.
			_ = s.socket.send(ws.NewPongFrame(payload))
		case header.OpCode.IsControl():
		case header.Fin && len(s.joined) == 0:
			return payload, nil
		default:
			s.joined = append(s.joined, payload...)
			if header.Fin {
				return s.joined, nil
			}
		}
	}
}

func (s *stream) payload(length int) ([]byte, error) {
	if length > s.buffer.Size() {
		s.large = slices.Grow(s.large[:0], length)[:length]
		_, err := io.ReadFull(s.buffer, s.large)
		return s.large, err
	}
	payload, err := s.buffer.Peek(length)
	if err != nil {
		return nil, err
	}
	_, err = s.buffer.Discard(length)
	return payload, err
}
