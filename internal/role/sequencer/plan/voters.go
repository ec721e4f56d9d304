// Package plan holds the leader's decisions as pure functions: who votes, who reads each host, and where copies belong.
package plan

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
)

// Seats chooses the voters for a leader, which keeps its seat before its equals. One whose sequencer has not worked,
// or has not answered the leader, for longer than patience ails. A spare that does not answer counts as demoted.
// Of equal spares the one that sat last comes first, since it may need no snapshot.
func Seats(view *model.View, leader model.Node, roll liveness.Roll, patience time.Duration, lastSat map[model.NodeID]time.Time) []model.Node {
	ranked := new(*view)
	ranked.Nodes = slices.Insert(slices.DeleteFunc(slices.Clone(view.Nodes), func(n model.Node) bool { return n.ID == leader.ID }), 0, leader)
	slices.SortStableFunc(ranked.Nodes[1:], func(a, b model.Node) int { return lastSat[b.ID].Compare(lastSat[a.ID]) })
	var ailing []model.NodeID
	for i, n := range ranked.Nodes {
		unanswered := roll.Unanswered(n.ID, leader.ID) - liveness.LostAfter
		if unanswered > 0 {
			ranked.Nodes[i].Degraded = "it does not answer"
		}
		if max(roll.Contacts[n.ID].Ailing, unanswered) > patience {
			ailing = append(ailing, n.ID)
		}
	}
	lost := NewStores(view, roll, patience).Lost
	for _, n := range view.Nodes {
		if n.Voter && slices.ContainsFunc(view.Nodes, func(heir model.Node) bool { return heir.InheritsSeatOf(n) }) {
			lost[n.ID] = true
		}
	}
	return Voters(ranked, lost, ailing...)
}

// fitness orders the candidates for a seat.
type fitness int

const (
	fit  fitness = iota
	slow         // a demoted spare, which might never catch up
	unwell
	unwellAndSlow
	gone
)

// Voters chooses up to five voters, the fittest first, and among those as evenly over the zones as it can. One that is
// lost or ails keeps its seat until a better node can take it, so the quorum never shrinks because nodes are down.
func Voters(view *model.View, lost map[model.NodeID]bool, ailing ...model.NodeID) []model.Node {
	fitnessOf := func(n *model.Node) (f fitness) {
		if lost[n.ID] {
			return gone
		}
		if !n.Voter && n.Degraded != "" {
			f += slow
		}
		if slices.Contains(ailing, n.ID) {
			f += unwell
		}
		return f
	}
	var sitting, spares [gone + 1][]*model.Node
	voters := 0
	for i := range view.Nodes {
		switch n := &view.Nodes[i]; {
		case !n.Roles.Has(model.Sequencer) || n.Draining || Superseded(view, *n):
		case n.Voter:
			sitting[fitnessOf(n)], voters = append(sitting[fitnessOf(n)], n), voters+1
		case !n.Down:
			spares[fitnessOf(n)] = append(spares[fitnessOf(n)], n)
		}
	}
	var best []*model.Node
	for f := range gone + 1 {
		best = model.Disperse(best, 5, sitting[f], spares[f])
	}
	unfit := unwell
	if slices.ContainsFunc(view.Nodes, func(n model.Node) bool { return n.Voter && n.Draining }) {
		unfit = slow // it could leave only once the fifth has caught up
	}
	outlastAnyZone := func(seats []*model.Node) bool {
		return !slices.ContainsFunc(seats, func(in *model.Node) bool {
			return in.Zone != "" && model.Count(seats, func(n *model.Node) bool { return n.Zone != in.Zone && fitnessOf(n) < unwell }) <= len(seats)/2
		})
	}
	switch {
	case len(best) < 4:
	case len(best) == 4,
		// Five candidates of which one is lost are a cluster of three with a new spare, or a cluster of five that waits for one.
		voters < 5 && fitnessOf(best[4]) >= unfit,
		!outlastAnyZone(best) && outlastAnyZone(best[:3]) && !slices.ContainsFunc(best[:3], func(n *model.Node) bool { return n.Zone == "" }):
		best = best[:3]
	}
	seated := make([]model.Node, len(best))
	for i, n := range best {
		seated[i] = *n
	}
	return seated
}
