package state

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"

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

// filing is an extent as the catalog has it. It is never modified.
type filing struct {
	model.Extent
	lastSeq model.Seq
	version uint64
	segment bool
}

func (f *filing) listings(all []listing) []listing {
	if f == nil {
		return all
	}
	if f.Sealed {
		all = append(all, listing{sealedList, f.version, f.ID})
	} else {
		all = append(all, listing{openList, 0, f.ID})
	}
	if f.Sealed && !f.segment {
		all = append(all, listing{expiryList, uint64(f.lastSeq), f.ID})
	}
	if len(f.Whole) > len(f.Stores) {
		all = append(all, listing{surplusList, 0, f.ID})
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
	tree    *btreemap.BTreeMap[listing, *filing]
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

// HeldBy yields the extents of which a store has a copy or should have one, by id.
func (c Catalog) HeldBy(store model.NodeID) iter.Seq[*model.Extent] {
	return c.walk(storeList, uint64(store), uint64(store))
}

// SealedSince yields the sealed extents that have changed after a version.
func (c Catalog) SealedSince(version uint64) iter.Seq[*model.Extent] {
	return c.walk(sealedList, version+1, math.MaxUint64)
}

// All yields every extent, in no useful order.
func (c Catalog) All() iter.Seq[*model.Extent] {
	return c.between(listing{openList, 0, 0}, listing{sealedList, math.MaxUint64, math.MaxUint64})
}

// cataloguer keeps the newest catalog. Its tree is copied on write, so older ones stay as they were.
type cataloguer struct {
	mu      sync.Mutex
	newest  Catalog
	changed []*extentRow // since the last filing; under the machine's lock
}

// Catalog returns the newest catalog.
func (m *Machine) Catalog() Catalog {
	m.catalog.mu.Lock()
	defer m.catalog.mu.Unlock()
	c := m.catalog.newest
	c.tree = c.tree.Clone()
	return c
}

// changeExtent must be called whenever an extent's row changes, or is deleted.
func (m *Machine) changeExtent(e *extentRow) {
	if !e.unfiled {
		e.unfiled, m.dirty.extents[e.ID] = true, true
		m.catalog.changed = append(m.catalog.changed, e)
	}
}

// fileChanges brings the catalog up to date.
func (m *Machine) fileChanges() {
	m.catalog.mu.Lock()
	defer m.catalog.mu.Unlock()
	c := &m.catalog.newest
	c.Issued = m.totals.LastExtent + 1
	for _, e := range m.catalog.changed {
		c.file(e, m.extents[e.ID] != nil)
	}
	m.catalog.changed = nil
}

func (m *Machine) fileAll() {
	const degree = 32
	m.catalog.mu.Lock()
	defer m.catalog.mu.Unlock()
	c := &m.catalog.newest
	c.Issued, c.tree, m.catalog.changed = m.totals.LastExtent+1, btreemap.New[listing, *filing](degree, listing.compare), nil
	for _, id := range slices.Sorted(maps.Keys(m.extents)) { // a tree fills fastest in order
		c.file(m.extents[id], true)
	}
}

func (c *Catalog) file(e *extentRow, exists bool) {
	c.Version++
	var buffers [2][8]listing
	old := e.filed.listings(buffers[0][:0])
	e.filed, e.unfiled = nil, false
	if exists {
		e.filed = &filing{e.Extent, e.LastSeq, c.Version, e.Segment}
	}
	current := e.filed.listings(buffers[1][:0])
	for _, l := range old {
		if !slices.Contains(current, l) {
			c.tree.Delete(l)
		}
	}
	for _, l := range current {
		c.tree.ReplaceOrInsert(l, e.filed)
	}
}
