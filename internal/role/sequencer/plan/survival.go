package plan

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/catalog"
)

// Survey is what the loss of a zone is judged by.
type Survey struct {
	View    *model.View
	Vitals  func(model.NodeID) control.Vitals
	Behind  []model.NodeID         // voters that could not help to commit an entry now
	Extents iter.Seq[catalog.Kind] // without the drafts, which hold nothing that others do not
	Now     time.Duration          // log time
	// Settled is set once the stores have said what they hold.
	Settled bool
	// SoleOutlet, if set, is a voter outside whose zone none reaches the directory.
	SoleOutlet model.NodeID
}

// With these delays a link or a disk cannot carry the feed.
const deadLink, deadDisk = time.Second, time.Second

// Zones judges the loss of each zone that a member names. A node without a zone may be in any, and is lost with each.
func (s Survey) Zones() (zones []control.ZoneStatus) {
	var names []model.Zone
	for _, n := range s.View.Nodes {
		names = append(names, n.Zone)
	}
	slices.Sort(names)
	unlabelled := model.Count(s.View.Nodes, func(n model.Node) bool { return n.Zone == "" && !n.Down })
	for _, name := range model.Without(slices.Compact(names), "") {
		risks := s.risks(name, unlabelled > 0)
		if len(risks) > len(s.risks(name, false)) {
			risks = append(risks, fmt.Sprintf("%d nodes have no --zone, and may be in this one", unlabelled))
		}
		zones = append(zones, control.ZoneStatus{Name: name, Risks: risks})
	}
	return zones
}

func (s Survey) risks(zone model.Zone, withUnlabelled bool) (risks []string) {
	lost := func(n *model.Node) bool { return n.Zone == zone || n.Zone == "" && withUnlabelled }
	// after is the cluster without them. A demoted node would be given its work back.
	after := model.View{SyncCopies: s.View.SyncCopies, Nodes: slices.Clone(s.View.Nodes)}
	for i := range after.Nodes {
		n := &after.Nodes[i]
		n.Down, n.Relieved = n.Down || lost(n), 0
		if vitals := s.Vitals(n.ID); max(vitals.Troubled, vitals.Progress.Disk) >= deadDisk { // the view says so only when its copies are given up
			n.Failing = true
		}
	}
	if risks = s.shortages(&after); len(risks) == 0 && !s.connected(&after) {
		risks = append(risks, "the nodes that would be left do not reach each other: "+strings.Join(s.deadLinks(&after), ", "))
	}
	if outlet, known := s.View.Node(s.SoleOutlet); known && lost(&outlet) {
		risks = append(risks, "no voter that would be left reaches the directory")
	}
	switch {
	case s.View.Durable(func(n *model.Node) bool { return n.Takes(model.Store) && lost(n) }):
		risks = append(risks, "a new event may be synced only there")
	case !s.Settled:
		risks = append(risks, "the stores have yet to say what they hold")
	}
	if exposed := s.exposed(&after); exposed > 0 {
		risks = append(risks, fmt.Sprintf("%d extents would have no live copy", exposed))
	}
	return risks
}

func (s Survey) votes(n model.Node) bool {
	return n.Voter && !n.Down && !n.Resting && !slices.Contains(s.Behind, n.ID) && !s.Vitals(n.ID).Short
}

func (s Survey) shortages(after *model.View) (risks []string) {
	voters := model.Count(after.Nodes, func(n model.Node) bool { return n.Voter })
	if left := model.Count(after.Nodes, s.votes); left <= voters/2 {
		risks = append(risks, fmt.Sprintf("%d of %d voters would be left", left, voters))
	}
	if after.LacksStores() {
		risks = append(risks, "too few stores with room would be left")
	}
	for _, role := range []model.Roles{model.Ingest, model.Edge} {
		if after.Taking(role) == 0 {
			risks = append(risks, fmt.Sprintf("no %s node would be left", role))
		}
	}
	return risks
}

// connected reports whether some voter could lead enough nodes, among them a reader of hosts that reaches enough stores.
func (s Survey) connected(after *model.View) bool {
	return slices.ContainsFunc(after.Nodes, func(leader model.Node) bool {
		if !s.votes(leader) {
			return false
		}
		led := s.seenFrom(leader.ID, after)
		return len(s.shortages(led)) == 0 && slices.ContainsFunc(led.Nodes, func(reader model.Node) bool {
			return reader.Takes(model.Ingest) && !s.seenFrom(reader.ID, led).LacksStores()
		})
	})
}

// seenFrom has those down that a node does not reach.
func (s Survey) seenFrom(id model.NodeID, view *model.View) *model.View {
	seen := &model.View{SyncCopies: view.SyncCopies, Nodes: slices.Clone(view.Nodes)}
	for i, n := range seen.Nodes {
		seen.Nodes[i].Down = n.Down || s.parted(id, n.ID)
	}
	return seen
}

func (s Survey) parted(a, b model.NodeID) bool {
	waits := func(from, to model.NodeID) bool {
		return slices.ContainsFunc(s.Vitals(from).Progress.Links, func(l control.LinkDelay) bool { return l.Peer == to && l.Delay >= deadLink })
	}
	return waits(a, b) || waits(b, a)
}

// deadLinks names the first few between nodes that are up.
func (s Survey) deadLinks(view *model.View) (links []string) {
	const enough = 3
	for _, n := range view.Nodes {
		for _, link := range s.Vitals(n.ID).Progress.Links {
			if peer, member := view.Node(link.Peer); member && link.Delay >= deadLink && !n.Down && !peer.Down {
				links = append(links, min(n.Addr, peer.Addr)+" and "+max(n.Addr, peer.Addr))
			}
		}
	}
	slices.Sort(links)
	links = slices.Compact(links)
	return links[:min(len(links), enough)]
}

// exposed counts the extents with events that no store of a view is sure to have.
func (s Survey) exposed(after *model.View) (count int) {
	serves := map[model.NodeID]bool{}
	for _, n := range after.Nodes {
		serves[n.ID] = n.Serves()
	}
	gone := func(id model.NodeID) bool { return !serves[id] }
	for e := range s.Extents {
		switch {
		case e.Length == 0, model.Count(e.Whole, gone) < len(e.Whole):
		case e.Sealed && s.Now >= e.ReportsDue, model.Count(e.Stores, gone) >= min(len(e.Stores), after.SyncCopies): // those may be all that synced a record
			count += e.Count
		}
	}
	return count
}
