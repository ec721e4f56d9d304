package assemble

import (
	"context"
	"errors"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	walkRecords = 2048
	// Larger reads find no room between the live path's small buffers, and so make the heap grow.
	walkBytes = 256 << 10
	// walkReads at once hide the round trips to the stores.
	walkReads = 8
)

// Walk visits those events of a draft that have not expired, with at least its redactions made.
// It notes the lost ones in the draft. Unless they were given up or lie within skip, it then fails
// with a range that spans them, and goes on for as far as the last loss does, so that it can be given up at once.
func (a *Assembler) Walk(ctx context.Context, draft *model.Segment, skip model.SeqRange, visit func(segment.Event) error) error {
	span := model.LostError{Damaged: true}
	for after := draft.After; after < draft.Last; {
		plans, bounds, err := a.Plans(ctx, control.OrderRequest{After: after, Limit: walkRecords}, walkBytes)
		if err == nil && (len(plans) == 0 || bounds.Redactions.Made < draft.Redactions) {
			return errors.New("the leader that answered has been replaced")
		} else if err == nil {
			after, err = a.walkPlans(ctx, plans, draft.Last, visit)
		}
		if errors.Is(err, extent.ErrGone) {
			var plan Plan
			if plan, err = a.Probe(ctx, after); err == nil {
				after, err = a.walkPlans(ctx, []Plan{plan}, draft.Last, visit)
			}
		}
		switch lost, isLost := errors.AsType[model.LostError](err); {
		case errors.Is(err, ErrTrimmed):
			after = max(after, bounds.Trimmed)
		case isLost:
			if span.Last == 0 {
				span.After = lost.After
			}
			if !lost.GivenUp {
				span.Last, span.Damaged, span.Listed = lost.Last, span.Damaged && lost.Damaged, span.Listed || lost.Listed
			}
			lost.Last = min(lost.Last, draft.Last)
			draft.NoteLost(lost.SeqRange)
			after = lost.Last
		case err != nil:
			return err
		}
	}
	if span.Last > 0 && !skip.Includes(model.SeqRange{After: span.After, Last: min(span.Last, draft.Last)}) {
		return span
	}
	return nil
}

// walkPlans returns how far it came.
func (a *Assembler) walkPlans(ctx context.Context, plans []Plan, last model.Seq, visit func(segment.Event) error) (model.Seq, error) {
	plans = slices.DeleteFunc(plans, func(p Plan) bool { return p.After >= last })
	for group := range slices.Chunk(plans, walkReads) {
		fetched, failures := make([]events, len(group)), make([]error, len(group))
		var reads sync.WaitGroup
		for i := range group {
			group[i] = group[i].Until(last)
			reads.Go(func() { fetched[i], failures[i] = a.fetch(ctx, group[i], model.Selection{}, rpc.Bulk) })
		}
		reads.Wait()
		for i, plan := range group {
			err := failures[i]
			if err == nil {
				work.Do(work.Upkeep, func() { err = fetched[i](plan.redacted.Before(visit)) })
			}
			if err != nil {
				return plan.After, err
			}
		}
	}
	return plans[len(plans)-1].Last, nil
}
