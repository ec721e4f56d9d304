// Package liveness says whether each node is alive and keeps up. There are two kinds of evidence: what a node
// sends to the voters (heartbeats.go), and how promptly it answers its peers' probes (lag.go, links.go).
// Load may cause no verdict, and budget.go tells it from a fault. A Monitor takes it all. Its verdicts go into the view, and all else is read from its Roll.
//
// It does no I/O and reads no clock. Only Raft keeps a timer of its own, since it must work with no leader.
package liveness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// After DownAfter of silence or lateness a node takes no more work, and after LostAfter it has none left.
// Those leave time, within two seconds, to dial its busy hosts elsewhere, and then all.
const DownAfter, LostAfter = 600 * time.Millisecond, 1300 * time.Millisecond

// verdicts takes a member with no contact to have been silent for unheard.
func verdicts(view *model.View, contacts map[model.NodeID]Contact, unheard time.Duration, voters []model.NodeID, judge *Judge) (changed []model.Node) {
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
			n.Draining, n.Degraded, n.Relieved, n.BadClock = old.Draining, old.Degraded, old.Relieved, n.BadClock && fewBad
			n.Succeeds = cmp.Or(old.Succeeds, n.Succeeds)
			n.FormerStore = !n.Roles.Has(model.Store) && c.Vitals.Stored > 0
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
	for i, n := range nodes { // the state writes off only those whose successors join
		nodes[i].WrittenOff = n.WrittenOff || n.Down && slices.ContainsFunc(nodes, func(own model.Node) bool { return n.StoodInFor(own) })
	}
	for i, n := range judge.Apply(nodes, view.SyncCopies) {
		if i >= len(view.Nodes) || n != view.Nodes[i] {
			changed = append(changed, n)
		}
	}
	return changed
}

func (c Contact) alive() bool { return c.Silence <= DownAfter && !c.Gone }
