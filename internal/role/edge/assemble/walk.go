package assemble

import (
	"context"
	"errors"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/cluster/control"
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

// Walk visits those events of a draft that have not expired, with at least its
// redactions made. It notes in the draft those that an operator has given up.
func (a *Assembler) Walk(ctx context.Context, draft *model.Segment, visit func(segment.Event) error) error {
	size := int64(walkBytes)
	if draft.SkipsLost {
		size = 1 // so that each payload fails alone
	}
	for after := draft.After; after < draft.Last; {
		plans, bounds, err := a.Plans(ctx, control.OrderRequest{After: after, Limit: walkRecords}, size)
		lost, isLost := errors.AsType[LostError](err)
		switch {
		case errors.Is(err, ErrTrimmed):
			after = bounds.Trimmed
		case isLost:
			draft.NoteLost(lost.SeqRange)
			after = lost.Last
		case err != nil:
			return err
		case len(plans) == 0 || bounds.Redactions.Made < draft.Redactions:
			return errors.New("the leader that answered has been replaced")
		}
		plans = slices.DeleteFunc(plans, func(p Plan) bool { return p.After >= draft.Last })
		for group := range slices.Chunk(plans, walkReads) {
			if err := a.walkPlans(ctx, group, draft, visit); err != nil {
				return err
			}
			after = group[len(group)-1].Last
		}
	}
	return nil
}

func (a *Assembler) walkPlans(ctx context.Context, plans []Plan, draft *model.Segment, visit func(segment.Event) error) error {
	payloads, failures := make([]map[model.Location]model.Payload, len(plans)), make([]error, len(plans))
	var reads sync.WaitGroup
	for i := range plans {
		plans[i] = plans[i].Until(draft.Last)
		reads.Go(func() {
			payloads[i], failures[i] = a.readPayloads(ctx, plans[i], nil, rpc.Bulk)
			if failures[i] != nil && draft.SkipsLost { // one failure may be a hiccup
				payloads[i], failures[i] = a.readPayloads(ctx, plans[i], nil, rpc.Bulk)
			}
		})
	}
	reads.Wait()
	for i, plan := range plans {
		err := failures[i]
		switch {
		case plan.Segment != nil:
			err = a.eachInSegment(ctx, plan, model.Selection{}, plan.redacted.before(visit))
		case err == nil:
			work.Do(work.Upkeep, func() { err = eachInRecords(plan, payloads[i], nil, plan.redacted.before(visit)) })
		case draft.SkipsLost:
			draft.NoteLost(model.SeqRange{After: plan.After, Last: plan.Last})
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
