package placement

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// suspectZone is a zone in which a store has just not answered. Its stores fail together, and each
// would have to be waited for in turn, so no extent begins there until the leader has had time to judge them.
type suspectZone struct {
	zone  model.Zone
	until time.Time
}

func (d suspectZone) covers(n *model.Node) bool { return d.zone != "" && n.Zone == d.zone }

// suspectZoneOf does nothing unless the other zones can hold every copy.
func (m *Machine[T]) suspectZoneOf(store model.NodeID, now time.Time) {
	node, _ := m.view.Node(store)
	elsewhere := m.view.Spread(func(n *model.Node) bool { return m.isGood(n) && n.Zone != node.Zone })
	if m.suspect.zone == "" && elsewhere.Covers(m.view.Need().Max(model.Spread{Stores: model.Copies})) {
		m.suspect = suspectZone{node.Zone, now.Add(urgentPenalty)}
	}
}

func (m *Machine[T]) suspects() (stores []model.NodeID) {
	for i := range m.view.Nodes {
		if n := &m.view.Nodes[i]; m.suspect.covers(n) {
			stores = append(stores, n.ID)
		}
	}
	return stores
}

func (m *Machine[T]) isSuspect(store model.NodeID) bool {
	return m.suspect.zone != "" && slices.Contains(m.suspects(), store)
}
