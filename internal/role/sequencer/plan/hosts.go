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

// minShare lets a node that has earned nothing yet take hosts that no other can.
const minShare = 0.001

type reader struct {
	id     model.NodeID
	share  float64
	weight int64
	hosts  []HostLoad
}

// burden is the reader's weight for its share, with some more added.
func (r *reader) burden(more int64) float64 { return float64(r.weight+more) / r.share }

// lightest is the reader that would have the least burden with a host added.
func lightest(readers []*reader, more int64) *reader {
	return slices.MinFunc(readers, func(a, b *reader) int { return cmp.Compare(a.burden(more), b.burden(more)) })
}

func heaviestFirst(a, b HostLoad) int { return cmp.Compare(b.Load, a.Load) }

// Hosts gives each host that has no working reader to the one with the least load for its share.
// With rebalance it also evens out readers whose loads are far apart.
func Hosts(view *model.View, hosts []HostLoad, share func(model.NodeID) float64, rebalance bool) (moves []state.Assignment) {
	var readers []*reader
	byID := map[model.NodeID]*reader{}
	for _, n := range view.Nodes {
		if n.Takes(model.Ingest) {
			byID[n.ID] = &reader{id: n.ID, share: max(share(n.ID), minShare)}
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
		r := lightest(readers, h.weight())
		r.weight += h.weight()
		moves = append(moves, state.Assignment{Host: h.ID, Node: r.id})
	}
	if len(moves) == 0 && rebalance {
		return even(readers)
	}
	return moves
}

// farApart is more patient with light loads, which are noisy and hurt nobody.
func farApart(heavy, light float64) bool {
	return heavy > 2*light || (heavy > 1.2*light && heavy-light > smallLoad)
}

// even moves hosts off the readers that carry much more than the lightest.
func even(readers []*reader) (moves []state.Assignment) {
	for _, from := range slices.SortedFunc(slices.Values(readers), func(a, b *reader) int { return cmp.Compare(b.burden(0), a.burden(0)) }) {
		to := lightest(readers, idleWeight)
		if !farApart(from.burden(0), to.burden(0)) {
			break
		}
		slices.SortStableFunc(from.hosts, heaviestFirst)
		for _, h := range from.hosts {
			if len(moves) == maxMoves || from.burden(0) <= 1.05*to.burden(0) {
				break
			}
			// A move that would swap the two readers' ranks could be undone by the next.
			if to.burden(h.weight()) <= from.burden(-h.weight()) {
				from.weight, to.weight = from.weight-h.weight(), to.weight+h.weight()
				moves = append(moves, state.Assignment{Host: h.ID, Node: to.id})
				to = lightest(readers, idleWeight)
			}
		}
	}
	return moves
}
