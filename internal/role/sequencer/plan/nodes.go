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
	// A node with a bad clock reads no hosts, which must not leave the work to a few.
	readers := slices.DeleteFunc(slices.Clone(all), func(c Contact) bool { return !c.alive() || !c.Node.Roles.Has(model.Ingest) })
	fewBad := model.Count(readers, func(c Contact) bool { return c.Node.BadClock }) <= len(readers)/2
	var nodes []model.Node
	consider := func(old model.Node) {
		n := old
		if c, heard := contacts[old.ID]; heard && c.alive() {
			n = c.Node
			n.Draining, n.Degraded, n.BadClock = old.Draining, old.Degraded, n.BadClock && fewBad
			n.Succeeds = cmp.Or(old.Succeeds, n.Succeeds)
			n.FormerStore = !n.Roles.Has(model.Store) && c.Vitals.Stored > 0 && view.Reached(model.Version5)
		} else if heard || unheard > DownAfter || slices.ContainsFunc(all, func(c Contact) bool { return c.Node.Addr == old.Addr }) {
			n.Down = true
		}
		if !view.Reached(model.Version6) {
			n.Zone, n.Fresh, n.Succeeds = "", false, 0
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

// MayBeGone reports whether a proof that the node's process has ended would save time.
func (c Contact) MayBeGone() bool {
	return !c.Gone && c.Silence > 2*control.HeartbeatInterval && c.Silence < lostAfter
}

// Superseded reports whether a node is down and a new one runs at its address. From Version5 on, the state tells that from a member that has moved there.
func Superseded(view *model.View, n model.Node) bool {
	return n.Down && (n.WrittenOff || !view.Reached(model.Version5)) &&
		slices.ContainsFunc(view.Nodes, func(other model.Node) bool { return other.Addr == n.Addr && !other.Down })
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
