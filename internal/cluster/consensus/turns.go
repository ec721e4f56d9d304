package consensus

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// SetTurns gives the order in which the voters stand for election, and the longest round trip between them.
func (n *Node) SetTurns(order []model.NodeID, trip time.Duration) {
	n.events.Put(func() { n.core.SetTurns(order, trip) })
}

// NoteLost reports that the leader before this one was lost, and not merely held up.
func (n *Node) NoteLost() { n.events.Put(n.core.NoteLost) }
