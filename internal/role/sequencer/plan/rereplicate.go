package plan

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/catalog"
)

const (
	// copyBudget is how much a store is given to fetch at a time. It lasts a fast disk until the next plan, and
	// is all that is wasted if the reason for the copies goes away.
	copyBudget = 4 << 30
	// fileCost counts a file's own work in bytes, which bounds the number of small ones.
	fileCost = 1 << 20
)

// Rereplicate returns new placements for the sealed extents that lack a store or a zone, or have a store that is lost,
// failing, draining, or too full to finish its copy. The least safe come first, and only those that are down to one
// copy may pass a store's budget. It also reports whether that has postponed any.
func (s Stores) Rereplicate(extents []model.Extent) (placements []state.Placement, postponed bool) {
	r := newRereplication(s)
	var wanting []*model.Extent
	safety := map[*model.Extent]int{}
	for i := range extents {
		e := &extents[i]
		r.owe(e, e.Stores, +1)
		if r.better(e) != nil {
			wanting, safety[e] = append(wanting, e), r.safety(e)
		}
	}
	slices.SortStableFunc(wanting, func(a, b *model.Extent) int { return cmp.Compare(safety[a], safety[b]) })
	r.rankSpares()
	for _, e := range wanting {
		want := r.better(e) // again, since the least busy stores have changed
		if len(r.live(e)) > 1 && slices.ContainsFunc(want, func(id model.NodeID) bool {
			return !e.PlacedOn(id) && (r.busy(id) || r.owesItsSlack(id) && r.isTwin(id, want))
		}) {
			postponed = true
			continue
		}
		r.owe(e, e.Stores, -1)
		r.owe(e, want, +1)
		r.rankSpares()
		placements = append(placements, state.Placement{Extent: e.ID, Stores: want})
	}
	return placements, postponed
}

// Candidates returns the extents that Copies is to judge, by id: at least one of each kind, and of a kind that
// needs copies as many as a store can be given. It also reports whether more of those are left.
func (s Stores) Candidates(c catalog.Catalog) (extents []model.Extent, more bool) {
	r, kinds := newRereplication(s), slices.Collect(c.Kinds)
	for _, k := range kinds {
		r.owe(k.Extent, k.Stores, +1)
	}
	r.rankSpares()
	for _, k := range kinds {
		// Even last copies only trickle to a store that has far more to fetch, since it reports the more slowly for each.
		want, room := r.better(k.Extent), int64(copyBudget)
		if slices.ContainsFunc(want, func(id model.NodeID) bool { return !k.PlacedOn(id) && r.owed[id] >= 2*copyBudget }) {
			room = 1
		}
		for e := range c.Of(k) {
			if room <= 0 {
				more = true
				break
			}
			extents, room = append(extents, *e), room-int64(e.Length)-fileCost
			if want == nil {
				break
			}
		}
	}
	slices.SortFunc(extents, func(a, b model.Extent) int { return cmp.Compare(a.ID, b.ID) })
	return extents, more
}

type rereplication struct {
	Stores
	nodes       map[model.NodeID]*model.Node
	open, spare []*model.Node          // those that take new data, and of those the ones that take further copies
	owed        map[model.NodeID]int64 // what each store has yet to fetch
	// away are the zones whose stores are down or failing, with none that could stand in. Their copies are not made
	// again elsewhere: that is a third of all data, which would fill the other zones, and a zone mostly returns.
	// One store beside three other zones has less, and is only a lost machine.
	away map[model.Zone]bool
}

func newRereplication(s Stores) *rereplication {
	r := &rereplication{Stores: s, nodes: map[model.NodeID]*model.Node{}, open: s.roomiest(), owed: map[model.NodeID]int64{}, away: map[model.Zone]bool{}}
	r.spare = slices.DeleteFunc(slices.Clone(r.open), func(n *model.Node) bool { return s.Tight[n.ID] })
	down := map[model.Zone]int{}
	twoLeft := s.View.Need().Zones > 1 && s.View.Spread((*model.Node).Serves).Zones < model.Copies
	for i := range s.View.Nodes {
		n := &s.View.Nodes[i]
		r.nodes[n.ID] = n
		if n.Zone != "" && !n.Serves() && !n.Leaves() && !n.WrittenOff {
			down[n.Zone]++
			r.away[n.Zone] = (down[n.Zone] > 1 || twoLeft) && !slices.ContainsFunc(r.spare, n.SharesZone)
		}
	}
	return r
}

// live returns the stores that can serve all of an extent.
func (r *rereplication) live(e *model.Extent) []*model.Node {
	return slices.DeleteFunc(r.members(e.Whole), func(n *model.Node) bool { return !n.Serves() })
}

