package assemble

import (
	"bytes"
	"context"
	"math"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/system/work"
)

// Build reads a plan's events and frames those selected. It copies each byte once.
// Only a segment has its proofs apart, so the block of any other plan keeps them.
func (a *Assembler) Build(ctx context.Context, plan Plan, selection model.Selection, lane rpc.Lane) (*block.Block, error) {
	ctx, cancel := context.WithTimeout(ctx, buildTimeout)
	defer cancel()
	if plan.Segment == nil {
		selection.Detail = model.WithProofs
	}
	each, err := a.fetch(ctx, plan, selection, lane)
	if err != nil {
		return nil, err
	}
	class := work.Replay
	if lane == rpc.Live {
		class = work.Live
	}
	slot := work.Enter(class)
	defer func() { slot.Leave() }()
	f := newFramer(plan, selection)
	err = each(plan.redacted.before(func(ev segment.Event) error {
		slot = slot.Renew()
		return f.add(ev)
	}))
	if err != nil {
		return nil, err
	}
	return f.finish(), nil
}

// framer joins the parts at the end where it can, since a join need not clear the memory first, and
// is sized exactly. The frames of a segment do not outlive their visit, so it copies those at once.
type framer struct {
	block  *block.Block
	copies bool
	parts  [][]byte
	added  *bytes.Buffer
	end    int
}

func newFramer(plan Plan, selection model.Selection) *framer {
	count := int(plan.Block.Count)
	for _, record := range plan.Records {
		count += int(record.Count)
	}
	count = int(math.Ceil(float64(count) * selection.Cover.Share()))
	f := &framer{copies: plan.Segment != nil, block: &block.Block{
		After: plan.After, Last: plan.Last, Cover: selection.Cover, Detail: selection.Detail,
		Redactions: plan.Bounds.Redactions.Made, Events: make([]block.Event, 0, count),
	}}
	const maxSeqSize = 9
	size := count * (ws.MaxHeaderSize + maxSeqSize)
	if f.copies {
		size += int(plan.Size(selection))
	} else {
		f.parts = make([][]byte, 0, 4*count)
	}
	f.added = bytes.NewBuffer(make([]byte, 0, size))
	return f
}

func (f *framer) add(ev segment.Event) error {
	var scratch [16]byte
	seq, start := event.AppendSeq(scratch[:0], ev.Seq), f.added.Len()
	length := len(ev.Before) + len(seq) + len(ev.After)
	err := ws.WriteHeader(f.added, ws.Header{Fin: true, OpCode: ws.OpBinary, Length: int64(length)})
	headerSize := f.added.Len() - start
	if f.copies {
		f.added.Write(ev.Before)
		f.added.Write(seq)
		f.added.Write(ev.After)
	} else {
		f.added.Write(seq)
		added := f.added.Bytes()[start:]
		f.parts = append(f.parts, added[:headerSize], ev.Before, added[headerSize:], ev.After)
	}
	f.end += headerSize + length
	f.block.Events = append(f.block.Events, block.Event{Seq: ev.Seq, Time: ev.Time, End: uint32(f.end), ShardKey: ev.ShardKey, Micros: ev.Wall})
	return err
}

func (f *framer) finish() *block.Block {
	b := f.block
	if f.copies {
		b.Data = f.added.Bytes()
	} else {
		b.Data = bytes.Join(f.parts, nil)
	}
	return b
}
