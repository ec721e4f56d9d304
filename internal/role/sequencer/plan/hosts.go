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
	Late int64 // events of backlog in its last report
}

func (h HostLoad) weight() int64 { return int64(h.Load) + idleWeight }

// quiet reports whether the host's connection costs more than its events.
func (h HostLoad) quiet() bool { return h.Load <= idleWeight }

// minShare lets a node that has earned nothing yet take hosts that no other can.
const minShare = 0.001

type reader struct {
	id     model.NodeID
	share  float64
	weight int64
	hosts  []HostLoad // those that may move
}

// burden is the reader's weight for its share, with some more added.
func (r *reader) burden(more int64) float64 { return float64(r.weight+more) / r.share }

// lightest is the reader that would have the least burden with a host added.
func lightest(readers []*reader, more int64) *reader {
	return slices.MinFunc(readers, func(a, b *reader) int { return cmp.Compare(a.burden(more), b.burden(more)) })
}

func heaviestFirst(a, b HostLoad) int { return cmp.Compare(b.Load, a.Load) }

// Hosts gives each host that has no working reader to one, and with rebalance also evens out readers
// that are far apart. Busy hosts even out the load, for each node's trust and capacity. Quiet ones even out
// the number of connections, since sockets are limited and a lost node's must all be dialled again.
func Hosts(view *model.View, hosts []HostLoad, trust, capacity func(model.NodeID) float64, rebalance bool) []state.Assignment {
	byLoad := measure{
		share:   func(id model.NodeID) float64 { return trust(id) * capacity(id) },
		weight:  HostLoad.weight,
		movable: func(h HostLoad) bool { return !h.quiet() },
	}
	byNumber := measure{share: trust, weight: func(HostLoad) int64 { return idleWeight }, movable: HostLoad.quiet}
	return append(byLoad.place(view, hosts, rebalance), byNumber.place(view, hosts, rebalance)...)
}

// measure is one way to weigh hosts, and names those that move to even it out.
type measure struct {
	share   func(model.NodeID) float64
	weight  func(HostLoad) int64
	movable func(HostLoad) bool
}

func (m measure) place(view *model.View, hosts []HostLoad, rebalance bool) (moves []state.Assignment) {
	var readers []*reader
	byID := map[model.NodeID]*reader{}
	for _, n := range view.Nodes {
		if n.Takes(model.Ingest) {
			byID[n.ID] = &reader{id: n.ID, share: max(m.share(n.ID), minShare)}
			readers = append(readers, byID[n.ID])
		}
	}
	if len(readers) == 0 {
		return nil
	}
	var orphans []HostLoad
	for _, h := range hosts {
		r := byID[h.Node]
		if r != nil {
			r.weight += m.weight(h)
		}
		switch {
		case !m.movable(h):
		case r == nil:
			orphans = append(orphans, h)
		default:
			r.hosts = append(r.hosts, h)
		}
	}
	slices.SortStableFunc(orphans, heaviestFirst)
	for _, h := range orphans {
		r := lightest(readers, m.weight(h))
		r.weight += m.weight(h)
		moves = append(moves, state.Assignment{Host: h.ID, Node: r.id})
	}
	if len(moves) == 0 && rebalance {
		return m.even(readers)
	}
	return moves
}

// farApart is more patient with light loads, which are noisy and hurt nobody.
func farApart(heavy, light float64) bool {
	return heavy > 2*light || (heavy > 1.2*light && heavy-light > smallLoad)
}

// even moves hosts off the readers that carry much more than the lightest.
func (m measure) even(readers []*reader) (moves []state.Assignment) {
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
			if to.burden(m.weight(h)) <= from.burden(-m.weight(h)) {
				from.weight, to.weight = from.weight-m.weight(h), to.weight+m.weight(h)
				moves = append(moves, state.Assignment{Host: h.ID, Node: to.id})
				to = lightest(readers, idleWeight)
			}
		}
	}
	return moves
}
