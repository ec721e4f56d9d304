package assemble

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/system/work"
)

// Build reads a plan's events and frames those selected.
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
	f := block.NewFramer()
	err = each(plan.redacted.before(func(ev segment.Event) error {
		slot = slot.Renew()
		return f.AddFrame(ev)
	}))
	return f.Finish(block.Block{After: plan.After, Last: plan.Last, Cover: selection.Cover, Detail: selection.Detail, Redactions: plan.Bounds.Redactions.Made}), err
}