func (r *rereplication) members(ids []model.NodeID) (nodes []*model.Node) {
	for _, id := range ids {
		if n := r.nodes[id]; n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// safety is higher for an extent that lives in more zones, and then on more stores.
func (r *rereplication) safety(e *model.Extent) int {
	live, zones := r.live(e), 0
	for i, n := range live {
		if !slices.ContainsFunc(live[:i], n.SharesZone) {
			zones++
		}
	}
	return zones*model.Copies + len(live)
}

// owe counts an extent against those of some stores that lack it, unless they could not get it now.
func (r *rereplication) owe(e *model.Extent, stores []model.NodeID, sign int64) {
	for _, id := range stores {
		if !slices.Contains(e.Whole, id) && len(r.live(e)) > 0 {
			r.owed[id] += sign * (int64(e.Length) + fileCost)
		}
	}
}

func (r *rereplication) rankSpares() {
	slices.SortStableFunc(r.spare, func(a, b *model.Node) int { return cmp.Compare(r.owed[a.ID], r.owed[b.ID]) })
}

func (r *rereplication) busy(id model.NodeID) bool { return r.owed[id] >= copyBudget }

func (r *rereplication) owesItsSlack(id model.NodeID) bool {
	slack, known := r.Slack[id]
	return known && r.owed[id] > slack
}

// welcoming leaves out the stores that cannot write their copy of an extent.
func (r *rereplication) welcoming(e *model.Extent, stores []*model.Node) []*model.Node {
	if len(r.Unwritable) == 0 {
		return stores
	}
	return slices.DeleteFunc(slices.Clone(stores), func(n *model.Node) bool { return slices.Contains(r.Unwritable[n.ID], e.ID) })
}

// better returns the stores that an extent should have, or nil if it has those, or there are too few.
func (r *rereplication) better(e *model.Extent) []model.NodeID {
	if len(e.Holders()) == 0 {
		return nil // there is nothing to copy, until a store reports it as unplaced
	}
	// Whole copies come first, so a store that returns gets its place back.
	holders, syncCopies := r.members(e.Holders()), max(r.View.SyncCopies, 1)
	// A copy goes only once all that stay can be served, so a store that leaves must not wait for a zone.
	mayWait := !slices.ContainsFunc(holders, func(n *model.Node) bool { return n.Leaves() || n.WrittenOff })
	var good, awaited, poor []*model.Node
	for _, n := range holders {
		switch {
		case n.Leaves() || n.WrittenOff:
		case !n.Serves() && r.away[n.Zone] && mayWait:
			awaited = append(awaited, n)
		case r.Lost[n.ID] || n.Failing || (n.Full || r.Tight[n.ID] || slices.Contains(r.Unwritable[n.ID], e.ID)) && !slices.Contains(e.Whole, n.ID):
			poor = append(poor, n)
		default:
			good = append(good, n)
		}
	}
	places := model.Copies - len(awaited)
	if slices.ContainsFunc(awaited, func(n *model.Node) bool { return r.Lost[n.ID] || n.Failing }) {
		places = max(places, syncCopies)
	}
	scarce := len(r.live(e)) < syncCopies
	if scarce && len(good) >= places { // its stores have yet to report it, and it can be spread after that
		good = model.Disperse(nil, places, good)
	} else {
		good = model.Disperse(nil, places, good, r.welcoming(e, r.spare))
	}
	want := idsOf(slices.Concat(good, awaited, poor))
	// Nor must a dead store's drain wait for another dead one.
	if slices.ContainsFunc(r.members(e.Whole), func(n *model.Node) bool { return n.WrittenOff || n.Draining && n.Down }) && len(good) >= syncCopies {
		want = idsOf(good)
	}
	want = r.withoutCostlyTwin(e, want[:min(len(want), model.Copies)])
	if scarce {
		// Any of the old stores may have one of the synced copies of some record.
		unspent := slices.DeleteFunc(slices.Clone(e.Stores), func(id model.NodeID) bool { return slices.Contains(r.Spent[e.ID], id) })
		want = (&model.Extent{Whole: want, Stores: unspent}).Holders()
		// A tight store still takes a draft that frees room.
		if len(want) < model.Copies {
			want = idsOf(model.Disperse(r.members(want), model.Copies, r.welcoming(e, r.open)))
		}
	}
	if len(want) < syncCopies || model.SameItems(want, e.Stores) {
		return nil
	}
	return want
}

// withoutCostlyTwin gives no cramped store a twin, and takes a full one's away. The other copies must be whole, and served.
func (r *rereplication) withoutCostlyTwin(e *model.Extent, want []model.NodeID) []model.NodeID {
	for _, id := range want {
		costly := r.nodes[id].Full || r.Cramped[id] && !slices.Contains(e.Whole, id) && (!e.PlacedOn(id) || r.Tight[id])
		suspect := func(other model.NodeID) bool {
			return other != id && (!r.nodes[other].Serves() || e.PlacedOn(id) && !slices.Contains(e.Whole, other))
		}
		if costly && r.nodes[id].Serves() && !slices.ContainsFunc(want, suspect) && r.isTwin(id, want) {
			return model.Without(want, id)
		}
	}
	return want
}
