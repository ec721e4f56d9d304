package block

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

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
	return Packed{Head: b.head(b.Cover), Records: b.Data, Table: &Table{b.Events, b.AsideBytes}}
}

func (b *Block) head(cover model.Cover) Block {
	return Block{After: b.After, Last: b.Last, Cover: cover, Redactions: b.Redactions, LastMicros: b.LastMicros, SpacedFrom: b.SpacedFrom}
}

var encoders = sync.Pool{New: func() any { return new(segment.Encoder) }}

const seqKey = "\x63seq"

var pieceMark = []byte(event.PieceMark)

// Pack compresses the block's events that lie in a cover, which the block's own must include.
func (b *Block) Pack(cover model.Cover) (Packed, error) {
	encoder := encoders.Get().(*segment.Encoder)
	defer encoders.Put(encoder)
	field, asides := []byte(seqKey), b.Asides()
	for i, ev := range b.Events {
		if !cover.Has(ev.ShardKey) {
			continue
		}
		stored := model.StoredEvent{Before: pieceMark, ShardKey: ev.ShardKey}
		if frame := b.Frame(i); frame != nil {
			// Unpack writes the seq where it is cut out, so an earlier match would do no harm.
			field = event.AppendSeq(field[:len(seqKey)], ev.Seq)
			at := bytes.Index(frame, field)
			if at < 0 {
				*encoder = segment.Encoder{}
				return Packed{}, fmt.Errorf("the frame at seq %d does not hold its seq", ev.Seq)
			}
			stored.Before, stored.After = frame[:at+len(seqKey)], frame[at+len(field):]
		}
		if aside := asides[ev.Seq]; aside != nil {
			stored.After = slices.Concat(stored.After, aside)
		}
		encoder.Add(segment.Event{Seq: ev.Seq, Time: ev.Time, Wall: ev.Micros, StoredEvent: stored})
	}
	p := Packed{Head: b.head(cover)}
	p.Records, p.Proofs = encoder.Finish()
	return p.Only(b.Detail), nil
}

// Only leaves out the proofs, unless the detail needs them.
func (p Packed) Only(detail model.Detail) Packed {
	if detail == model.WithoutProofs {
		p.Head.Detail, p.Proofs = detail, nil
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
