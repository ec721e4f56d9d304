package node

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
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

// expiry is archive.Lease.Expiry.
func (n *Node) expiry() archive.Expiry {
	reply, _ := n.control.LastReply()
	if !reply.TimeProved {
		return archive.Expiry{Lifetime: reply.Lifetime}
	}
	return archive.Expiry{Lifetime: reply.Lifetime, Now: reply.Time}
}
