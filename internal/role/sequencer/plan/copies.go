package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Stores describes the stores for the choice of where copies go.
type Stores struct {
	View *model.View
	Lost map[model.NodeID]bool  // down for so long that their copies are made again
	Free map[model.NodeID]int64 // bytes
	Room map[model.NodeID]int64 // the part of Free that new events may take
	// Shaky stores are on their way to being down or demoted, and Late ones have just begun to lag.
	Shaky, Late []model.NodeID
	// Shares bear only on the writers' extents.
	Shares model.Shares
	// Silent ones are down, though the view may not say so yet. A new leader is asked for extents before it does.
	Silent []model.NodeID
	// Spared is a leader whose cores are better kept from the syncs of other writers.
	Spared model.NodeID
	// Tight stores have no room for a further copy, though they may have some for new events.
	Tight map[model.NodeID]bool
	// Cramped stores are in their last quarter, which twins leave to the window. Slack is the bytes that each is short of that.
	Cramped map[model.NodeID]bool
	Slack   map[model.NodeID]int64
	// Unwritable are the copies that each store cannot make.
	Unwritable map[model.NodeID][]model.ExtentID
	// Spent are the stores whose sound records are all on enough others, for the extents that cannot be made whole.
	Spent map[model.ExtentID][]model.NodeID
	// Workspace is the least that any store keeps for rewriting, or 0 if that is unknown.
	Workspace int64
	// Spare is what as many stores as sync a batch have left for rewriting, or 0 if that is unknown.
	Spare int64
}

// roomiest lists the stores that take new data, those with most room first.
func (s Stores) roomiest() (stores []*model.Node) {
	for i := range s.View.Nodes {
		if n := &s.View.Nodes[i]; n.Takes(model.Store) && !n.Full {
			stores = append(stores, n)
		}
	}
	slices.SortStableFunc(stores, func(a, b *model.Node) int { return cmp.Compare(s.Free[b.ID], s.Free[a.ID]) })
	return stores
}

