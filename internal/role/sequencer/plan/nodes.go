// Package plan holds the leader's decisions as pure functions: who is up, who
// lags, who votes, who reads each host, and where copies belong.
package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// DownAfter leaves time, within two seconds, to dial a dead node's hosts elsewhere.
const DownAfter = 600 * time.Millisecond

// Nodes returns the nodes whose entry in the view is missing or wrong. A member
// with no contact has been silent for unheard.
func Nodes(view *model.View, contacts map[model.NodeID]Contact, unheard time.Duration, voters []model.NodeID, judge *Judge) (changed []model.Node) {
	all := slices.Collect(maps.Values(contacts))
	if !slices.ContainsFunc(all, Contact.alive) {
		return nil // the leader misses even its own heartbeats, and nobody could take over
	}
	skews, jury := skewsOf(all), juryOfClocks(view, all)
	var nodes []model.Node
	consider := func(old model.Node) {
		n := old
		if c, heard := contacts[old.ID]; heard && c.alive() {
			n = c.Node
			n.Draining, n.Degraded, n.BadClock = old.Draining, old.Degraded, !c.Punctual && skews.wrong(c.Skew, old.BadClock, jury)
			n.FormerStore = !n.Roles.Has(model.Store) && c.Vitals.Stored > 0 && view.Reached(model.Version5)
		} else if heard || unheard > DownAfter || slices.ContainsFunc(all, func(c Contact) bool { return c.Node.Addr == old.Addr }) {
			n.Down = true
		}
		n.Voter = slices.Contains(voters, n.ID)
		nodes = append(nodes, n)
	}
	members := make(map[model.NodeID]bool, len(view.Nodes))
	for _, n := range view.Nodes {
		members[n.ID] = true
		consider(n)
	}
	for id, c := range contacts {
		if !members[id] && c.alive() {
			consider(model.Node{ID: id})
		}
	}
	for i, n := range judge.Apply(nodes, view.SyncCopies) {
		if i >= len(view.Nodes) || n != view.Nodes[i] {
			changed = append(changed, n)
		}
	}
	return changed
}

func (c Contact) alive() bool { return c.Silence <= DownAfter && !c.Gone }

// CountAlive is how many nodes are heard just now.
func CountAlive(contacts map[model.NodeID]Contact) int {
	return model.Count(slices.Collect(maps.Values(contacts)), Contact.alive)
}

// WordMayCome reports whether one of so many voters has yet to give its word, and is not known to be down.
func WordMayCome(view *model.View, contacts map[model.NodeID]Contact, words map[model.NodeID]bool, voters int) bool {
	return len(words)+model.Count(view.Nodes, func(n model.Node) bool {
		c, heard := contacts[n.ID]
		_, spoke := words[n.ID]
		return n.Voter && n.Down && !spoke && (!heard || !c.alive())
	}) < voters
}

// MayBeGone reports whether a proof that the node's process has ended would save time.
func (c Contact) MayBeGone() bool {
	return !c.Gone && c.Silence > 2*control.HeartbeatInterval && c.Silence < lostAfter
}

// skews are those of the nodes that are heard, in order.
type skews []time.Duration

func skewsOf(contacts []Contact) (all skews) {
	for _, c := range contacts {
		if c.alive() {
			all = append(all, c.Skew)
		}
	}
	slices.Sort(all)
	return all
}

// juryOfClocks is how many nodes have a say. Those that are heard can give a first verdict, if they are three, but must not overturn one in others' absence.
func juryOfClocks(view *model.View, contacts []Contact) int {
	if !slices.ContainsFunc(view.Nodes, func(n model.Node) bool { return n.BadClock }) {
		return max(model.Count(contacts, Contact.alive), 3)
	}
	return len(view.Nodes) + model.Count(contacts, func(c Contact) bool {
		_, member := view.Node(c.Node.ID)
		return !member && c.alive()
	})
}

// wrong judges a clock by the median, if most of a jury have that time. Otherwise a verdict stands until all that are heard agree.
func (s skews) wrong(skew time.Duration, was bool, jury int) bool {
	agrees := func(skew time.Duration) bool { return (skew - s[len(s)/2]).Abs() <= model.MaxSkew }
	if model.Count(s, agrees) <= jury/2 {
		return was && s[len(s)-1]-s[0] > model.MaxSkew
	}
	return !agrees(skew)
}

// Superseded reports whether a node is down and a new one runs at its address. From Version5 on, the state tells that from a member that has moved there.
func Superseded(view *model.View, n model.Node) bool {
	return n.Down && (n.WrittenOff || !view.Reached(model.Version5)) &&
		slices.ContainsFunc(view.Nodes, func(other model.Node) bool { return other.Addr == n.Addr && !other.Down })
}

// Ailing returns the nodes whose sequencers have been unable to work for longer than patience.
func Ailing(contacts map[model.NodeID]Contact, patience time.Duration) (ailing []model.NodeID) {
	for id, c := range contacts {
		if c.Ailing > patience {
			ailing = append(ailing, id)
		}
	}
	return ailing
}

// Unstored returns the readers of hosts whose events wait for stores that are up and have room.
func Unstored(view *model.View, contacts map[model.NodeID]Contact) (readers []model.NodeID) {
	for _, n := range view.Nodes {
		if n.Takes(model.Ingest) && contacts[n.ID].Vitals.Unstored && !view.LacksStores() {
			readers = append(readers, n.ID)
		}
	}
	return readers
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
