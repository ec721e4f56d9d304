package successor

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
)

// Hearing is the need to hear the nodes that another voter hears.
func (l Leader) Hearing() Need {
	best := func() model.NodeID { return betterPlaced(l.View(), l.Roll(), l.ID) }
	return Need{
		Why:   "another voter hears nodes that this one does not",
		Lacks: func() bool { return best() != 0 },
		Has:   func(_ context.Context, n model.Node) bool { return n.ID == best() },
		Every: control.HeartbeatInterval,
		Lasts: time.Second, Again: time.Second, // two voters differ by less in noticing that a node is gone or back
	}
}

// betterPlaced returns a voter that hears more nodes than the leader, if those that the leader hears are
// too few to carry the feed, are stranded, or at most half as many. Otherwise it returns 0.
func betterPlaced(view *model.View, roll liveness.Roll, leader model.NodeID) (best model.NodeID) {
	own, stopped := roll.CountAlive(), roll.Stranded || view.LacksStores() || view.Taking(model.Ingest) == 0 || view.Taking(model.Edge) == 0
	most := own
	for _, n := range view.Nodes {
		hears := roll.Contacts[n.ID].Vitals.Hears
		if n.ID != leader && n.Voter && n.Takes(model.Sequencer) && hears > most && (stopped || hears >= 2*own) {
			best, most = n.ID, hears
		}
	}
	return best
}
