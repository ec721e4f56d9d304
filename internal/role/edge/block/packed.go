package block

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// Packed is a block as it travels between edges: compressed as in a segment, with its proofs apart, or else as it is.
type Packed struct {
	Head            Block  // without Data and Events
	Records, Proofs []byte `cbor:"-"` // travel as attachments
	// Table says that Records is the block's Data.
	Table *Table `cbor:",omitempty"`
}

// Table is what describes a block's Data.
type Table struct {
	Events     Events
	AsideBytes int64
}

// Events travel packed, since reflection would cost more than their messages' bytes do.
type Events []Event

func (all *Events) pack(p *codec.Packer) {
	codec.Length(p, all)
	for i := range *all {
		ev := &(*all)[i]
		codec.Number(p, &ev.Seq)
		codec.Number(p, &ev.Time)
		codec.Number(p, &ev.End)
		codec.Number(p, &ev.ShardKey)
		codec.Number(p, &ev.Micros)
	}
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (all *Events) MarshalBinary() ([]byte, error) {
	p := codec.Packing(make([]byte, 0, 32*len(*all)))
	all.pack(&p)
	return p.Packed(), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (all *Events) UnmarshalBinary(data []byte) error {
	p := codec.Unpacking(data)
	all.pack(&p)
	return p.End()
}

// AsItIs takes twice the bytes that Pack does, and no work at either end.
func (b *Block) AsItIs() Packed {
	return Packed{Head: b.head(b.Selection), Records: b.Data, Table: &Table{b.Events, b.AsideBytes}}
}

func (b *Block) head(selection model.Selection) Block {
	return Block{After: b.After, Last: b.Last, Selection: selection, Redactions: b.Redactions, LastMicros: b.LastMicros, SpacedFrom: b.SpacedFrom}
}

var encoders = sync.Pool{New: func() any { return new(segment.Encoder) }}

const seqKey = "\x63seq"

var pieceMark = []byte(event.PieceMark)

// Pack compresses a selection of the block, which its own must include.
func (b *Block) Pack(selection model.Selection) (Packed, error) {
	if b.Packed != nil && selection.Cover.Includes(b.Cover) && (!selection.HasProofs() || selection.Includes(b.Selection)) {
		p, err := b.Packed()
		return p.only(selection), err
	}
	return b.pack(selection)
}

// PackOnce has a live block packed once for all who select the whole of it, or its records.
func (b *Block) PackOnce() {
	if b.Packed == nil {
		b.Packed = sync.OnceValues(func() (Packed, error) { return b.pack(b.Selection) })
	}
}

func (b *Block) pack(selection model.Selection) (Packed, error) {
	var cutter Cutter
	encoder := encoders.Get().(*segment.Encoder)
	defer encoders.Put(encoder)
	asides := b.Asides()
	for i, ev := range b.Events {
		if !selection.Cover.Has(ev.ShardKey) {
			continue
		}
		stored := model.StoredEvent{Before: pieceMark, ShardKey: ev.ShardKey}
		if frame := b.Frame(i); frame != nil {
			var err error
			if stored.Before, stored.After, err = cutAtSeq(frame, ev.Seq); err != nil {
				*encoder = segment.Encoder{}
				return Packed{}, err
			}
		}
		if selection.HasProofs() && !selection.Proves(ev.ShardKey) {
			stored = cutter.Lean(stored)
		}
		if aside := asides[ev.Seq]; aside != nil {
			stored.After = slices.Concat(stored.After, aside)
		}
		encoder.Add(segment.Event{Seq: ev.Seq, Time: ev.Time, Wall: ev.Micros, StoredEvent: stored})
	}
	p := Packed{Head: b.head(selection)}
	p.Records, p.Proofs = encoder.Finish()
	return p.only(selection), nil
}

// cutAtSeq may find an earlier match. That does no harm, since the seq is written back where it was cut out.
func cutAtSeq(frame []byte, seq model.Seq) (before, after []byte, err error) {
	field := event.AppendSeq([]byte(seqKey), seq)
	at := bytes.Index(frame, field)
	if at < 0 {
		return nil, nil, fmt.Errorf("the frame at seq %d does not hold its seq", seq)
	}
	return frame[:at+len(seqKey)], frame[at+len(field):], nil
}

// Cutter takes proofs out of commits. The zero value is ready.
type Cutter struct {
	parts event.Parts
	after []byte
}

// Lean returns an event without its proof. It is valid until the next call.
func (c *Cutter) Lean(ev model.StoredEvent) model.StoredEvent {
	if c.parts.Load(ev.Before, ev.After) {
		c.after = c.parts.AppendWithoutProof(c.after[:0])
		ev.After = c.after
	}
	return ev
}

// Cut returns a block of frames with only the proofs of a selection, which has the block's cover.
func (b *Block) Cut(selection model.Selection) *Block {
	var cutter Cutter
	f := NewFramer()
	for i, ev := range b.Events {
		frame := b.Frame(i)
		if frame == nil {
			f.Add(ev, 0, false)
		} else if before, after, err := cutAtSeq(frame, ev.Seq); err != nil || selection.Proves(ev.ShardKey) {
			f.Add(ev, ws.OpBinary, false, frame)
		} else {
			f.Add(ev, ws.OpBinary, false, frame[:len(frame)-len(after)], cutter.Lean(model.StoredEvent{Before: before, After: after}).After)
		}
	}
	f.asides = b.Data[int64(len(b.Data))-b.AsideBytes:]
	return f.Finish(b.head(selection))
}

// only leaves out the proofs if none is selected.
func (p Packed) only(selection model.Selection) Packed {
	if !selection.HasProofs() {
		p.Head.Selection, p.Proofs = p.Head.Lean(), nil
	}
	return p
}

// Unpack returns the block.
func (p Packed) Unpack() (*Block, error) {
	if p.Table != nil {
		p.Head.Data, p.Head.Events, p.Head.AsideBytes = p.Records, p.Table.Events, p.Table.AsideBytes
		return new(p.Head), nil
	}
	f := NewFramer()
	err := segment.Decode(p.Records, p.Proofs, nil, f.AddFrame)
	return f.Finish(p.Head), err
}
