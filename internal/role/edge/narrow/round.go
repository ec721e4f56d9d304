package narrow

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/work"
)

// blockFrames take about a millisecond to render.
const blockFrames = 256 << 10

// round is the blocks that one turn has made, and the leg that they begin. It is never modified.
type round struct {
	filter     *filter.Filter
	form       render.Form
	redactions model.Redactions
	leg        *leg
	blocks     []*block.Block
}

// Size is about how much memory it takes.
func (r *round) Size() int64 {
	const copySize = 40
	size := int64(8*cap(r.leg.rows) + markSize*cap(r.leg.hits) + copySize*cap(r.leg.copies))
	for _, b := range r.blocks {
		size += b.Size()
	}
	return size
}

// spent lets go of the blocks, which a crowd would keep while it waits for its turns.
func (r *round) spent() *round {
	if r == nil {
		return nil
	}
	rest := *r
	rest.blocks = nil
	return &rest
}

func (r *round) find(want render.Want) *block.Block {
	if r == nil || r.form != want.Form {
		return nil
	}
	if i := slices.IndexFunc(r.blocks, func(b *block.Block) bool { return b.Last > want.After }); i >= 0 {
		return r.blocks[i]
	}
	return nil
}

// make reads and renders the start of a leg.
func (s search) make(l *leg, form render.Form) (*round, error) {
	events, last, err := s.gather(l)
	if err != nil {
		return nil, err
	}
	// An erased piece has no message on any feed, and tells the consumer the time that it has reached.
	if end := l.rows.above(last - 1)[0]; end.Last == last && (len(events) == 0 || events[len(events)-1].Seq < last) {
		events = append(events, &segment.Event{Seq: last, Time: end.LastTime, Wall: end.LastMicros, StoredEvent: model.Redacted("did:none:none", true, time.Time{})})
	}
	type piece struct {
		block.Block
		events []*segment.Event
	}
	head := block.Block{
		After: l.After, Last: last, Selection: s.selection,
		Redactions: s.redactions.Made, SpacedFrom: l.rows[0].bounds.Dating.SpacedFrom,
	}
	var pieces []piece
	for count, size := 1, 0; count < len(events); count++ {
		if ev := events[count-1]; size < blockFrames {
			size += len(ev.Before) + len(ev.After)
		} else {
			pieces = append(pieces, piece{head, events[:count]})
			pieces[len(pieces)-1].Last, head.After, events, count, size = ev.Seq, ev.Seq, events[count:], 0, 0
		}
	}
	// Records can swell to hundreds of times their frames.
	blocks := newEarliest(last, 2*s.size, func(b *block.Block) (model.Seq, int64) { return b.Last, b.Size() })
	err = inParallel(machine.Cores(), append(pieces, piece{head, events}), func(_ int, p piece) error {
		return s.render(p.Block, p.events, form, blocks)
	})
	made := &round{filter: s.filter, form: form, redactions: s.redactions, leg: l}
	made.blocks, _ = blocks.trim()
	return made, err
}

func (s search) render(head block.Block, events []*segment.Event, form render.Form, into *earliest[*block.Block]) error {
	var frames *block.Block
	work.Do(work.Replay, func() {
		f := block.NewFramer()
		for _, ev := range events {
			_ = f.AddFrame(*ev) // it never fails
		}
		frames = f.Finish(head)
	})
	for after := head.After; after < min(head.Last, into.last.Load()); {
		b, err := s.convert(frames, form, after)
		if err != nil {
			return err
		}
		into.add([]*block.Block{b})
		after = b.Last
	}
	return nil
}

func (s search) convert(frames *block.Block, form render.Form, after model.Seq) (*block.Block, error) {
	if form == (render.Form{}) {
		return frames, nil
	}
	source, err := s.convert(frames, form.Source(), after)
	if err != nil {
		return nil, err
	}
	b, err := render.Make(source, form, after)
	if err == nil {
		s.config.Rendered(form, source.FirstAbove(b.Last)-source.FirstAbove(after))
	}
	return b, err
}
