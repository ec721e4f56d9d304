package plan

import (
	"driftwood.example/driftwood/internal/cluster/model"
)

// BetterPlaced returns a voter that hears more nodes than the leader, if those that the leader hears are
// too few to carry the feed, are stranded, or at most half as many. Otherwise it returns 0.
func BetterPlaced(view *model.View, contacts map[model.NodeID]Contact, leader model.NodeID, stranded bool) (best model.NodeID) {
	own, stopped := CountAlive(contacts), stranded || view.LacksStores() || view.Taking(model.Ingest) == 0 || view.Taking(model.Edge) == 0
	most := own
	for _, n := range view.Nodes {
		hears := contacts[n.ID].Vitals.Hears
		if n.ID != leader && n.Voter && n.Takes(model.Sequencer) && hears > most && (stopped || hears >= 2*own) {
			best, most = n.ID, hears
		}
	}
	return best
}

// Heirs are the voters to which a demoted leader may hand over. One that is late itself, as in the same zone, would only do so again.
func Heirs(view *model.View, standings map[model.NodeID]Standing, leader model.NodeID) (heirs []model.NodeID) {
	for _, n := range view.Nodes {
		if n.ID != leader && n.Voter && n.Takes(model.Sequencer) && standings[n.ID].Debt < DownAfter/2 {
			heirs = append(heirs, n.ID)
		}
	}
	return heirs
}
