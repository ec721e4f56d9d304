package members

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// idleTime is ample for a writer to submit what it has stored.
const idleTime = 2 * time.Second

// ErrBatchOrder means that a batch came before the one that precedes it.
var ErrBatchOrder = errors.New("batch out of order")

// OpenExtent issues an extent to a session or, with Session 0, to the leader for order records.
type OpenExtent struct {
	Node    model.NodeID
	Session model.Session
	Stores  []model.NodeID
}

func (m *Machine) BeginSession(id model.NodeID) (model.Session, error) {
	n := m.nodes[id]
	if n == nil {
		return 0, fmt.Errorf("node %s: %w", id, control.ErrNotFound)
	}
	m.endSession(n)
	m.Totals.LastSession++
	n.Session = m.Totals.LastSession
	return n.Session, nil
}

func (m *Machine) endSession(n *Row) {
	m.storage.SealBelow(n.Open, m.Totals.LastExtent+1)
	n.Session, n.LastBatch, n.Open, m.dirty[n.ID] = 0, 0, nil, true
}

// InSession returns the node if that is its open session.
func (m *Machine) InSession(id model.NodeID, session model.Session) *Row {
	if n := m.nodes[id]; n != nil && n.Session == session && session != 0 {
		return n
	}
	return nil
}

// EndLeftSessions ends those of the nodes that have given up the role ingest, which would leave their extents open for good.
func (m *Machine) EndLeftSessions() {
	for _, n := range m.nodes {
		if n.Session != 0 && !n.Roles.Has(model.Ingest) && m.Reached(model.Version5) {
			m.endSession(n)
		}
	}
}

// EndSessions ends every node's.
func (m *Machine) EndSessions() {
	for _, id := range slices.Sorted(maps.Keys(m.nodes)) {
		m.endSession(m.nodes[id])
	}
}

// TakeBatch moves a session on, and reports whether the batch is its next.
func (m *Machine) TakeBatch(b *model.Batch) (isNext bool, err error) {
	n := m.InSession(b.Node, b.Session)
	switch {
	case n == nil:
		return false, control.ErrSessionOver
	case b.Number <= n.LastBatch:
		return false, nil
	case b.Number != n.LastBatch+1:
		return false, ErrBatchOrder
	case b.Location.Length > 0 && (!slices.Contains(n.Open, b.Location.Extent) || m.Reached(model.Version6) && !m.storage.Readable(b.Location.Extent)):
		m.endSession(n) // the next stores the batch again
		return false, control.ErrSessionOver
	}
	n.LastBatch = b.Number
	m.dirty[n.ID] = true
	n.Open = m.storage.SealBelow(n.Open, b.Location.Extent)
	if b.Location.Length > 0 {
		m.storage.Extend(b.Location)
	}
	return true, nil
}

func (m *Machine) OpenExtent(o *OpenExtent) (model.Extent, error) {
	owned := &m.Totals.OrderExtents
	if o.Session != 0 {
		n := m.InSession(o.Node, o.Session)
		if n == nil {
			return model.Extent{}, control.ErrSessionOver
		}
		owned, m.dirty[n.ID] = &n.Open, true
	}
	e := m.storage.Issue(o.Stores)
	*owned = append(*owned, e.ID)
	return e.Extent, nil
}

// SealIdle does for writers that find no room what their next batch would do. Each keeps its last two
// extents if it has claimed nothing in them, since to claim in a sealed one ends its session.
func (m *Machine) SealIdle() {
	for _, n := range m.nodes {
		var limit model.ExtentID
		for i, id := range n.Open {
			e := m.storage.Row(id)
			if e.Length > 0 && m.Totals.Now-e.Used < idleTime {
				break
			}
			if e.Length > 0 || i < len(n.Open)-2 {
				limit, m.dirty[n.ID] = id+1, true
			}
		}
		n.Open = m.storage.SealBelow(n.Open, limit)
	}
}
