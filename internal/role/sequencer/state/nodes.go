package state

import (
	"fmt"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// maxSyncCopies is how many stores sync a batch in a cluster that has that many.
const maxSyncCopies = 2

func (m *Machine) setNodes(nodes []model.Node) {
	for _, node := range nodes {
		if slices.Contains(m.policy.Removed, node.ID) {
			continue
		}
		n := m.nodes[node.ID]
		if n == nil {
			n = new(nodeRow)
			m.nodes[node.ID] = n
		}
		n.Node, m.dirty.nodes[node.ID] = node, true
		if node.Down {
			m.endSession(n)
		}
	}
	// Only the removal of a node lowers this.
	m.totals.SyncCopies = max(m.totals.SyncCopies, m.possibleSyncCopies())
	m.totals.ViewVersion = m.totals.Applied
}

func (m *Machine) possibleSyncCopies() int {
	stores := model.Count(slices.Collect(maps.Values(m.nodes)), func(n *nodeRow) bool { return n.Roles.Has(model.Store) })
	return min(max(stores, 1), maxSyncCopies)
}

func (m *Machine) removeNode(r *RemoveNode) {
	n := m.nodes[r.ID]
	if n == nil {
		return
	}
	m.endSession(n)
	delete(m.nodes, r.ID)
	m.totals.ViewVersion = m.totals.Applied
	if r.ForGood {
		m.policy.Removed, m.dirty.policy = append(slices.Clip(m.policy.Removed), r.ID), true
		m.totals.SyncCopies = m.possibleSyncCopies()
	}
	m.fileChanges()
	for held := range m.Catalog().HeldBy(r.ID) {
		e := m.extents[held.ID]
		e.Stores, e.Whole = without(e.Stores, r.ID), without(e.Whole, r.ID)
		m.changeExtent(e)
	}
}

// disband forgets every member, and so all that a restored state believes of where files are. The
// stores that return say what they have, and an extent that none has is left without a store.
func (m *Machine) disband() {
	for _, id := range slices.Sorted(maps.Keys(m.nodes)) {
		m.removeNode(&RemoveNode{ID: id})
	}
	m.totals.SyncCopies = m.possibleSyncCopies()
}

func (m *Machine) beginSession(id model.NodeID) (model.Session, error) {
	n := m.nodes[id]
	if n == nil {
		return 0, fmt.Errorf("node %s: %w", id, control.ErrNotFound)
	}
	m.endSession(n)
	m.totals.LastSession++
	n.Session = m.totals.LastSession
	return n.Session, nil
}

func (m *Machine) endSession(n *nodeRow) {
	m.sealBelow(n.Open, m.totals.LastExtent+1)
	n.Session, n.LastBatch, n.Open, m.dirty.nodes[n.ID] = 0, 0, nil, true
}

// inSession returns the node if that is its open session.
func (m *Machine) inSession(id model.NodeID, session model.Session) *nodeRow {
	if n := m.nodes[id]; n != nil && n.Session == session && session != 0 {
		return n
	}
	return nil
}
