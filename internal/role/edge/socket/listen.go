package socket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/gobwas/ws"
	"github.com/klauspost/compress/flate"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/system/places"
)

const (
	// MaxMessage bounds what a peer sends, before and after inflating it.
	MaxMessage = 1 << 20
	// A larger frame is not even skipped by a listener that takes messages.
	maxSkipped = 16 << 20
	inputRate  = 256 << 10
	frameCost  = 1 << 10
	// A message above smallMessage, before or after inflating it, needs a place in the inbox until it has been
	// parsed. It must arrive within largeTimeout, and not stall for largeGrace while another waits for the place.
	smallMessage             = 16 << 10
	largeTimeout, largeGrace = 15 * time.Second, 2 * time.Second
	// placeBytes is the memory of a place: the message, its inflated form, and what that is parsed into.
	placeBytes = 4 * MaxMessage
	// inflateEnd is the flush mark that the protocol leaves out, and a final empty block.
	inflateEnd = "\x00\x00\xff\xff\x01\x00\x00\xff\xff"
)

// ErrTooLarge means that a peer's message is over MaxMessage.
var ErrTooLarge = errors.New("the message is over the limit of 1 MiB")

// ErrTooSlow means that a large message did not arrive in time, or gave way to another peer's.
var ErrTooSlow = errors.New("the message came too slowly")

var errNotUTF8 = errors.New("the text is not UTF-8")

// Input says what to do with a peer's messages.
type Input struct {
	Deflate bool // permessage-deflate was agreed, without context from the peer
	// Text takes each text message, or why it could not be read. If nil, they are checked and discarded.
	Text func([]byte, error)
	// Behind, if set, is told when the peer may have sent a message that Text has yet to take, and when that is over.
	Behind func(bool)
	// Pong, if set, takes each pong of one byte.
	Pong func(number byte, now time.Time)
	// Inbox bounds how many large messages all peers together are sending.
	Inbox  *places.Places
	Client netip.Prefix
}

// NewInbox returns an inbox that takes about so much memory.
func NewInbox(bytes int64) *places.Places { return places.New(int(bytes/placeBytes), largeGrace) }

// listener is the state of Listen.
type listener struct {
	*Socket
	Input
	limiter  *rate.Limiter
	behind   bool
	delayed  bool      // the peer has had to wait during this message
	refilled time.Time // by when it has sent what it queued meanwhile

	// These describe the message that is under way.
	fragmented, wanted, deflated bool
	message                      []byte
	place                        *places.Place // in the inbox, if it has one
}

// Listen answers pings and reads messages, until the peer closes, breaks the protocol or is cut off.
func (s *Socket) Listen(ctx context.Context, input Input) error {
	l := &listener{Socket: s, Input: input, limiter: rate.NewLimiter(inputRate, 2*MaxMessage)}
	defer l.forget()
	for {
		l.catchUp()
		header, err := l.nextHeader()
		if err == nil {
			err = l.spend(ctx, frameCost+int(min(header.Length, MaxMessage)))
		}
		switch {
		case err != nil:
		case header.OpCode.IsControl():
			err = s.answer(header, input.Pong)
		default:
			err = l.readData(ctx, header)
		}
		if errors.Is(err, os.ErrDeadlineExceeded) && l.Text != nil {
			return l.giveUp()
		}
		if err != nil {
			return err
		}
	}
}

// giveUp is for a message that was cut short. It reads on for a moment, since closing with input unread would lose the error.
func (l *listener) giveUp() error {
	l.forget()
	l.tell(nil, ErrTooSlow)
	_ = l.conn.SetReadDeadline(time.Now().Add(largeGrace)) // fails only once closed
	_, err := io.CopyN(io.Discard, l.input, maxSkipped)
	return errors.Join(ErrTooSlow, err)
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
		l.setBehind(true)
	}
	l.fragmented = !header.Fin
	start, end := len(l.message), len(l.message)+int(header.Length)
	if l.wanted && end > MaxMessage {
		l.forget()
		l.tell(nil, ErrTooLarge)
	}
	if !l.wanted {
		_, err := io.CopyN(io.Discard, l.input, header.Length)
		return err
	}
	if end > smallMessage {
		if err := l.enterInbox(ctx); err != nil {
			return err
		}
	}
	l.message = append(l.message, make([]byte, header.Length)...)
	var from io.Reader = l.input
	if l.place != nil {
		from = l.place.Reading(from)
	}
	if _, err := io.ReadFull(from, l.message[start:]); err != nil {
		return err
	}
	ws.Cipher(l.message[start:], header.Mask, 0)
	if !header.Fin {
		return nil
	}
	inflated, err := l.deliver(ctx)
	return cmp.Or(err, l.spend(ctx, inflated))
}

func (l *listener) enterInbox(ctx context.Context) (err error) {
	if l.place != nil {
		return nil
	}
	began := time.Now()
	// Setting a deadline fails only once closed, and then so does the read.
	if l.place, err = l.Inbox.TakeFor(ctx, l.Client, func() { _ = l.conn.SetReadDeadline(time.Now()) }); err == nil {
		_ = l.conn.SetReadDeadline(time.Now().Add(largeTimeout))
	}
	l.delayed = l.delayed || time.Since(began) > refillTime
	return err
}

// inflate stops just beyond a limit.
func inflate(message []byte, limit int64) ([]byte, error) {
	return io.ReadAll(io.LimitReader(flate.NewReader(io.MultiReader(bytes.NewReader(message), strings.NewReader(inflateEnd))), limit+1))
}

// deliver returns how many bytes it inflated, which count against the peer's rate too.
func (l *listener) deliver(ctx context.Context) (inflated int, err error) {
	defer l.forget()
	message := l.message
	if l.deflated {
		if message, err = inflate(l.message, smallMessage); len(message) > smallMessage {
			if err := l.enterInbox(ctx); err != nil {
				return 0, err
			}
			message, err = inflate(l.message, MaxMessage)
		}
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
	if l.place != nil {
		l.place.Leave()
		_ = l.conn.SetReadDeadline(time.Time{}) // fails only once closed
	}
	l.wanted, l.place, l.message = false, nil, nil
}
