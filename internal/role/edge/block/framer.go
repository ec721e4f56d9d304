package block

import (
	"bytes"
	"slices"
	"sync"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/system/memory"
)

// Framer joins messages into a block. It works in memory that is reused, so a block costs two allocations of exactly its size.
type Framer struct {
	data    bytes.Buffer
	events  []Event
	asides  []byte
	header  [ws.MaxHeaderSize]byte
	inPlace bool // data is to be the block's
}

var framers = sync.Pool{New: func() any { return new(Framer) }}

// NewFramer returns a framer that is valid until Finish.
func NewFramer() *Framer { return framers.Get().(*Framer) }

// NewFramerFor is NewFramer for so many stored frames, of so many bytes in all. It builds their block in place, which saves a copy.
// Any other messages give a right block too.
func NewFramerFor(frames, size int) *Framer {
	const headerBytes, seqBytes = 4, 9
	data := memory.Uncleared(size + frames*(headerBytes+seqBytes) + size/256) // some frames gain a field, or have a longer header
	return &Framer{data: *bytes.NewBuffer(data), events: make([]Event, 0, frames), inPlace: true}
}

// Add appends a message made of parts. Without any, the event has no message.
func (f *Framer) Add(ev Event, op ws.OpCode, deflated bool, parts ...[]byte) {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if len(parts) > 0 {
		_ = ws.WriteHeaderBuffer(&f.data, ws.Header{Fin: true, Rsv: ws.Rsv(deflated, false, false), OpCode: op, Length: int64(length)}, f.header[:]) // a buffer takes everything
	}
	for _, part := range parts {
		f.data.Write(part)
	}
	ev.End = uint32(f.data.Len())
	f.events = append(f.events, ev)
}

// AddFrame appends a stored event with its seq. It is a visit, and never fails.
func (f *Framer) AddFrame(ev segment.Event) error {
	described := Event{Seq: ev.Seq, Time: ev.Time, ShardKey: ev.ShardKey, Micros: ev.Wall}
	if event.IsPiece(ev.Before) {
		f.asides = appendAside(f.asides, ev.Seq, ev.After)
		f.Add(described, 0, false)
		return nil
	}
	var seq [16]byte
	after, aside := event.CutAside(ev.Before, ev.After)
	if len(aside) > 0 {
		f.asides = appendAside(f.asides, ev.Seq, aside)
	}
	f.Add(described, ws.OpBinary, false, ev.Before, event.AppendSeq(seq[:0], ev.Seq), after)
	return nil
}

// Finish returns a block like head that has the messages.
func (f *Framer) Finish(head Block) *Block {
	f.data.Write(f.asides)
	head.AsideBytes, f.asides = int64(len(f.asides)), nil
	if f.inPlace && f.data.Available() <= f.data.Len()/16 {
		head.Data, head.Events = f.data.Bytes(), f.events
		return &head
	}
	head.Data, head.Events = bytes.Clone(f.data.Bytes()), slices.Clone(f.events)
	if !f.inPlace {
		f.data.Reset()
		f.events = f.events[:0]
		framers.Put(f)
	}
	return &head
}
