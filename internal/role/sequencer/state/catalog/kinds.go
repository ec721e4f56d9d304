package catalog

import (
	"iter"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Kind is extents of which the same is true, whatever becomes of the stores. Those that are whole just
// where they belong are one kind for each set of stores. Any other is a kind by itself, and there are few such.
type Kind struct {
	*model.Extent // one of them
	Count         int
	Bytes         int64

	number uint64 // 0 for one by itself
}

// Alone is the kind of a single extent.
func Alone(e *model.Extent) Kind { return Kind{Extent: e, Count: 1, Bytes: int64(e.Length)} }

type traits struct {
	stores [model.Copies]model.NodeID
	kept   bool
}

// kindOf numbers the sets of stores from 1, and gives 0 for an extent that is a kind by itself.
func (c *Catalog) kindOf(e *model.Extent) uint64 {
	if !e.Sealed || e.Length == 0 || len(e.Stores) > model.Copies || !model.SameItems(e.Stores, e.Whole) {
		return 0
	}
	set := traits{kept: e.Kept}
	copy(set.stores[:], e.Stores)
	slices.Sort(set.stores[:])
	if c.kinds[set] == 0 {
		c.kinds[set] = uint64(len(c.kinds) + 1)
	}
	return c.kinds[set]
}

func (c *Catalog) tally(f *Filing, sign int) {
	if f == nil || f.kind == 0 {
		return
	}
	k := Kind{number: f.kind}
	if _, known, found := c.tallies.Get(f.kind); found {
		k = known
	}
	if k.Count, k.Bytes = k.Count+sign, k.Bytes+int64(sign)*int64(f.Length); k.Count > 0 {
		c.tallies.ReplaceOrInsert(f.kind, k)
	} else {
		c.tallies.Delete(f.kind)
	}
}

// Kinds yields kinds that have every extent once.
func (c Catalog) Kinds(yield func(Kind) bool) {
	for e := range c.walk(kindList, 0, 0) {
		if !yield(Alone(e)) {
			return
		}
	}
	for _, k := range c.tallies.Ascend(btreemap.Min[uint64](), btreemap.Max[uint64]()) {
		for k.Extent = range c.Of(k) {
			break
		}
		if !yield(k) {
			return
		}
	}
}

// Of yields the extents of a kind, by id.
func (c Catalog) Of(k Kind) iter.Seq[*model.Extent] {
	if k.number == 0 {
		return slices.Values([]*model.Extent{k.Extent})
	}
	return c.walk(kindList, k.number, k.number)
}

// KindsWithout is Kinds with some extents left out of the counts.
func (c Catalog) KindsWithout(ids []model.ExtentID) (kinds []Kind) {
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	for k := range c.Kinds {
		k.Count -= model.Count(ids, func(id model.ExtentID) bool {
			return id == k.ID || k.number != 0 && c.tree.Has(listing{kindList, k.number, id})
		})
		kinds = append(kinds, k)
	}
	return kinds
}
