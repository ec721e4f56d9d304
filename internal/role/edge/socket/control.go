package socket

import (
	"context"
	"errors"
	"io"

	"github.com/gobwas/ws"
	"golang.org/x/time/rate"
)

const (
	// What a peer sends means nothing, so it is read slowly and in small frames.
	maxInputFrame = 1 << 20
	inputRate     = 256 << 10
	frameCost     = 1 << 10
)

// ErrPeerClosed means that the peer sent a close frame.
var ErrPeerClosed = errors.New("the peer closed the connection")

// Send writes one frame between two messages.
func (s *Socket) Send(frame ws.Frame) error {
	data, err := ws.CompileFrame(frame)
	if err != nil {
		return err
	}
	s.Lock()
	defer s.Unlock()
	err = s.Write(data)
	s.closing = s.closing || frame.Header.OpCode == ws.OpClose
	return err
}

// SendClose writes a close frame, after which nothing more is written.
func (s *Socket) SendClose(code ws.StatusCode, reason string) error {
	return s.Send(ws.NewCloseFrame(ws.NewCloseFrameBody(code, reason)))
}

// Listen answers pings and discards messages, until the peer closes, breaks
// the protocol or is cut off.
func (s *Socket) Listen(ctx context.Context) error {
	limiter := rate.NewLimiter(inputRate, maxInputFrame+frameCost)
	for {
		header, err := ws.ReadHeader(s.input)
		if err != nil {
			return err
		}
		state := ws.StateServerSide
		if header.OpCode == ws.OpContinuation {
			state = state.Set(ws.StateFragmented)
		}
		if err := ws.CheckHeader(header, state); err != nil {
			return errors.Join(err, s.SendClose(ws.StatusProtocolError, err.Error()))
		}
		if header.Length > maxInputFrame {
			err := errors.New("the stream is one-way, and takes no frame over 1 MiB")
			return errors.Join(err, s.SendClose(ws.StatusMessageTooBig, err.Error()))
		}
		if err := limiter.WaitN(ctx, frameCost+int(header.Length)); err != nil {
			return err
		}
		if err := s.answer(header); err != nil {
			return err
		}
	}
}

func (s *Socket) answer(header ws.Header) error {
	if !header.OpCode.IsControl() {
		_, err := s.input.Discard(int(header.Length))
		return err
	}
	body := make([]byte, header.Length)
	if _, err := io.ReadFull(s.input, body); err != nil {
		return err
	}
	ws.Cipher(body, header.Mask, 0)
	// A reply that cannot be sent is no reason to stop reading: closing with
	// input unread would reset the connection, and lose what the peer has yet to read.
	switch header.OpCode {
	case ws.OpPing:
		_ = s.Send(ws.NewPongFrame(body))
	case ws.OpClose:
		_ = s.Send(ws.NewCloseFrame(body))
		return ErrPeerClosed
	}
	return nil
}
