package plan

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	// idleWeight is what a silent host costs, in recent events.
	idleWeight = 4
	// smallLoad is about 100 events a second.
	smallLoad = 4000
	// maxMoves bounds one round of rebalancing, since each move is a redial.
	maxMoves = 1000
)

// HostLoad is a host that should be read.
type HostLoad struct {
	ID   model.HostID
	Node model.NodeID
	Load uint64
}

func (h HostLoad) weight() int64 { return int64(h.Load) + idleWeight }

type reader struct {
	id     model.NodeID
	weight int64
	hosts  []HostLoad
}

func byWeight(a, b *reader) int { return cmp.Compare(a.weight, b.weight) }

func heaviestFirst(a, b HostLoad) int { return cmp.Compare(b.Load, a.Load) }

// Hosts gives each host that has no working reader to the least loaded one.
// With rebalance it also evens out readers whose loads are far apart.
func Hosts(view *model.View, hosts []HostLoad, rebalance bool) (moves []state.Assignment) {
	var readers []*reader
	byID := map[model.NodeID]*reader{}
	anyAble := slices.ContainsFunc(view.Nodes, func(n model.Node) bool { return n.Takes(model.Ingest) && !n.Stranded })
	for _, n := range view.Nodes {
		if n.Takes(model.Ingest) && (!n.Stranded || !anyAble) {
			byID[n.ID] = &reader{id: n.ID}
			readers = append(readers, byID[n.ID])
		}
	}
	if len(readers) == 0 {
		return nil
	}
	var orphans []HostLoad
	for _, h := range hosts {
		if r := byID[h.Node]; r != nil {
			r.weight, r.hosts = r.weight+h.weight(), append(r.hosts, h)
		} else {
			orphans = append(orphans, h)
		}
	}
	slices.SortStableFunc(orphans, heaviestFirst)
	for _, h := range orphans {
		r := slices.MinFunc(readers, byWeight)
		r.weight += h.weight()
		moves = append(moves, state.Assignment{Host: h.ID, Node: r.id})
	}
	if len(moves) == 0 && rebalance {
		return even(readers)
	}
	return moves
}

// farApart is more patient with light loads, which are noisy and hurt nobody.
func farApart(heavy, light int64) bool {
	return heavy > 2*light || (heavy*5 > light*6 && heavy-light > smallLoad)
}

// even moves hosts off the readers that carry much more than the lightest.
func even(readers []*reader) (moves []state.Assignment) {
	for _, from := range slices.SortedFunc(slices.Values(readers), func(a, b *reader) int { return byWeight(b, a) }) {
		to := slices.MinFunc(readers, byWeight)
		if !farApart(from.weight, to.weight) {
			break
		}
		slices.SortStableFunc(from.hosts, heaviestFirst)
		for _, h := range from.hosts {
			if len(moves) == maxMoves || from.weight*20 <= to.weight*21 {
				break
			}
			// A move that would swap the two readers' ranks could be undone by the next.
			if 2*h.weight() <= from.weight-to.weight {
				from.weight, to.weight = from.weight-h.weight(), to.weight+h.weight()
				moves = append(moves, state.Assignment{Host: h.ID, Node: to.id})
				to = slices.MinFunc(readers, byWeight)
			}
		}
	}
	return moves
}
