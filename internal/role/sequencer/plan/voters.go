package plan

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Ailing returns the nodes whose sequencers have been unable to work for longer than patience.
func Ailing(contacts map[model.NodeID]Contact, patience time.Duration) (ailing []model.NodeID) {
	for id, c := range contacts {
		if c.Ailing > patience {
			ailing = append(ailing, id)
		}
	}
	return ailing
}

// Deafness is since when each voter has been up without answering its leader. The zero value is ready.
type Deafness struct{ since map[model.NodeID]time.Time }

// Lasting takes the members that do not answer, and returns the voters that have not for longer than patience.
func (d *Deafness) Lasting(view *model.View, deaf []model.NodeID, now time.Time, patience time.Duration) (lasting []model.NodeID) {
	known := d.since
	d.since = map[model.NodeID]time.Time{}
	for _, n := range view.Nodes {
		if n.Voter && !n.Down && slices.Contains(deaf, n.ID) {
			if d.since[n.ID] = cmp.Or(known[n.ID], now); now.Sub(d.since[n.ID]) > patience {
				lasting = append(lasting, n.ID)
			}
		}
	}
	return lasting
}

// PassedOver is the spares that did not answer when they were to be seated. The zero value is ready.
type PassedOver struct{ ids, deaf []model.NodeID }

// Mark takes the members that do not answer, and returns a view for Voters, in which such spares count as demoted.
// If one of those has been chosen and fails again, no better was left, and the others get another chance.
func (p *PassedOver) Mark(view *model.View, deaf []model.NodeID) *model.View {
	deaf = slices.DeleteFunc(slices.Clone(deaf), func(id model.NodeID) bool { n, _ := view.Node(id); return n.Voter })
	for _, id := range deaf {
		switch {
		case slices.Contains(p.deaf, id): // it is still the same try
		case slices.Contains(p.ids, id):
			p.ids = slices.Clone(deaf)
		default:
			p.ids = append(p.ids, id)
		}
	}
	p.deaf = deaf
	marked := new(*view)
	marked.Nodes = slices.Clone(view.Nodes)
	for i, n := range marked.Nodes {
		if slices.Contains(p.ids, n.ID) {
			marked.Nodes[i].Degraded = slowLinks
		}
	}
	return marked
}

// Favouring returns a view for Voters in which a node keeps its seat before its equals, so that no election is needed.
func Favouring(view *model.View, leader model.Node) *model.View {
	favoured := new(*view)
	favoured.Nodes = slices.Insert(slices.DeleteFunc(slices.Clone(view.Nodes), func(n model.Node) bool { return n.ID == leader.ID }), 0, leader)
	return favoured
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
