package plan

import (
	"cmp"
	"iter"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	// A host below quietCost sends less than an event in ten seconds, and smallCost is about 100 a second.
	quietCost, smallCost = 4 * model.EventCost, 4000 * model.EventCost
	// roundsToMoveAll bounds the traffic that slow moves interrupt at one time.
	roundsToMoveAll = 20
	// A reader with a smaller share has a queue that grows meanwhile, so its hosts go reliefSpeed times as fast.
	reliefSpeed = 4
	// Leading costs about as much as reading one part in leadersPart of the traffic, and every event waits for it.
	leadersPart = 8
	// A leader has less time left for handshakes, so each counts as leadersDials.
	leadersDials = 1.25
	// A reader near the leader dials nearFirst of a lost node's hosts before a distant one dials any. That takes less than the round trips which it saves.
	nearFirst = 200
)

// reader is a node that takes hosts.
type reader struct {
	id      model.NodeID
	share   float64
	weight  float64 // the part of that which it may be given
	sockets int
	leads   bool
	busier  bool       // it leads, and no reader is distant
	distant bool       // from the leader
	shaky   bool       // it is on its way to a verdict, and most are not
	hosts   []HostLoad // those that it had at first
	cost    int64
	leading int64 // what leading costs it
	count   int   // of its hosts, after the moves so far
	given   int   // of those, the ones that it has yet to dial
}

// borne is what an amount that it has comes to on this reader.
func (r *reader) borne(amount int64) float64 { return float64(amount+1) / r.share }

// weighed is the same for an amount that it would be given. With no weight, even nothing is too much.
func (r *reader) weighed(amount int64) float64 { return r.borne(amount) / r.weight }

func (r *reader) burden() int64 { return r.cost + r.leading }

func (r *reader) free() int { return r.sockets - r.count }

// fitness ranks the readers for a host that must move. A shaky one would soon pass it on.
func (r *reader) fitness() int {
	if r.free() > 0 && !r.shaky {
		return 2
	}
	return min(r.free(), 1)
}

// turn is lower for the reader that is next to dial a host.
func (r *reader) turn(h HostLoad) float64 {
	turn := r.borne(int64(r.given))
	if r.busier && h.Node != 0 {
		turn *= leadersDials
	}
	if r.distant && h.Node != 0 {
		turn += nearFirst
	}
	return turn
}

// placement is one pass of a Mover over the hosts.
type placement struct {
	readers   []*reader
	throttled bool // some reader is
	moves     []state.Assignment
	// suits says whether a slow move may take a host to a node.
	suits func(HostLoad, model.NodeID) bool
}

func newPlacement(c Cluster) (p placement) {
	for _, n := range c.View.Nodes {
		if n.Takes(model.Ingest) {
			vitals, weight := c.Contacts[n.ID].Vitals, c.Ratings[n.ID].Weight
			if vitals.Throttle != 0 {
				p.throttled, weight = true, 0
			}
			p.readers = append(p.readers, &reader{id: n.ID, share: c.Shares.Of(n.ID), weight: weight, distant: c.Distant(c.View, c.Leader, n), leads: c.Leader == n.ID, sockets: cmp.Or(vitals.Progress.Sockets, everything)})
		}
	}
	mostSound := 2*model.Count(p.readers, func(r *reader) bool { return c.Sound(r.id) }) > len(p.readers)
	for _, r := range p.readers {
		r.shaky = mostSound && !c.Sound(r.id)
		r.busier = r.leads && !slices.ContainsFunc(p.readers, func(r *reader) bool { return r.distant })
	}
	return p
}

func costliestFirst(a, b HostLoad) int {
	return cmp.Or(cmp.Compare(b.Cost, a.Cost), cmp.Compare(a.ID, b.ID))
}

func worthiestFirst(a, b HostLoad) int {
	return cmp.Or(cmp.Compare(b.worth(), a.worth()), cmp.Compare(a.ID, b.ID))
}

// sort files the hosts under their readers, and returns those that must move: the costliest of a node
// that has a budget, all of any other that takes none, and those that would find a socket only elsewhere.
func (p *placement) sort(hosts iter.Seq[HostLoad], budgets map[model.NodeID]int) (leaving []HostLoad) {
	byNode := map[model.NodeID][]HostLoad{}
	for h := range hosts {
		byNode[h.Node] = append(byNode[h.Node], h)
	}
	spare := 0
	for _, r := range p.readers {
		r.hosts = slices.DeleteFunc(byNode[r.id], func(h HostLoad) bool { return h.Dormant })
		r.count = len(r.hosts)
		delete(byNode, r.id)
		for _, h := range r.hosts {
			r.cost += h.Cost
		}
		spare += max(r.free(), 0)
	}
	for id, theirs := range byNode {
		if budget, limited := budgets[id]; limited && budget < len(theirs) {
			slices.SortFunc(theirs, costliestFirst)
			theirs = theirs[:budget]
		}
		leaving = append(leaving, theirs...)
	}
	for _, r := range p.readers {
		if surplus := min(-r.free(), spare-len(leaving)); surplus > 0 {
			slices.SortFunc(r.hosts, costliestFirst)
			r.count -= surplus
			leaving = append(leaving, r.hosts[r.count:]...)
		}
	}
	return leaving
}

