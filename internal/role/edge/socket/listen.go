package socket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/gobwas/ws"
	"github.com/klauspost/compress/flate"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	// MaxMessage bounds what a peer sends, before and after inflating it.
	MaxMessage = 1 << 20
	// A larger frame is not even skipped by a listener that takes messages.
	maxSkipped = 16 << 20
	inputRate  = 256 << 10
	frameCost  = 1 << 10
	// A message above smallMessage needs room in the inbox, and must then arrive within largeTimeout.
	smallMessage = 16 << 10
	largeTimeout = 15 * time.Second
	// inflateEnd is the flush mark that the protocol leaves out, and a final empty block.
	inflateEnd = "\x00\x00\xff\xff\x01\x00\x00\xff\xff"
)

// ErrTooLarge means that a peer's message is over MaxMessage.
var ErrTooLarge = errors.New("the message is over the limit of 1 MiB")

var errNotUTF8 = errors.New("the text is not UTF-8")

// Input says what to do with a peer's messages.
type Input struct {
	Deflate bool // permessage-deflate was agreed, without context from the peer
	// Text takes each text message, or why it could not be read. If nil, they are checked and discarded.
	Text func([]byte, error)
	// Inbox bounds how many large messages all peers together are sending.
	Inbox *semaphore.Weighted
}

// listener is the state of Listen.
type listener struct {
	*Socket
	Input
	limiter *rate.Limiter

	// These describe the message that is under way.
	fragmented, wanted, deflated, large bool
	message                             []byte
}

// Listen answers pings and reads messages, until the peer closes, breaks the protocol or is cut off.
func (s *Socket) Listen(ctx context.Context, input Input) error {
	l := &listener{Socket: s, Input: input, limiter: rate.NewLimiter(inputRate, 2*MaxMessage)}
	defer l.forget()
	for {
		header, err := l.nextHeader()
		if err == nil {
			err = l.limiter.WaitN(ctx, frameCost+int(min(header.Length, MaxMessage)))
		}
		switch {
		case err != nil:
		case header.OpCode.IsControl():
			err = s.answer(header)
		default:
			err = l.readData(ctx, header)
		}
		if err != nil {
			return err
		}
	}
}

func (l *listener) nextHeader() (ws.Header, error) {
	header, err := ws.ReadHeader(l.input)
	if err != nil {
		return header, err
	}
	state := ws.StateServerSide
	if l.fragmented {
		state = state.Set(ws.StateFragmented)
	}
	if l.Deflate && header.Rsv == ws.Rsv(true, false, false) && header.OpCode.IsData() && header.OpCode != ws.OpContinuation {
		state = state.Set(ws.StateExtended)
	}
	if err := ws.CheckHeader(header, state); err != nil {
		return header, errors.Join(err, l.SendClose(ws.StatusProtocolError, err.Error()))
	}
	if header.Length > maxSkipped || (header.Length > MaxMessage && l.Text == nil) {
		return header, errors.Join(ErrTooLarge, l.SendClose(ws.StatusMessageTooBig, ErrTooLarge.Error()))
	}
	return header, nil
}

func (l *listener) readData(ctx context.Context, header ws.Header) error {
	if header.OpCode != ws.OpContinuation {
		l.wanted, l.deflated = header.OpCode == ws.OpText, header.Rsv1()
	}
	l.fragmented = !header.Fin
	start, end := len(l.message), len(l.message)+int(header.Length)
	if l.wanted && end > MaxMessage {
		l.forget()
		l.tell(nil, ErrTooLarge)
	}
	if !l.wanted {
		_, err := l.input.Discard(int(header.Length))
		return err
	}
	if end > smallMessage && !l.large {
		if err := l.Inbox.Acquire(ctx, 1); err != nil {
			return err
		}
		l.large = true
		_ = l.conn.SetReadDeadline(time.Now().Add(largeTimeout)) // fails only once closed, and then so does the read
	}
	l.message = append(l.message, make([]byte, header.Length)...)
	if _, err := io.ReadFull(l.input, l.message[start:]); err != nil {
		return err
	}
	ws.Cipher(l.message[start:], header.Mask, 0)
	if !header.Fin {
		return nil
	}
	inflated, err := l.deliver()
	return cmp.Or(err, l.limiter.WaitN(ctx, inflated))
}

// deliver returns how many bytes it inflated, which count against the peer's rate too.
func (l *listener) deliver() (inflated int, err error) {
	defer l.forget()
	message := l.message
	if l.deflated {
		inflater := flate.NewReader(io.MultiReader(bytes.NewReader(message), strings.NewReader(inflateEnd)))
		message, err = io.ReadAll(io.LimitReader(inflater, MaxMessage+1))
		inflated = len(message)
	}
	switch {
	case len(message) > MaxMessage:
		l.tell(nil, ErrTooLarge)
	case err != nil:
		l.tell(nil, fmt.Errorf("the message cannot be inflated: %w", err))
	case !utf8.Valid(message):
		return 0, errors.Join(errNotUTF8, l.SendClose(ws.StatusInvalidFramePayloadData, errNotUTF8.Error()))
	default:
		l.tell(message, nil)
	}
	return inflated, nil
}

func (l *listener) tell(message []byte, failure error) {
	if l.Text != nil {
		l.Text(message, failure)
	}
}

// forget drops the message that is under way, and skips whatever is left of it.
func (l *listener) forget() {
	if l.large {
		l.Inbox.Release(1)
		_ = l.conn.SetReadDeadline(time.Time{}) // fails only once closed
	}
	l.wanted, l.large, l.message = false, false, nil
}
