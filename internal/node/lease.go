package node

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// ownLease is archive.Lease.Own.
func (n *Node) ownLease() model.Lease {
	if reply, led := n.control.LastReply(); led {
		return model.Lease{History: reply.History, Contested: reply.Archive.Contested}
	}
	return model.Lease{}
}

// leaseContests is archive.Lease.Contests.
func (n *Node) leaseContests(ctx context.Context, lease model.Lease) (bool, error) {
	contests, err := control.CallOrGiveUp(ctx, n.control, control.SeeLease, &lease)
	return err == nil && *contests, err
}
