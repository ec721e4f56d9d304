package state

import (
	"iter"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

type extentsByID = map[model.ExtentID]model.Extent

func listed(extents iter.Seq[*model.Extent]) extentsByID {
	all := extentsByID{}
	for e := range extents {
		all[e.ID] = *e
	}
	return all
}

func (r *rig) rows(match func(*storage.Row) bool) extentsByID {
	all := extentsByID{}
	for id := range r.ledger.Totals.LastExtent + 1 {
		if e := r.storage.Row(id); e != nil && match(e) {
			all[id] = e.Extent
		}
	}
	return all
}

func (r *rig) changeExtentsAtRandom(t *rapid.T, stores []model.NodeID) {
	store, some := rapid.SampledFrom(stores).Draw(t, "store"), rapid.SliceOfN(rapid.SampledFrom(r.extentIDs()), 1, 3).Draw(t, "extents")
	switch rapid.IntRange(0, 8).Draw(t, "step") {
	case 0:
		if r.nextExtent(); r.members.Node(node).Serves() {
			r.submit(r.claim(model.ClaimIdentity, bob))
		}
	case 1, 2:
		r.must(Command{Copies: &control.StoreReport{Node: store, Whole: r.extentIDs()}})
	case 3:
		r.must(Command{Copies: &control.StoreReport{Node: store, Lost: some}})
	case 4:
		r.must(Command{Place: []Placement{{Extent: some[0], Stores: rapid.Permutation(stores).Draw(t, "stores")[:rapid.IntRange(1, 2).Draw(t, "copies")]}}})
	case 5:
		r.must(Command{SetNodes: []model.Node{{ID: store, Roles: model.AllRoles, Failing: rapid.Bool().Draw(t, "failing")}}})
	case 6:
		store = max(store, node+1) // the writer stays
		r.must(Command{SetNodes: []model.Node{{ID: store}}})
		r.must(Command{RemoveNode: &RemoveNode{ID: store}})
		require.Empty(t, r.rows(func(e *storage.Row) bool { return e.PlacedOn(store) }))
	case 7:
		r.must(Command{Tick: &Tick{Elapsed: time.Second, Trim: min(r.ledger.Totals.Trimmed+1, r.ledger.Totals.Head)}})
		require.Empty(t, r.rows(func(e *storage.Row) bool {
			doubtful := func(id model.NodeID) bool {
				n := r.members.Node(id)
				return !slices.Contains(e.Whole, id) || n != nil && !n.Serves()
			}
			surplus := len(e.Whole) > len(e.Stores) && len(e.Stores) > 0 && !slices.ContainsFunc(e.Stores, doubtful)
			return surplus || (e.Sealed && e.LastSeq <= r.ledger.Totals.Trimmed)
		}), "the tick left work undone")
	case 8:
		require.NoError(t, r.flush())
		before := r.rows(func(*storage.Row) bool { return true })
		require.NoError(t, r.load())
		require.Equal(t, before, r.rows(func(*storage.Row) bool { return true }))
	}
}

func TestCatalogsListWhatTheRowsHeldAtTheirTime(t *testing.T) {
	stores := []model.NodeID{node, node + 1, node + 2}
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		for range 80 {
			old, oldRows := r.Catalog(), r.rows(func(*storage.Row) bool { return true })
			r.changeExtentsAtRandom(t, stores)
			require.Equal(t, oldRows, listed(old.All()))

			catalog := r.Catalog()
			require.Equal(t, r.ledger.Totals.LastExtent+1, catalog.Issued)
			require.Equal(t, r.rows(func(e *storage.Row) bool { return !e.Sealed }), listed(catalog.Open()))
			for _, store := range stores {
				require.Equal(t, r.rows(func(e *storage.Row) bool { return e.PlacedOn(store) }), listed(catalog.PlacedOn(store)))
			}
			maps.DeleteFunc(oldRows, func(id model.ExtentID, _ model.Extent) bool { return r.storage.Row(id) == nil })
			maps.Copy(oldRows, listed(catalog.SealedSince(old.Version)))
			maps.Copy(oldRows, listed(catalog.Open()))
			require.Equal(t, r.rows(func(*storage.Row) bool { return true }), oldRows)
			require.Empty(t, slices.Collect(catalog.SealedSince(catalog.Version)))
		}
	})
}
