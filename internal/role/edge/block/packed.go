package block

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// Packed is a block as it travels between edges: compressed as in a segment, with its proofs apart.
type Packed struct {
	Head            Block  // without Data and Events
	Count           int    // of its events
	Records, Proofs []byte `cbor:"-"` // travel as attachments
}

var (
	encoders = sync.Pool{New: func() any { return new(segment.Encoder) }}
	buffers  = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

const seqKey = "\x63seq"

// Pack compresses the block.
func (b *Block) Pack() (Packed, error) {
	encoder := encoders.Get().(*segment.Encoder)
	defer encoders.Put(encoder)
	field := []byte(seqKey)
	for i, ev := range b.Events {
		// Unpack writes the seq where it is cut out, so an earlier match would do no harm.
		frame := b.Frame(i)
		field = event.AppendSeq(field[:len(seqKey)], ev.Seq)
		at := bytes.Index(frame, field)
		if at < 0 {
			*encoder = segment.Encoder{}
			return Packed{}, fmt.Errorf("the frame at seq %d does not hold its seq", ev.Seq)
		}
		stored := model.StoredEvent{Before: frame[:at+len(seqKey)], After: frame[at+len(field):], ShardKey: ev.ShardKey}
		encoder.Add(segment.Event{Seq: ev.Seq, Time: ev.Time, Wall: ev.Micros, StoredEvent: stored})
	}
	p := Packed{Head: *b, Count: len(b.Events)}
	p.Head.Data, p.Head.Events = nil, nil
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
	data := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(data)
	data.Reset()
	b := p.Head
	b.Events = make([]Event, 0, p.Count)
	var seq []byte
	err := segment.Decode(p.Records, p.Proofs, nil, func(ev segment.Event) error {
		seq = event.AppendSeq(seq[:0], ev.Seq)
		err := ws.WriteHeader(data, ws.Header{Fin: true, OpCode: ws.OpBinary, Length: int64(len(ev.Before) + len(seq) + len(ev.After))})
		data.Write(ev.Before)
		data.Write(seq)
		data.Write(ev.After)
		b.Events = append(b.Events, Event{Seq: ev.Seq, Time: ev.Time, End: uint32(data.Len()), ShardKey: ev.ShardKey, Micros: ev.Wall})
		return err
	})
	b.Data = bytes.Clone(data.Bytes())
	return &b, err
}
