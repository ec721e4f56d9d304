package node

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/node/datadir"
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