// NewExtent chooses stores for a writer, in as many zones as it can: its own, which costs no network, and those that
// the other writers burden least. It takes one to avoid only if it must, and returns nil if there are too few.
func (s Stores) NewExtent(writer model.NodeID, avoid []model.NodeID, others map[model.NodeID][]model.NodeID) []model.NodeID {
	cost := map[model.NodeID]float64{}
	for other, stores := range others {
		cost[other]++ // even before it has asked
		for _, id := range stores {
			if id != other {
				cost[id]++
			}
		}
	}
	if others != nil {
		for id, share := range s.Shares {
			cost[id] = (cost[id]+1)/share - 1
		}
	}
	cost[s.Spared] += float64(len(others))
	cost[writer] = -1
	if 2*len(s.Late) < s.View.Taking(model.Store) { // or the others would get every writer
		for _, id := range s.Late {
			cost[id] += 2 * float64(len(others)+1)
		}
	}
	for _, id := range s.Shaky {
		cost[id] = math.Inf(1)
	}
	stores := s.roomiest()
	// With two zones left, two copies lie in the writer's, so that an event still crosses to the other once.
	own, _ := s.View.Node(writer)
	crossings := func(n *model.Node) int {
		if n.Zone != "" && n.Zone == own.Zone && !slices.Contains(s.Shaky, n.ID) && !slices.Contains(s.Late, n.ID) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(stores, func(a, b *model.Node) int {
		return cmp.Or(crossings(a)-crossings(b), cmp.Compare(cost[a.ID], cost[b.ID]))
	})
	liked := slices.DeleteFunc(slices.Clone(stores), model.Among(slices.Concat(avoid, s.Silent)))
	chosen := model.Disperse(nil, model.Copies, liked)
	if !s.View.Durable(model.Among(idsOf(chosen))) {
		chosen = chosen[:min(len(chosen), model.Copies-1)]
		chosen = model.Disperse(chosen, max(len(chosen)+1, s.View.SyncCopies), stores)
	}
	if ids := idsOf(chosen); s.View.Durable(model.Among(ids)) {
		return ids
	}
	return nil
}

// Extents are freed only whole, and a store has those of three writers. So a full store's workspace must hold
// the segments of three extents, and beside them twice the next segment.
const extentsPerWorkspace, segmentsPerWorkspace = 8, 4

// ExtentBytes is the size at which a writer is to leave an extent, or 0 if any will do.
func (s Stores) ExtentBytes() uint32 {
	stores := int64(max(s.View.Taking(model.Store), 1))
	return uint32(s.Workspace / extentsPerWorkspace * stores / max(int64(s.View.Taking(model.Ingest)), stores))
}

// SegmentBytes lowers what a writer can put into a segment to what every store can take, even if other files are in its workspace.
func (s Stores) SegmentBytes(most int64) int64 {
	if s.Spare > 0 {
		most = min(most, s.Spare/segmentsPerWorkspace+1)
	}
	return min(most, cmp.Or(s.Workspace/segmentsPerWorkspace, most))
}

// Excess returns those of the extents that, with the ones before them, take more of some store than half the room that it has left.
func (s Stores) Excess(extents []*model.Extent) (excess []model.ExtentID) {
	taken := map[model.NodeID]int64{}
	for _, e := range extents {
		fits := true
		for _, id := range e.Holders() {
			taken[id] += int64(e.Length)
			room, known := s.Room[id]
			fits = fits && (!known || taken[id] <= room/2)
		}
		if !fits {
			excess = append(excess, e.ID)
		}
	}
	return excess
}

// lastRoom is how long the room that is left may last, for it to be running out.
const lastRoom = 10 * time.Minute

// RunOut reports whether extents that have piled up for some time leave too few stores with room. Hosts are
// slowed long before a store is full, so its last fifth does not count, as far as that would soon be taken too.
func (s Stores) RunOut(extents []*model.Extent, piling time.Duration) bool {
	taken := map[model.NodeID]int64{}
	for _, e := range extents {
		for _, id := range e.Holders() {
			taken[id] += int64(e.Length)
		}
	}
	part := min(1.0/(shortRoom-1), lastRoom.Seconds()/piling.Seconds())
	cramped := func(n model.Node) bool {
		room, known := s.Room[n.ID]
		return n.Takes(model.Store) && (n.Full || known && float64(room) < part*float64(taken[n.ID]))
	}
	return slices.ContainsFunc(s.View.Nodes, cramped) && !s.View.Durable(func(n *model.Node) bool { return n.Takes(model.Store) && !cramped(*n) })
}

// NewSegment chooses by room alone, since a segment stays for days. An urgent one
// may go into the workspace of full stores, if the others are too few.
func (s Stores) NewSegment(writer model.NodeID, urgent bool) []model.NodeID {
	if ids := s.NewExtent(writer, nil, nil); ids != nil || !urgent {
		return s.withoutCrampedTwin(ids)
	}
	view := model.View{SyncCopies: s.View.SyncCopies, Nodes: slices.Clone(s.View.Nodes)}
	for i := range view.Nodes {
		view.Nodes[i].Full = false
	}
	s.View = &view
	return s.withoutCrampedTwin(s.NewExtent(writer, nil, nil))
}

// With two zones left, a third copy is a twin: it lies in the zone of another. Each zone is sized
// for one window, and twins would add half of one, so they get only the room that is to spare.

// isTwin reports whether one of some stores shares a zone with another, while the rest are enough and lie in two.
func (s Stores) isTwin(id model.NodeID, among []model.NodeID) bool {
	rest := model.Among(model.Without(among, id))
	zones := s.View.Spread(rest).Zones
	return zones > 1 && zones == s.View.Spread(model.Among(among)).Zones && s.View.Durable(rest)
}

// withoutCrampedTwin takes out the fuller one. If that was to write, the other does.
func (s Stores) withoutCrampedTwin(ids []model.NodeID) []model.NodeID {
	twins := slices.DeleteFunc(slices.Clone(ids), func(id model.NodeID) bool { return !s.Cramped[id] || !s.isTwin(id, ids) })
	if len(twins) == 0 {
		return ids
	}
	slices.Reverse(twins) // the writer is the first, and wins a tie
	return model.Without(ids, slices.MinFunc(twins, func(a, b model.NodeID) int { return cmp.Compare(s.Free[a], s.Free[b]) }))
}

// Unplaced judges a store's copies of extents that are not placed on it. It must keep one until every
// store that should have the extent is known to, and is given the extent if too few others can serve it.
// Only a copy that was checked for this purpose counts: Whole may name some that are gone, above all after a restore.
func Unplaced(view *model.View, checked func(model.NodeID, model.ExtentID) bool, store model.NodeID, extents []model.Extent) (keep []model.ExtentID, placements []state.Placement) {
	for _, e := range extents {
		suspect := func(id model.NodeID) bool {
			return !checked(id, e.ID) || !view.Serves(id) || !slices.Contains(e.Whole, id)
		}
		scarce := model.Count(e.Whole, view.Serves) < max(view.SyncCopies, 1)
		if scarce || slices.ContainsFunc(e.Stores, suspect) {
			keep = append(keep, e.ID)
		}
		if scarce && e.Sealed && !e.PlacedOn(store) {
			placements = append(placements, state.Placement{Extent: e.ID, Stores: append(slices.Clip(e.Stores), store)})
		}
	}
	return keep, placements
}

func idsOf(nodes []*model.Node) (ids []model.NodeID) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return ids
}
