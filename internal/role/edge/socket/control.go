package socket

import (
	"errors"
	"io"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/gobwas/ws"
)

// ErrPeerClosed means that the peer sent a close frame.
var ErrPeerClosed = errors.New("the peer closed the connection")

var errUnended = errors.New("only a control frame can follow part of a message")

// Send writes one frame between two messages.
func (s *Socket) Send(frame ws.Frame) error {
	data, err := ws.CompileFrame(frame)
	if err != nil {
		return err
	}
	s.Lock()
	defer s.Unlock()
	if s.unended && frame.Header.OpCode.IsData() {
		return errUnended
	}
	err = s.Write(data)
	s.closing = s.closing || frame.Header.OpCode == ws.OpClose
	return err
}

// KeepAlive pings the peer at each interval, whatever the writer is waiting for, until stop is called.
func (s *Socket) KeepAlive(interval time.Duration) (stop func()) {
	var stopped atomic.Bool
	var timer *time.Timer
	s.Lock()
	defer s.Unlock()
	timer = time.AfterFunc(interval, func() {
		s.Lock()
		defer s.Unlock()
		_ = s.Write(ws.CompiledPing) // a failure cuts the connection
		if !stopped.Load() {
			timer.Reset(interval)
		}
	})
	return func() {
		stopped.Store(true)
		timer.Stop()
	}
}

// SendClose writes a close frame, after which nothing more is written.
func (s *Socket) SendClose(code ws.StatusCode, reason string) error {
	return s.Send(ws.NewCloseFrame(ws.NewCloseFrameBody(code, reason)))
}

// answer reads a control frame.
func (s *Socket) answer(header ws.Header, pong func(number byte, now time.Time)) error {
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
	case ws.OpPong:
		if len(body) == 1 && pong != nil {
			pong(body[0], time.Now())
		}
	case ws.OpClose:
		_ = s.Send(ws.NewCloseFrame(closeReply(body)))
		return ErrPeerClosed
	}
	return nil
}

// closeReply echoes the body of a close frame, unless RFC 6455 forbids it.
func closeReply(body []byte) []byte {
	code, reason := ws.ParseCloseFrameData(body)
	// These are the codes that are registered for the wire, and the private ones.
	valid := (code >= 1000 && code <= 1003) || (code >= 1007 && code <= 1014) || (code >= 3000 && code <= 4999)
	switch {
	case len(body) > 0 && !valid:
		return ws.NewCloseFrameBody(ws.StatusProtocolError, "the close code is invalid")
	case !utf8.ValidString(reason):
		return ws.NewCloseFrameBody(ws.StatusInvalidFramePayloadData, errNotUTF8.Error())
	}
	return body
}
