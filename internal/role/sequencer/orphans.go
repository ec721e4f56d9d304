package sequencer

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (o *leadership) offerOrphans(_ context.Context, offered *control.Orphans) (*[]model.ExtentID, error) {
	return new(o.upkeepTasks.orphans.Offer(o.state, offered)), nil
}

// readOrphan returns nil unless the first event above after is to be read from an orphan.
func (o *leadership) readOrphan(after model.Seq) *control.OrderReply {
	orphan, stores := o.upkeepTasks.orphans.Find(o.state, after)
	if orphan == nil {
		return nil
	}
	bounds := o.state.Summary().Bounds
	if after < bounds.Trimmed {
		return nil
	}
	bounds.Redactions.Erased = 0 // it may have been written by a state that knew of none
	return &control.OrderReply{Bounds: bounds, Segment: orphan, Stores: map[model.ExtentID][]model.NodeID{orphan.ID: stores}}
}
