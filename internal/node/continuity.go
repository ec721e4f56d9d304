package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/node/founding"
	"driftwood.example/driftwood/internal/system/wait"
)

// errStartAgain ends a process whose memory is out of date, but whose folder is fit for the next.
var errStartAgain = errors.New("start it again")

var errUpgradeAtOnce = errors.New("stop every node, and then start each with this program")

// refuseOldCluster asks the peers before a folder of a release before the eighth is changed, or takes part in an election.
func (n *Node) refuseOldCluster(ctx context.Context) error {
	if n.cluster() == 0 || n.dir.Record().Format >= model.OldestServed {
		return nil
	}
	return n.refuseOldPeers(n.greetPeers(ctx))
}

// refuseOldPeers stops a node that would be the first of its cluster to leave a release before the eighth, while that runs.
// Its folder is still fit for either.
func (n *Node) refuseOldPeers(greetings []greeting) error {
	movedOn := n.dir.Record().Format >= model.OldestServed ||
		slices.ContainsFunc(greetings, func(g greeting) bool { return g.Node.ID != n.self.ID && g.Holding.Kind == founding.Current })
	for _, g := range greetings {
		switch {
		case !errors.Is(g.err, rpc.ErrOldProgram):
		case movedOn:
			n.Log.Error("a node takes no part until it is upgraded", "problem", g.err)
		default:
			return fmt.Errorf("%w: %w", g.err, errUpgradeAtOnce)
		}
	}
	return nil
}

// watchLog stops a node that was removed or replaced, or whose leader it cannot follow: one that is too old,
// or one that lacks a part of the log from which this node's memory holds events and sessions.
func (n *Node) watchLog(ctx context.Context) error {
	return n.onChange(ctx, helloInterval, func() error {
		var seen model.Seq
		if n.edge != nil {
			seen = n.edge.Newest() // which another edge may have passed on
		}
		_, led := n.control.LastReply()
		switch {
		case n.control.ReplacedBy() != nil:
			return n.leaveTo(*n.control.ReplacedBy())
		case n.control.Removed():
			wait.Sleep(ctx, time.Second) // in case the operator's command came through this node
			return errors.New("this node was removed from its cluster: empty its data folder, and it can join as a new node")
		case led && !n.control.View().Reached(model.OldestServed):
			return fmt.Errorf("the cluster is still at version %d: %w", n.control.View().ClusterVersion, errUpgradeAtOnce)
		case n.control.Outlived(seen):
			return fmt.Errorf("%w: %w", control.ErrOutlived, errStartAgain)
		}
		return nil
	})
}

// onChange calls check at once, when the view or the leader changes, and at every interval.
func (n *Node) onChange(ctx context.Context, interval time.Duration, check func() error) error {
	for {
		changed := n.control.Changed()
		if err := check(); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-time.After(interval):
		case <-ctx.Done():
			return nil
		}
	}
}
