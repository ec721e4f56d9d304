package sequencer

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// OfferOrphans answers control.OfferOrphans.
func (u *Upkeep) OfferOrphans(_ context.Context, offered *control.Orphans) (*[]model.ExtentID, error) {
	return new(u.orphans.Offer(u.State, offered)), nil
}

// readOrphan returns nil unless the first event above after is to be read from an orphan.
func (u *Upkeep) readOrphan(after model.Seq) *control.OrderReply {
	orphan, stores := u.orphans.Find(u.State, after)
	if orphan == nil {
		return nil
	}
	bounds := u.State.Summary().Bounds
	if after < bounds.Trimmed {
		return nil
	}
	bounds.Redactions.Erased = 0 // it may have been written by a state that knew of none
	return &control.OrderReply{Bounds: bounds, Segment: orphan, Stores: map[model.ExtentID][]model.NodeID{orphan.ID: stores}}
}
