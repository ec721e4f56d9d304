package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/catalog"
)

// NewStores describes the stores. A node is lost once it has been down for patience, or a new one has its address.
func NewStores(view *model.View, roll liveness.Roll, patience time.Duration) Stores {
	stores := Stores{View: view, Shares: roll.Shares, Lost: map[model.NodeID]bool{}, Cramped: map[model.NodeID]bool{}, Slack: map[model.NodeID]int64{}, Free: map[model.NodeID]int64{}, Room: map[model.NodeID]int64{}}
	var spares []int64
	for _, n := range view.Nodes {
		c := roll.Contacts[n.ID]
		if n.Down && (roll.Silence(n.ID) > patience || Superseded(view, n)) {
			stores.Lost[n.ID] = true
		}
		if !roll.Sound(n.ID) {
			stores.Shaky = append(stores.Shaky, n.ID)
		}
		if c.Gone || roll.Silence(n.ID) > liveness.DownAfter {
			stores.Silent = append(stores.Silent, n.ID)
		}
		if roll.Ratings[n.ID].Lateness > liveness.DownAfter/12 {
			stores.Late = append(stores.Late, n.ID)
		}
		if slack(c.Vitals) < 0 {
			stores.Cramped[n.ID] = true
		}
		stores.Free[n.ID] = c.Vitals.DiskFree
		if workspace := model.Workspace(c.Vitals.DiskTotal); workspace > 0 && n.Serves() {
			stores.Room[n.ID], stores.Workspace = c.Vitals.Room, min(workspace, cmp.Or(stores.Workspace, workspace))
			stores.Slack[n.ID] = slack(c.Vitals)
			spares = append(spares, c.Vitals.Spare)
		}
	}
	slices.Sort(spares)
	if len(spares) > 0 {
		stores.Spare = spares[max(len(spares)-max(view.SyncCopies, 1), 0)]
	}
	return stores
}

// CopyWatch says when every extent must be looked at. While the stores stay as they are,
// only one that has changed can need new copies. The zero value is due.
type CopyWatch struct {
	placed  Stores
	version uint64
}

// Due reports whether there is work. It goes on doing so until Done.
func (w *CopyWatch) Due(stores Stores, catalog catalog.Catalog) bool {
	var changed []model.Extent
	if stores.View == w.placed.View && maps.Equal(stores.Lost, w.placed.Lost) && maps.Equal(stores.Tight, w.placed.Tight) &&
		maps.Equal(stores.Cramped, w.placed.Cramped) && maps.EqualFunc(stores.Spent, w.placed.Spent, model.SameItems) &&
		maps.EqualFunc(stores.Unwritable, w.placed.Unwritable, slices.Equal) {
		for e := range catalog.SealedSince(w.version) {
			changed = append(changed, *e)
		}
		superseded := slices.ContainsFunc(stores.View.Nodes, func(n model.Node) bool { return Superseded(stores.View, n) })
		if placements, postponed := stores.Rereplicate(changed); !superseded && len(placements) == 0 && !postponed {
			w.version = catalog.Version
			return false
		}
	}
	w.placed = Stores{}
	return true
}

// Done says that the work for which Due was asked is in the log, and that none was postponed.
func (w *CopyWatch) Done(stores Stores, catalog catalog.Catalog) {
	w.placed, w.version = stores, catalog.Version
}

// Copies returns the nodes to forget, which were replaced at their address and on
// which nothing depends any more, and the new placements of sealed extents.
func (s Stores) Copies(extents []model.Extent) (forget []model.NodeID, placements []state.Placement, postponed bool) {
	for _, n := range s.View.Nodes {
		if !n.Voter && Superseded(s.View, n) && !slices.ContainsFunc(extents, func(e model.Extent) bool { return e.PlacedOn(n.ID) }) {
			forget = append(forget, n.ID)
		}
	}
	placements, postponed = s.Rereplicate(slices.DeleteFunc(extents, func(e model.Extent) bool { return !e.Sealed }))
	return forget, placements, postponed
}

// Superseded reports whether a node is down and a new one runs at its address. The state tells that from a member that has moved there.
func Superseded(view *model.View, n model.Node) bool {
	return n.Down && n.WrittenOff &&
		slices.ContainsFunc(view.Nodes, func(other model.Node) bool { return other.Addr == n.Addr && !other.Down })
}
