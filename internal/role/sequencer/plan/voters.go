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
	marked := &model.View{Nodes: slices.Clone(view.Nodes)}
	for i, n := range marked.Nodes {
		if slices.Contains(p.ids, n.ID) {
			marked.Nodes[i].Degraded = slowLinks
		}
	}
	return marked
}

// Voters chooses up to five voters. One that is lost or ails keeps its seat until a better
// node can take it, so the quorum never shrinks because nodes are down.
func Voters(view *model.View, lost map[model.NodeID]bool, ailing ...model.NodeID) []model.Node {
	var candidates []model.Node
	for _, n := range view.Nodes {
		if n.Roles.Has(model.Sequencer) && !n.Draining && !Superseded(view, n) && (n.Voter || !n.Down) {
			candidates = append(candidates, n)
		}
	}
	const spare, slow, unwell, gone = 1, 2, 4, 8
	rank := func(n model.Node) (rank int) {
		if lost[n.ID] {
			return gone
		}
		if !n.Voter {
			rank += spare
		}
		if !n.Voter && n.Degraded != "" { // it might never catch up
			rank += slow
		}
		if slices.Contains(ailing, n.ID) {
			rank += unwell
		}
		return rank
	}
	slices.SortStableFunc(candidates, func(a, b model.Node) int { return cmp.Compare(rank(a), rank(b)) })
	seats := min(len(candidates), 5)
	if seats == 4 {
		seats = 3
	}
	// Five candidates of which one is lost are a cluster of three with a new spare,
	// or a cluster of five that waits for one.
	unfit := unwell
	if slices.ContainsFunc(view.Nodes, func(n model.Node) bool { return n.Voter && n.Draining }) {
		unfit = slow // it could leave only once the fifth has caught up
	}
	if sitting := model.Count(candidates, func(n model.Node) bool { return n.Voter }); seats == 5 && sitting < 5 && rank(candidates[4]) >= unfit {
		seats = 3
	}
	return candidates[:seats]
}
