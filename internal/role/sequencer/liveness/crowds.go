package liveness

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A crowd excuses a late node as an edge, since its demotion would only pass the consumers on, and with them the delay.
// As a store or the leader it delays every event, so it loses that work if others have room for it.

// throng is the number of consumers that make a crowd: a third more than an edge would have if none were away.
func throng(view *model.View, contacts map[model.NodeID]Contact) int {
	consumers, edges := 0, 0
	for _, n := range view.Nodes {
		if c := contacts[n.ID]; n.Roles.Has(model.Edge) && !view.Far(n) {
			if edges++; c.alive() {
				consumers += c.Vitals.Consumers
			}
		}
	}
	return max(largeCrowd, 4*consumers/max(3*edges, 1))
}

func (r reports) dispensableStores(view *model.View) map[model.NodeID]bool {
	crowded := map[model.NodeID]bool{}
	for _, n := range view.Nodes {
		if r.crowded[n.ID] && n.Roles.Has(model.Store) {
			crowded[n.ID] = true
		}
	}
	hasRoom := func(n model.Node) bool {
		_, judged := r.progress[n.ID]
		return judged && !crowded[n.ID] && n.Takes(model.Store) && !n.Full
	}
	if !view.Durable(func(n *model.Node) bool { return hasRoom(*n) }) || model.Count(view.Nodes, hasRoom) < othersPerHopeless*len(crowded) {
		return nil
	}
	return crowded
}

// compareCrowds takes no stalls off the probes. Those would hide a starved leader, whose own feed is never behind.
func (r reports) compareCrowds(all links, floor time.Duration) {
	for id := range r.dispensable {
		if len(all[id]) < 2 {
			continue
		}
		if delay := all.charge([]model.NodeID{id}); isLate(delay, all.usual(), max(floor, feedFloor), false) {
			r.blame(id, slowCrowd, min(delay, severe))
		}
	}
}
