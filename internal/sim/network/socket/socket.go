// Package socket serves a one-way WebSocket stream, for hosts and the directory alike.
package socket

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/gobwas/ws"
)

// BatchBytes is about how much a Source should add at a time.
const BatchBytes = 256 << 10

// Batch collects messages for one write.
type Batch struct {
	bytes.Buffer
	// Scratch is the source's to use during Fill.
	Scratch []byte
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// Begin starts a message. The caller then writes exactly length bytes.
func (b *Batch) Begin(op ws.OpCode, length int) {
	b.Grow(ws.MaxHeaderSize + length)
	_ = ws.WriteHeader(b, ws.Header{Fin: true, OpCode: op, Length: int64(length)}) // A buffer cannot fail.
}

// Add adds a whole message.
func (b *Batch) Add(op ws.OpCode, payload []byte) {
	b.Begin(op, len(payload))
	b.Write(payload)
}

// Step is what a stream does after a batch.
type Step uint8

const (
	// Continue fills another batch, or waits for Wake if this one was empty.
	Continue Step = iota
	// End closes the connection.
	End
	// Hang keeps the connection, but never writes again, not even a pong.
	Hang
)

// Stream is the sending side of one connection.
type Stream struct {
	// Fill adds the next messages, if there are any.
	Fill func(*Batch) Step
	// Wake signals that Fill has more.
	Wake <-chan struct{}
	// Fenced holds each pong back until everything that Fill had when the ping arrived is written.
	Fenced bool
	// Deaf sends no pongs.
	Deaf bool
	// PingDelay, if set, is how long each ping takes to arrive. Pings do not wait for each other.
	PingDelay func() time.Duration
}

// Serve upgrades the request and streams until the client leaves, the stream ends or the request's context does.
func (s Stream) Serve(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") == "" {
		http.Error(w, "this path is a WebSocket", http.StatusUpgradeRequired)
		return
	}
	conn, buffered, _, err := ws.HTTPUpgrader{Header: w.Header()}.Upgrade(r, w)
	if conn != nil {
		defer conn.Close()
	}
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	pings := make(chan []byte, 64)
	go func() {
		defer cancel()
		if s.Deaf {
			_, _ = io.Copy(io.Discard, buffered)
		}
		readPings(ctx, buffered.Reader, pings)
	}()
	if s.write(ctx, conn, s.delayed(ctx, pings)) == Hang {
		for range pings {
		}
	}
}

func (s Stream) delayed(ctx context.Context, pings <-chan []byte) <-chan []byte {
	if s.PingDelay == nil {
		return pings
	}
	late := make(chan []byte, cap(pings))
	go func() {
		for ping := range pings {
			time.AfterFunc(s.PingDelay(), func() {
				select {
				case late <- ping:
				case <-ctx.Done():
				}
			})
		}
	}()
	return late
}

func readPings(ctx context.Context, r io.Reader, pings chan<- []byte) {
	defer close(pings)
	for {
		header, err := ws.ReadHeader(r)
		if err != nil || header.OpCode == ws.OpClose {
			return
		}
		if header.OpCode != ws.OpPing || header.Length > ws.MaxControlFramePayloadSize {
			if _, err := io.CopyN(io.Discard, r, header.Length); err != nil {
				return
			}
			continue
		}
		payload := make([]byte, header.Length)
		if _, err := io.ReadFull(r, payload); err != nil {
			return
		}
		ws.Cipher(payload, header.Mask, 0)
		select {
		case pings <- payload:
		case <-ctx.Done():
			return
		}
	}
}

func (s Stream) write(ctx context.Context, conn io.Writer, pings <-chan []byte) Step {
	var ping []byte // not nil while a pong is owed
	for {
		batch := batches.Get().(*Batch)
		batch.Reset()
		step := s.Fill(batch)
		idle := batch.Len() == 0
		if ping != nil && step == Continue && (idle || !s.Fenced) {
			batch.Add(ws.OpPong, ping)
			ping = nil
		}
		_, err := batch.WriteTo(conn)
		batches.Put(batch)
		if err != nil || ctx.Err() != nil {
			return End
		}
		if step != Continue {
			return step
		}
		if ping != nil || !idle && len(pings) == 0 {
			continue
		}
		select {
		case <-s.Wake:
		case ping = <-pings:
		case <-ctx.Done():
			return End
		}
	}
}

// Wakers is a set of streams that wait for the same source. Its owner's lock guards it.
type Wakers map[chan struct{}]struct{}

// Add returns a new stream's Wake channel. Delete it from the set when the stream ends.
func (w *Wakers) Add() chan struct{} {
	if *w == nil {
		*w = Wakers{}
	}
	wake := make(chan struct{}, 1)
	(*w)[wake] = struct{}{}
	return wake
}

// Wake tells every stream to look for more.
func (w Wakers) Wake() {
	for wake := range w {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}
