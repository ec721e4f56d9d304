package node

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// watchLog stops a node whose leader it cannot follow: one that is too old, or one that lacks
// a part of the log from which this node's memory holds events and sessions.
func (n *Node) watchLog(ctx context.Context) error {
	var seen model.Seq
	return n.onChange(ctx, helloInterval, func() error {
		if n.edge != nil {
			seen = max(seen, n.edge.Newest())
		}
		beatReply, led := n.control.LastReply()
		if led && !n.control.View().Reached(model.Version2) {
			return errors.New("the cluster still has nodes of the first release: stop every node, and then start each with this program")
		}
		if n.control.Outlived(seen) {
			return errors.New("the sequencers have gone back to older disks while this node ran: start it again")
		}
		seen = beatReply.Bounds.Head
		return nil
	})
}

// onChange calls check at once, when the view or the leader changes, and at every interval.
func (n *Node) onChange(ctx context.Context, interval time.Duration, check func() error) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		changed := n.control.Changed()
		if err := check(); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}