func (p *placement) give(h HostLoad, to *reader) {
	to.given++
	if !h.Dormant {
		to.cost, to.count = to.cost+h.Cost, to.count+1
	}
	p.moves = append(p.moves, state.Assignment{Host: h.ID, Node: to.id})
}

// deal hands hosts out in turn, by shares and whatever the weights, so that the readers share both the traffic and the dialling.
// Sockets are a hard limit while any reader has one.
func (p *placement) deal(hosts []HostLoad) {
	slices.SortFunc(hosts, costliestFirst)
	for _, h := range hosts {
		p.give(h, slices.MinFunc(p.readers, func(a, b *reader) int {
			return cmp.Or(
				cmp.Compare(b.fitness(), a.fitness()),
				cmp.Compare(a.turn(h), b.turn(h)),
				cmp.Compare(a.cost+int64(a.count), b.cost+int64(b.count)),
			)
		}))
	}
}

func (p *placement) weighLeading() {
	var leading int64
	for _, r := range p.readers {
		leading += r.cost / leadersPart
	}
	for _, r := range p.readers {
		if r.leads && leading > smallCost {
			r.leading = leading
		}
	}
}

// even makes one round of slow moves: of busy hosts, which even out the traffic in the fewest moves,
// and then of quiet ones, since a lost node's must all be dialled. A reader that throttles is given none, and stops
// all moves of quiet hosts. Its busy ones may still go, or it could never be rid of what it took over from a node that is back.
func (p *placement) even() {
	busy := func(h HostLoad) int64 {
		if h.Cost < quietCost {
			return 0
		}
		return h.Cost
	}
	p.level((*reader).burden, busy, func(more, less float64, relieves bool) bool {
		return more > 2*less || more > 1.2*less && (relieves || more > 1.2*less+smallCost)
	})
	if !p.throttled {
		quiet := func(h HostLoad) int64 { return 1 - min(busy(h), 1) }
		p.level(func(r *reader) int64 { return int64(r.count) }, quiet, func(more, less float64, _ bool) bool { return more > 1.2*less })
	}
}

// level moves hosts, worthiest first, from the reader that has the most by some measure to the one that has the least,
// each for its share, while they are far apart. A weight limits what a node is given, and takes nothing from it.
func (p *placement) level(has func(*reader) int64, size func(HostLoad) int64, farApart func(more, less float64, relieves bool) bool) {
	givers := slices.SortedStableFunc(slices.Values(p.readers), func(a, b *reader) int { return cmp.Compare(b.borne(has(b)), a.borne(has(a))) })
	var budget int64
	for _, r := range p.readers {
		budget += r.cost / roundsToMoveAll
	}
	for _, from := range givers {
		taker := func() *reader {
			to := slices.MinFunc(p.readers, func(a, b *reader) int {
				return cmp.Or(cmp.Compare(min(b.free(), 1), min(a.free(), 1)), cmp.Compare(a.weighed(has(a)), b.weighed(has(b))))
			})
			if len(p.moves) < slowMoves && budget >= 0 && to.free() > 0 && farApart(from.borne(has(from)), to.weighed(has(to)), from.share < to.share) {
				return to
			}
			return nil
		}
		to := taker()
		if to == nil {
			return
		}
		slices.SortFunc(from.hosts, worthiestFirst)
		for _, h := range from.hosts {
			if to != nil && size(h) > 0 && p.suits(h, to.id) && evens(from, to, has, size(h)) {
				from.cost, from.count = from.cost-h.Cost, from.count-1
				if from.share < to.share {
					budget -= h.Cost / reliefSpeed
				} else {
					budget -= h.Cost
				}
				p.give(h, to)
				to = taker()
			}
		}
	}
}

// evens reports whether a move brings two readers closer. One that swapped their ranks could be undone by the next. But a reader with
// a smaller share must be rid of large hosts too, if the taker gets less than it had, and the host is no flood that would overload that as well.
func evens(from, to *reader, has func(*reader) int64, size int64) bool {
	after := to.weighed(has(to) + size)
	return after <= from.borne(has(from)-size) || from.share < to.share && size <= has(to) && after < from.borne(has(from))
}
