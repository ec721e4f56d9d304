// Package catalog lists the extents in the orders in which the sequencer asks for them.
package catalog

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"driftwood.example/driftwood/internal/cluster/model"
)

// extentList is one order in which extents are listed.
type extentList uint8

const (
	openList    extentList = iota // those that are not sealed
	sealedList                    // the rest, by the version of their last change
	expiryList                    // the sealed ones that hold no segment, by their last seq
	surplusList                   // those with more whole copies than they should have
	storeList                     // by each store that holds them
	deletedList                   // the last that were deleted, by the version of that change
	kindList                      // by the number of their Kind
)

type listing struct {
	list extentList
	rank uint64
	id   model.ExtentID
}

func (a listing) compare(b listing) int {
	switch {
	case a.list != b.list:
		return cmp.Compare(a.list, b.list)
	case a.rank != b.rank:
		return cmp.Compare(a.rank, b.rank)
	}
	return cmp.Compare(a.id, b.id)
}

// Filing is an extent as the catalog has it. It is never modified once it is filed.
type Filing struct {
	model.Extent
	LastSeq       model.Seq
	Segment       bool
	version, kind uint64
}

func (f *Filing) listings(all []listing) []listing {
	if f == nil {
		return all
	}
	all = append(all, listing{kindList, f.kind, f.ID})
	if f.Sealed {
		all = append(all, listing{sealedList, f.version, f.ID})
	} else {
		all = append(all, listing{openList, 0, f.ID})
	}
	if f.Sealed && !f.Segment {
		all = append(all, listing{expiryList, uint64(f.LastSeq), f.ID})
	}
	if len(f.Whole) > len(f.Stores) {
		all = append(all, listing{surplusList, 0, f.ID})
	}
	if f.Sealed && f.Segment && len(f.Stores)+len(f.Whole) == 0 {
		all = append(all, listing{storeList, 0, f.ID})
	}
	for _, store := range f.Holders() {
		all = append(all, listing{storeList, uint64(store), f.ID})
	}
	return all
}

// Catalog is the extents as of one entry. A walk costs only as much as it finds, and
// never holds up Apply. The extents must not be modified.
type Catalog struct {
	Issued  model.ExtentID // the next id to be issued
	Version uint64         // rises with each change; it means nothing to another process
	deleted int
	horizon uint64 // the deletions up to this version are forgotten
	tree    *btreemap.BTreeMap[listing, *Filing]
	tallies *btreemap.BTreeMap[uint64, Kind]
	kinds   map[traits]uint64 // only File uses it, so clones may share it
}

func (c Catalog) walk(s extentList, from, through uint64) iter.Seq[*model.Extent] {
	return c.between(listing{s, from, 0}, listing{s, through, math.MaxUint64})
}

func (c Catalog) between(first, last listing) iter.Seq[*model.Extent] {
	return func(yield func(*model.Extent) bool) {
		for _, f := range c.tree.Ascend(btreemap.GE(first), btreemap.LE(last)) {
			if !yield(&f.Extent) {
				return
			}
		}
	}
}

// Open yields the extents that are not sealed, by id.
func (c Catalog) Open() iter.Seq[*model.Extent] { return c.walk(openList, 0, 0) }

// PlacedOn yields the extents of which a store has a copy or should have one, by id. For store 0 it yields the segments that no store has.
func (c Catalog) PlacedOn(store model.NodeID) iter.Seq[*model.Extent] {
	return c.walk(storeList, uint64(store), uint64(store))
}

// SealedSince yields the sealed extents that have changed after a version.
func (c Catalog) SealedSince(version uint64) iter.Seq[*model.Extent] {
	return c.walk(sealedList, version+1, math.MaxUint64)
}

// keptDeletions are those of many minutes.
const keptDeletions = 16384

// ChangesOn returns the extents of a store that are open or have changed after a version, and the ids of the
// others that have changed or were deleted. It reports false if that version is too long ago.
func (c Catalog) ChangesOn(store model.NodeID, version uint64) (placed []model.Extent, others []model.ExtentID, known bool) {
	if version < c.horizon {
		return nil, nil, false
	}
	for _, changed := range []iter.Seq[*model.Extent]{c.Open(), c.SealedSince(version)} {
		for e := range changed {
			if e.PlacedOn(store) {
				placed = append(placed, *e)
			} else {
				others = append(others, e.ID)
			}
		}
	}
	for e := range c.walk(deletedList, version+1, math.MaxUint64) {
		others = append(others, e.ID)
	}
	return placed, others, true
}

func (c *Catalog) noteDeleted(id model.ExtentID) {
	c.tree.ReplaceOrInsert(listing{deletedList, c.Version, id}, &Filing{Extent: model.Extent{ID: id}})
	if c.deleted++; c.deleted > keptDeletions {
		var oldest listing
		for oldest = range c.tree.Ascend(btreemap.GE(listing{list: deletedList}), btreemap.Max[listing]()) {
			break
		}
		c.tree.Delete(oldest)
		c.deleted, c.horizon = c.deleted-1, oldest.rank
	}
}

// All yields every extent, in no useful order.
func (c Catalog) All() iter.Seq[*model.Extent] {
	return c.between(listing{openList, 0, 0}, listing{sealedList, math.MaxUint64, math.MaxUint64})
}

// Expiring yields the sealed extents that hold no segment, by their last seq, if that is in a range.
func (c Catalog) Expiring(from, through model.Seq) iter.Seq[*model.Extent] {
	return c.walk(expiryList, uint64(from), uint64(through))
}

// Surplus yields the extents with more whole copies than they should have.
func (c Catalog) Surplus() iter.Seq[*model.Extent] { return c.walk(surplusList, 0, 0) }

// Unrewritten counts the extents up to an id that hold events as ingest wrote them, or order records.
func (c Catalog) Unrewritten(through model.ExtentID) int {
	extents := slices.AppendSeq(slices.Collect(c.Open()), c.Expiring(0, math.MaxInt64))
	return model.Count(extents, func(e *model.Extent) bool { return e.ID <= through && e.Length > 0 })
}

// Clone returns a catalog that later changes leave as it is. It counts as a change for locking.
func (c Catalog) Clone() Catalog {
	c.tree, c.tallies = c.tree.Clone(), c.tallies.Clone()
	return c
}

// Clear empties the catalog, and readies the zero value.
func (c *Catalog) Clear() {
	const degree = 32
	c.tree = btreemap.New[listing, *Filing](degree, listing.compare)
	c.tallies, c.kinds = btreemap.New[uint64, Kind](degree, cmp.Compare), map[traits]uint64{}
	c.Version++
	c.deleted, c.horizon = 0, c.Version
}

// File replaces an extent's filing. Old is nil for a new extent, and next for one that is deleted.
func (c *Catalog) File(old, next *Filing) {
	c.Version++
	if next != nil {
		next.version, next.kind = c.Version, c.kindOf(&next.Extent)
	} else if old != nil {
		c.noteDeleted(old.ID)
	}
	c.tally(old, -1)
	c.tally(next, +1)
	var buffers [2][8]listing
	current := next.listings(buffers[1][:0])
	for _, l := range old.listings(buffers[0][:0]) {
		if !slices.Contains(current, l) {
			c.tree.Delete(l)
		}
	}
	for _, l := range current {
		c.tree.ReplaceOrInsert(l, next)
	}
}
