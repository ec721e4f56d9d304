package assemble

import (
	"context"
	"errors"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
)

const walkRecords, walkBytes = 2048, 4 << 20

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
		for _, plan := range plans {
			if plan.After >= draft.Last {
				break
			}
			if err := a.walkPlan(ctx, plan.Until(draft.Last), draft, visit); err != nil {
				return err
			}
			after = plan.Last
		}
	}
	return nil
}

func (a *Assembler) walkPlan(ctx context.Context, plan Plan, draft *model.Segment, visit func(segment.Event) error) error {
	if !draft.SkipsLost || plan.Segment != nil {
		return a.each(ctx, plan, model.Selection{}, rpc.Bulk, visit)
	}
	payloads, err := a.readPayloads(ctx, plan, nil, rpc.Bulk)
	if err != nil { // one failure may be a hiccup
		payloads, err = a.readPayloads(ctx, plan, nil, rpc.Bulk)
	}
	if err != nil {
		draft.NoteLost(model.SeqRange{After: plan.After, Last: plan.Last})
		return ctx.Err()
	}
	return eachInRecords(plan, payloads, nil, plan.redacted.before(visit))
}
