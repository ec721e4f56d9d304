package state

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// hostChanges remembers, for each node, when the hosts that it reads or has read
// last changed. Telling a node what is new then takes no look at other nodes' hosts.
type hostChanges struct {
	from, version uint64 // it covers the entries after from
	byNode        map[model.NodeID]*nodeChanges
}

type nodeChanges struct {
	version uint64
	changed map[*hostRow]uint64
}

func (n *hostChanges) add(h *hostRow, index uint64) {
	changes := n.byNode[h.Node]
	if changes == nil {
		changes = &nodeChanges{changed: map[*hostRow]uint64{}}
		n.byNode[h.Node] = changes
	}
	n.version, changes.version, changes.changed[h] = index, index, index
}

// unassigned is the last entry that changed a host which no node reads.
func (n *hostChanges) unassigned() uint64 {
	if changes := n.byNode[0]; changes != nil {
		return changes.version
	}
	return 0
}

// Assignments tells a node what has changed among its hosts.
func (m *Machine) Assignments(r *control.AssignmentsRequest) (*control.AssignmentsReply, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.inSession(r.Node, r.Session) == nil {
		return nil, control.ErrSessionOver
	}
	reply := &control.AssignmentsReply{Version: m.totals.Applied}
	report := func(h *hostRow) {
		if h.Node == r.Node {
			reply.Hosts = append(reply.Hosts, h.export(m.totals.Now))
		} else if r.Since > 0 {
			reply.Gone = append(reply.Gone, h.ID)
		}
	}
	if r.Since == 0 || r.Since < m.changes.from {
		for _, h := range m.hosts {
			report(h)
		}
	} else if changes := m.changes.byNode[r.Node]; changes != nil && changes.version > r.Since {
		for h, index := range changes.changed {
			if index > r.Since {
				report(h)
			}
		}
	}
	slices.SortFunc(reply.Hosts, func(a, b model.Host) int { return cmp.Compare(b.Cost(), a.Cost()) })
	return reply, nil
}
