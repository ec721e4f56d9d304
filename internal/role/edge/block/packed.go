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
	return Packed{Head: b.head(b.Cover), Records: b.Data, Table: &Table{b.Events, b.AsideBytes}}
}

func (b *Block) head(cover model.Cover) Block {
	return Block{After: b.After, Last: b.Last, Cover: cover, Detail: b.Detail, Redactions: b.Redactions, LastMicros: b.LastMicros, SpacedFrom: b.SpacedFrom}
}

var encoders = sync.Pool{New: func() any { return new(segment.Encoder) }}

const seqKey = "\x63seq"

var pieceMark = []byte(event.PieceMark)

// Pack compresses the block's events that lie in a cover, which the block's own must include.
func (b *Block) Pack(cover model.Cover) (Packed, error) {
	encoder := encoders.Get().(*segment.Encoder)
	defer encoders.Put(encoder)
	asides := b.Asides()
	for i, ev := range b.Events {
		if !cover.Has(ev.ShardKey) {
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
		if aside := asides[ev.Seq]; aside != nil {
			stored.After = slices.Concat(stored.After, aside)
		}
		encoder.Add(segment.Event{Seq: ev.Seq, Time: ev.Time, Wall: ev.Micros, StoredEvent: stored})
	}
	p := Packed{Head: b.head(cover)}
	p.Records, p.Proofs = encoder.Finish()
	return p.Only(b.Detail), nil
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

// Lean returns a block of frames without their proofs.
func (b *Block) Lean() *Block {
	if b.Detail == model.WithoutProofs {
		return b
	}
	var parts event.Parts
	var rest []byte
	f, head := NewFramer(), b.head(b.Cover)
	for i, ev := range b.Events {
		frame := b.Frame(i)
		switch before, after, err := cutAtSeq(frame, ev.Seq); {
		case frame == nil:
			f.Add(ev, 0, false)
		case err != nil || !parts.Load(before, after):
			f.Add(ev, ws.OpBinary, false, frame)
		default:
			rest = parts.AppendWithoutProof(rest[:0])
			f.Add(ev, ws.OpBinary, false, frame[:len(frame)-len(after)], rest)
		}
	}
	head.Detail, f.asides = model.WithoutProofs, b.Data[int64(len(b.Data))-b.AsideBytes:]
	return f.Finish(head)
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
