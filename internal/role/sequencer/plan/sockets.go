package plan

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// freeSockets holds what is left on each reader that has said how many it has. It is negative where hosts must take turns.
type freeSockets struct {
	readers []model.NodeID
	free    map[model.NodeID]int
}

func (s freeSockets) add(id model.NodeID, sockets int) {
	if _, known := s.free[id]; known {
		s.free[id] += sockets
	}
}

// instead returns the reader with the most free sockets, if this one has too few and that one has any.
func (s freeSockets) instead(id model.NodeID) model.NodeID {
	if s.free[id] >= 0 {
		return id
	}
	best := slices.MaxFunc(s.readers, func(a, b model.NodeID) int { return cmp.Compare(s.free[a], s.free[b]) })
	if s.free[best] <= 0 {
		return id
	}
	return best
}

// FitSockets amends moves so that no host waits for a socket while another reader has one, however little that reader is trusted.
func FitSockets(view *model.View, hosts []HostLoad, moves []state.Assignment, contacts map[model.NodeID]Contact) (fitted []state.Assignment) {
	s, reads := freeSockets{free: map[model.NodeID]int{}}, map[model.NodeID]bool{}
	for _, n := range view.Nodes {
		reads[n.ID] = n.Takes(model.Ingest)
		if sockets := contacts[n.ID].Vitals.Progress.Sockets; reads[n.ID] && sockets > 0 {
			s.readers, s.free[n.ID] = append(s.readers, n.ID), sockets
		}
	}
	planned := make(map[model.HostID]model.NodeID, len(moves))
	for _, move := range moves {
		planned[move.Host] = move.Node
	}
	for _, h := range hosts {
		s.add(cmp.Or(planned[h.ID], h.Node), -1)
	}
	place := func(h HostLoad, from, to model.NodeID) {
		s.add(from, 1)
		s.add(to, -1)
		planned[h.ID] = to
	}
	// Hosts that move anyway go first, since they have no connection to lose.
	for _, h := range hosts {
		switch to := planned[h.ID]; {
		case s.free[to] >= 0 || !h.quiet():
		case reads[h.Node]:
			place(h, to, h.Node)
		default:
			place(h, to, s.instead(to))
		}
	}
	for _, h := range slices.Backward(hosts) {
		if to := s.instead(h.Node); to != h.Node && h.quiet() && planned[h.ID] == 0 {
			place(h, h.Node, to)
		}
	}
	for _, h := range hosts {
		if to := planned[h.ID]; to != 0 && to != h.Node {
			fitted = append(fitted, state.Assignment{Host: h.ID, Node: to})
		}
	}
	return fitted
}
