package state

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// hostNews remembers, for each node, when the hosts that it reads or has read
// last changed. Telling a node what is new then takes no look at other nodes' hosts.
type hostNews struct {
	from, version uint64 // it covers the entries after from
	byNode        map[model.NodeID]*nodeNews
}

type nodeNews struct {
	version uint64
	changed map[*hostRow]uint64
}

func newHostNews(applied uint64) hostNews {
	return hostNews{from: applied, version: applied, byNode: map[model.NodeID]*nodeNews{}}
}

func (n *hostNews) add(h *hostRow, index uint64) {
	news := n.byNode[h.Node]
	if news == nil {
		news = &nodeNews{changed: map[*hostRow]uint64{}}
		n.byNode[h.Node] = news
	}
	n.version, news.version, news.changed[h] = index, index, index
}

// unassigned is the last entry that changed a host which no node reads.
func (n *hostNews) unassigned() uint64 {
	if news := n.byNode[0]; news != nil {
		return news.version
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
	if r.Since == 0 || r.Since < m.news.from {
		for _, h := range m.hosts {
			report(h)
		}
	} else if news := m.news.byNode[r.Node]; news != nil && news.version > r.Since {
		for h, index := range news.changed {
			if index > r.Since {
				report(h)
			}
		}
	}
	slices.SortFunc(reply.Hosts, model.BusiestFirst)
	return reply, nil
}
