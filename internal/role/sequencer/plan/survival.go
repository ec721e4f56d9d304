package plan

import (
	"fmt"
	"iter"
	"slices"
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
}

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
	}
	voters := model.Count(after.Nodes, func(n model.Node) bool { return n.Voter })
	if left := model.Count(after.Nodes, func(n model.Node) bool {
		return n.Voter && !n.Down && !n.Resting && !slices.Contains(s.Behind, n.ID) && !s.Vitals(n.ID).Short
	}); left <= voters/2 {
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
