package hosts

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Assignment gives a host to a node.
type Assignment struct {
	_    struct{} `cbor:",toarray"`
	Host model.HostID
	Node model.NodeID
}

// Assigned returns the host if the node still reads it under that assignment.
func (m *Machine) Assigned(node model.NodeID, id model.HostID, assignment uint32) *Row {
	if h := m.ByID(id); h != nil && h.Node == node && h.Assignment == assignment {
		return h
	}
	return nil
}

func (m *Machine) Assign(assignments []Assignment) {
	for _, a := range assignments {
		if h := m.ByID(a.Host); h != nil && !h.banned() && h.Admission == admitted {
			m.setReader(h, a.Node)
		}
	}
}

// ReadAgain has the host read from one of its events on, under a new assignment.
func (m *Machine) ReadAgain(h *Row, seq int64) {
	m.setPosition(h, model.StreamPosition{Epoch: h.Position.Epoch, Cursor: seq - 1})
	m.setReader(h, h.Node)
}

func (m *Machine) setReader(h *Row, node model.NodeID) {
	m.changeHost(h) // so that the node that loses it hears too
	h.Node = node
	h.Assignment++
	m.changeHost(h)
}

// hostChanges remembers, for each node, when the hosts that it reads or has read
// last changed. Telling a node what is new then takes no look at other nodes' hosts.
type hostChanges struct {
	from, version uint64 // it covers the entries after from
	byNode        map[model.NodeID]*nodeChanges
}

type nodeChanges struct {
	version uint64
	changed map[*Row]uint64
}

func (n *hostChanges) add(h *Row, index uint64) {
	changes := n.byNode[h.Node]
	if changes == nil {
		changes = &nodeChanges{changed: map[*Row]uint64{}}
		n.byNode[h.Node] = changes
	}
	n.version, changes.version, changes.changed[h] = index, index, index
}

// Versions returns the last entries that changed any host, and one which no node reads.
func (m *Machine) Versions() (all, unassigned uint64) {
	if changes := m.changes.byNode[0]; changes != nil {
		unassigned = changes.version
	}
	return m.changes.version, unassigned
}

// assignmentsPage is how many ids a page covers.
const assignmentsPage = 2048

// Assignments tells a node what has changed among its hosts.
func (m *Machine) Assignments(r *control.AssignmentsRequest) *control.AssignmentsReply {
	reply := &control.AssignmentsReply{Version: m.Totals.Applied}
	report := func(h *Row) {
		if h.Node == r.Node {
			reply.Hosts = append(reply.Hosts, h.export(m.Totals.Now))
		} else if r.Since > 0 {
			reply.Gone = append(reply.Gone, h.ID)
		}
	}
	pageEnd := r.Page
	if r.Page != 0 {
		if pageEnd, reply.History = r.Page+assignmentsPage, m.Totals.History.ID; m.ByID(pageEnd) != nil {
			reply.NextPage = pageEnd
		}
		for id := r.Page; id < pageEnd && m.ByID(id) != nil; id++ {
			report(m.ByID(id))
		}
	}
	if r.Since == 0 && r.Page != 0 {
		for h := m.nextRow(pageEnd, 0, 0); h != nil; h = m.nextRow(h.ID+1, 0, 0) {
			report(h)
		}
	} else if r.Since == 0 || r.Since < m.changes.from {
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
	return reply
}
