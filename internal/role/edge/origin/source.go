package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/follow"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
)

// This file implements assemble.Source.

const (
	// History is fetched in spans that end at multiples of spanSeqs, so that all readers ask for the same.
	spanSeqs, plansAtOnce = 512, 64
	usualFrame            = 5500
)

var (
	errEnded    = errors.New("the origin has ended the live feed")
	errNoEvents = errors.New("the origin has not sent the events")
)

// Follow brings the whole feed, whatever the selection.
func (o *Origin) Follow(ctx context.Context, after model.Seq, _ model.Selection, _ rpc.Lane, deliver func(*assemble.Update) error) error {
	defer wait.Sleep(ctx, wordInterval) // the feed would call again at once
	s, err := o.held()
	if err != nil {
		return err
	}
	return cmp.Or(each(ctx, o.Link, follow.Live, follow.Span{History: s.word.History, After: after}, patience, func(part *follow.Part) error {
		return o.takeLive(part, deliver)
	}), errEnded)
}

func (o *Origin) takeLive(part *follow.Part, deliver func(*assemble.Update) error) error {
	update, reached, seen := &assemble.Update{From: part.From}, part.From, time.Now()
	if part.Head != nil {
		packed := block.Packed{Head: *part.Head, Records: part.Records, Proofs: part.Proofs}
		b, err := packed.Unpack()
		if err != nil {
			return err
		}
		b.Seen, b.Packed = seen, func() (block.Packed, error) { return packed, nil }
		update.Blocks, reached = []*block.Block{b}, b.Last
		o.times.note(b)
	}
	o.mu.Lock()
	o.knowledge.feed(reached, seen)
	o.mu.Unlock()
	return deliver(update)
}

// Plans asks the origin nothing.
func (o *Origin) Plans(ctx context.Context, request control.OrderRequest, _ int64) (plans []assemble.Plan, _ control.Bounds, _ error) {
	s, err := o.held()
	if err != nil {
		return nil, control.Bounds{}, err
	}
	bounds, head := s.word.Bounds, s.head()
	for after := request.After; bounds.PastJumps(after) < head && len(plans) < plansAtOnce; {
		from := bounds.PastJumps(after)
		last := bounds.BeforeJumps(min(from-from%spanSeqs+spanSeqs, head))
		plans, after = append(plans, assemble.Plan{After: after, Last: last, Bytes: (last - from) * usualFrame}), last
	}
	if len(plans) == 0 { // no event has followed a jump yet
		wait.Sleep(ctx, min(request.Wait, wordInterval))
	}
	return plans, bounds, nil
}

// Read fetches a plan's span.
func (o *Origin) Read(ctx context.Context, plan assemble.Plan, selection model.Selection, _ rpc.Lane) (func(work.Class) (*block.Block, error), error) {
	return o.fetch(ctx, follow.Span{After: plan.After, Last: plan.Last, Selection: selection})
}

// fetch returns the work of joining what the origin sends of a span into one block.
func (o *Origin) fetch(ctx context.Context, span follow.Span) (func(work.Class) (*block.Block, error), error) {
	s, err := o.held()
	if err != nil {
		return nil, err
	}
	span.History = s.word.History
	var parts []*follow.Part
	head := block.Block{After: span.After, Last: span.After, Selection: span.Selection, Redactions: math.MaxUint64}
	err = each(ctx, o.Link, follow.Events, span, readPatience, func(part *follow.Part) error {
		switch b := part.Head; {
		case part.Expired:
			return assemble.ErrTrimmed
		case part.Lost != nil:
			return model.LostError{SeqRange: *part.Lost}
		case b == nil:
		case b.After > head.Last || b.Last <= head.Last || !b.Includes(span.Selection):
			return fmt.Errorf("the origin's block of seqs %d to %d does not continue from %d", b.After+1, b.Last, head.Last)
		default:
			head.Last, head.LastMicros, head.SpacedFrom, head.Redactions = b.Last, b.LastMicros, b.SpacedFrom, min(head.Redactions, b.Redactions)
			parts = append(parts, part)
		}
		return nil
	})
	if len(parts) == 0 { // otherwise the next read meets the error
		return nil, cmp.Or(err, errNoEvents)
	}
	return func(class work.Class) (*block.Block, error) { return join(head, parts, class) }, nil
}

// join takes parts that may overlap.
func join(head block.Block, parts []*follow.Part, class work.Class) (*block.Block, error) {
	slot := work.Enter(class)
	defer func() { slot.Leave() }()
	f, after := block.NewFramer(), head.After
	for _, part := range parts {
		err := segment.Decode(part.Records, part.Proofs, head.Cover, func(ev segment.Event) error {
			slot = slot.Spend(len(ev.Before) + len(ev.After))
			if ev.Seq <= after {
				return nil
			}
			return f.AddFrame(ev)
		})
		after = part.Head.Last
		if err != nil {
			return nil, err
		}
	}
	return f.Finish(head), nil
}

// Seek asks the origin only about a time from before the live feed that the follower has had.
func (o *Origin) Seek(ctx context.Context, bounds control.Bounds, micros int64) (after model.Seq, expired bool, err error) {
	if bounds.NextMicros > 0 && micros >= bounds.NextMicros {
		return bounds.Head, false, nil
	} else if after, known := o.times.before(micros); known && after >= bounds.Trimmed {
		return min(after, bounds.Head), false, nil
	}
	if !wait.Send(ctx, o.searching, struct{}{}) {
		return 0, false, ctx.Err()
	}
	defer func() { <-o.searching }()
	found, err := ask(ctx, o.Link, follow.Seek, micros, readPatience)
	if err != nil {
		return 0, false, err
	}
	return min(found.After, bounds.Head), found.Expired, nil
}

// Widen leaves a loss as it is, since the origin has widened it.
func (*Origin) Widen(_ context.Context, lost model.LostError) error { return lost }
