package node

import (
	"context"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/node/datadir"
	"driftwood.example/driftwood/internal/node/founding"
	"driftwood.example/driftwood/internal/outside/archive"
)

// history is archive.Lease.History.
func (n *Node) history() model.Seq {
	reply, led := n.control.LastReply()
	if !led || reply.Archive.History == 0 && n.control.View().Reached(model.Version5) {
		return 0
	}
	history := max(reply.Archive.History, 1)
	for _, jump := range reply.Bounds.Jumps { // those before Version5 show only here
		history = max(history, jump.Next)
	}
	return history
}

func (n *Node) isAway(id model.NodeID) bool {
	view := n.control.View()
	member, found := view.Node(id)
	return found && member.Down || slices.Contains(view.Removed, id)
}

// noteJump takes a rival's too: a node that has run beside one was not lost, and need not give way to it.
func (n *Node) noteJump(next model.Seq) {
	if err := n.dir.Update(func(r *datadir.Record) { r.Jumped = max(r.Jumped, next) }); err != nil {
		n.Log.Warn("cannot update the data folder's record", "problem", err)
	}
}

var laterHistoryReasons = map[archive.Answer]string{
	archive.Awaited: "the archive names a later history than this node's, which waits some seconds to see whether that runs",
	archive.Runs: "another history, later than this node's, runs on the same --archive: if the relay was restored or copied elsewhere, " +
		"stop this node and delete its sequencer/; if this is the right one, stop the other, and run driftwood cluster skip-recovery --yes here",
}

// awaitLaterHistory keeps a lost node, or a copy of a folder, from leading a feed beside a relay that it can reach only through the archive.
func (n *Node) awaitLaterHistory(ctx context.Context) {
	e := &n.entrance
	if own, _ := n.standing(""); own.Kind != founding.Follower || n.archive == nil {
		return
	}
	if e.later = n.archive.HistoryAfter(ctx, n.dir.Record().Jumped); e.later == 0 || n.store == nil {
		return
	}
	defer e.hold(founding.Start, "")
	current := func(p founding.Peer) bool {
		return p.Kind == founding.Current || p.Kind == founding.Unstated && p.ID != 0
	}
	for answer := range n.archive.AskLater(ctx, n.self.ID) {
		if peers, _, _ := n.askPeers(ctx, false); slices.ContainsFunc(peers, current) { // the voters then judge its state
			return
		}
		if e.skips(founding.WaitForHistory) {
			return
		}
		if e.hold(founding.WaitForHistory, laterHistoryReasons[answer]) {
			n.Log.Warn(laterHistoryReasons[answer])
		}
	}
}
