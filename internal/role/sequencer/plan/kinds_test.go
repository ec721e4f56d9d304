package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/catalog"
)

// filed is a catalog that can be changed by id.
type filed struct {
	catalog.Catalog
	rows map[model.ExtentID]*catalog.Filing
}

func newFiled() *filed {
	c := &filed{rows: map[model.ExtentID]*catalog.Filing{}}
	c.Clear()
	return c
}

func (c *filed) set(id model.ExtentID, next *catalog.Filing) {
	c.File(c.rows[id], next)
	c.rows[id] = next
}

func someStores(random *rand.Rand, count int) (ids []model.NodeID) {
	for _, i := range random.Perm(6)[:count] {
		ids = append(ids, model.NodeID(i+1))
	}
	return ids
}

func TestACensusOfKindsIsThatOfEveryExtent(t *testing.T) {
	random, c, view := rand.New(rand.NewPCG(1, 1)), newFiled(), zoned("abcabc", 3)
	for step := range 3000 {
		e := model.Extent{ID: model.ExtentID(1 + random.IntN(200)), Sealed: random.IntN(9) > 0, Length: random.Uint32N(9), ReportsDue: time.Duration(random.IntN(3))}
		e.Stores = someStores(random, random.IntN(5))
		if e.Whole = slices.Sorted(slices.Values(e.Stores)); step%4 == 0 {
			e.Whole = someStores(random, random.IntN(5))
		}
		if c.set(e.ID, &catalog.Filing{Extent: e}); step%7 == 0 {
			c.set(e.ID, nil)
		}
		view.Nodes[step%6].Down = random.IntN(3) == 0
		var each []catalog.Kind
		for e := range c.All() {
			each = append(each, catalog.Alone(e))
		}
		require.Equal(t, CountCopies(view, slices.Values(each), 1), CountCopies(view, c.Clone().Kinds, 1))
	}
}

func TestEveryStoreTakesItsShareOfALostOneFromBoundedPlans(t *testing.T) {
	const segments, size = 20_000, 70 << 20
	random, c := rand.New(rand.NewPCG(1, 1)), newFiled()
	for id := range model.ExtentID(segments) {
		on := someStores(random, 3)
		c.set(id+1, &catalog.Filing{Extent: model.Extent{ID: id + 1, Sealed: true, Length: size, Stores: on, Whole: on}})
	}
	s := Stores{View: zoned("------", 3), Lost: map[model.NodeID]bool{1: true}}
	s.View.Nodes[0].Down = true
	rounds := 0
	for more, postponed := true, false; more || postponed; rounds++ {
		var extents []model.Extent
		extents, more = s.Candidates(c.Catalog)
		require.Less(t, len(extents), 700)
		placements, later := s.Rereplicate(extents)
		for _, p := range placements {
			c.set(p.Extent, &catalog.Filing{Extent: model.Extent{ID: p.Extent, Sealed: true, Length: size, Stores: p.Stores, Whole: p.Stores}})
		}
		postponed = later
	}
	census := CountCopies(s.View, c.Kinds, 0)
	require.Zero(t, census.UnderReplicated+census.PerNode[1])
	require.Less(t, rounds, segments/2*size/(5*copyBudget)*5/4, "five stores are kept four fifths busy")
}
