package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/catalog"
	"driftwood.example/driftwood/test/views"
)

type ids = []model.NodeID

const ms = time.Millisecond

var cluster, zoned, listed = views.Cluster, views.Zoned, views.IDs

func (s Stores) placements(extents []model.Extent) []state.Placement {
	placements, _ := s.Rereplicate(extents)
	return placements
}

func TestVoters(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, voters int
		lost          model.NodeID
		want          ids
	}{
		"one grows to three":                {3, 1, 0, ids{1, 2, 3}},
		"four seat three":                   {4, 3, 0, ids{1, 2, 3}},
		"many seat five":                    {9, 3, 0, ids{1, 2, 3, 4, 5}},
		"a lost voter keeps its seat":       {3, 3, 2, ids{1, 2, 3}},
		"also among five":                   {5, 5, 2, ids{1, 2, 3, 4, 5}},
		"until there is a spare":            {4, 3, 2, ids{1, 3, 4}},
		"a lost voter does not make a five": {5, 3, 2, ids{1, 3, 4}},
	} {
		view := cluster(c.nodes, c.voters)
		if c.lost != 0 {
			view.Nodes[c.lost-1].Down = true
		}
		require.ElementsMatch(t, c.want, listed(Voters(view, map[model.NodeID]bool{c.lost: true})), name)
	}
}

func TestNewExtent(t *testing.T) {
	s := Stores{View: cluster(5, 0)}
	busy := map[model.NodeID]ids{1: {1, 2, 4}}
	require.Equal(t, ids{4, 3, 5}, s.NewExtent(4, nil, busy))
	require.Equal(t, ids{4, 2}, s.NewExtent(4, ids{1, 3, 5}, busy))
	require.Len(t, s.NewExtent(4, ids{1, 2, 3, 4, 5}, nil), 2)
	for i := range 4 {
		s.View.Nodes[i].Full = true
	}
	require.Nil(t, s.NewExtent(4, nil, nil), "one store cannot make two copies")
}

func TestRereplicate(t *testing.T) {
	s := Stores{View: cluster(4, 0), Lost: map[model.NodeID]bool{1: true}}
	s.View.Nodes[0].Down = true
	repair := func(stores, whole ids) []state.Placement {
		return s.placements([]model.Extent{{ID: 1, Sealed: true, Stores: stores, Whole: whole}})
	}
	require.Empty(t, repair(ids{2, 3, 4}, nil))
	require.ElementsMatch(t, ids{2, 3, 4}, repair(ids{1, 2, 3}, ids{1, 2, 3})[0].Stores)
	require.ElementsMatch(t, ids{1, 2, 3, 4}, repair(ids{1, 2, 3}, ids{1})[0].Stores, "no store is dropped before a live one is whole")
	require.ElementsMatch(t, ids{1, 2, 3, 4}, repair(ids{1, 2, 3}, ids{2})[0].Stores, "nor while it may have the second synced copy")
	require.ElementsMatch(t, ids{2, 3, 4}, repair(ids{1, 2, 3, 4}, ids{2, 3, 4})[0].Stores, "but once the others are whole")

	s.View.Nodes[0].Down, s.Lost = false, nil
	require.ElementsMatch(t, ids{1, 2, 3}, repair(ids{2, 3, 4}, ids{1, 2, 3})[0].Stores, "a store that returns saves the copying")

	s.View, s.Lost = cluster(3, 0), map[model.NodeID]bool{1: true}
	s.View.Nodes[0].Down, s.View.Nodes[0].WrittenOff = true, true
	require.ElementsMatch(t, ids{2, 3}, repair(ids{1, 2, 3}, ids{2, 3})[0].Stores, "a store that was replaced keeps no place")

	s.View, s.Lost = cluster(3, 0), nil
	s.View.Nodes[0].Draining = true
	require.ElementsMatch(t, ids{2, 3}, repair(ids{1, 2, 3}, ids{1, 2, 3})[0].Stores)
	require.Contains(t, Indispensable(s.View, s.View.Nodes[1]), "1 working store nodes, and needs 2")
}

func TestAnUnplacedCopyIsKeptUntilItsExtentIsSafeElsewhere(t *testing.T) {
	view := cluster(7, 0)
	view.Nodes[3].Down, view.Nodes[4].Failing = true, true
	checked := func(holder model.NodeID, _ model.ExtentID) bool { return holder != 6 }
	for name, c := range map[string]struct {
		stores, whole ids
		open, keep    bool
		placed        ids
	}{
		"three good copies":          {stores: ids{1, 2, 3}, whole: ids{1, 2, 3}},
		"one is still being made":    {stores: ids{1, 2, 3}, whole: ids{1, 2}, keep: true},
		"one is down":                {stores: ids{1, 2, 4}, whole: ids{1, 2, 4}, keep: true},
		"one has not checked":        {stores: ids{1, 2, 6}, whole: ids{1, 2, 6}, keep: true},
		"only one can serve":         {stores: ids{1, 4, 5}, whole: ids{1, 4, 5}, keep: true, placed: ids{1, 4, 5, 7}},
		"its stores were removed":    {keep: true, placed: ids{7}},
		"placed here meanwhile":      {stores: ids{4, 7}, whole: ids{4}, keep: true},
		"open in the restored state": {stores: ids{1, 2, 3}, open: true, keep: true},
	} {
		keep, placements := Unplaced(view, checked, 7, []model.Extent{{ID: 9, Sealed: !c.open, Stores: c.stores, Whole: c.whole}})
		require.Equal(t, c.keep, slices.Contains(keep, 9), name)
		if c.placed == nil {
			require.Empty(t, placements, name)
		} else {
			require.Equal(t, []state.Placement{{Extent: 9, Stores: c.placed}}, placements, name)
		}
	}
}

func TestANewlySealedExtentIsNotShortUntilItsReportsAreDue(t *testing.T) {
	view := cluster(3, 0)
	extents := []model.Extent{{ID: 1, Sealed: true, Stores: ids{1, 2, 3}, Whole: ids{1}, ReportsDue: time.Second}}
	require.Zero(t, CountCopies(view, slices.Values([]catalog.Kind{catalog.Alone(&extents[0])}), 0).UnderReplicated)
	require.Equal(t, 1, CountCopies(view, slices.Values([]catalog.Kind{catalog.Alone(&extents[0])}), time.Second).UnderReplicated)
	view.Nodes[2].Down = true
	require.Equal(t, 1, CountCopies(view, slices.Values([]catalog.Kind{catalog.Alone(&extents[0])}), 0).UnderReplicated)
}

func TestCopiesLeaveAFailingDisk(t *testing.T) {
	s := Stores{View: cluster(4, 0)}
	s.View.Nodes[0].Failing = true
	extents := []model.Extent{{ID: 1, Sealed: true, Stores: ids{1, 2, 3}, Whole: ids{1, 2, 3}}}
	require.Equal(t, 1, CountCopies(s.View, slices.Values([]catalog.Kind{catalog.Alone(&extents[0])}), 0).UnderReplicated)
	require.ElementsMatch(t, ids{2, 3, 4}, s.placements(extents)[0].Stores)
	require.ElementsMatch(t, ids{2, 3, 4}, s.NewExtent(1, nil, nil))
}

func TestAMemberThatMovesToTheAddressOfOneThatIsDownReplacesNone(t *testing.T) {
	view := cluster(4, 3)
	view.Nodes[0].Addr, view.Nodes[3].Down = view.Nodes[3].Addr, true
	forget, _, _ := Stores{View: view}.Copies(nil)
	require.Empty(t, forget)
	view.Nodes[3].WrittenOff = true
	forget, _, _ = Stores{View: view}.Copies(nil)
	require.Equal(t, ids{4}, forget, "a new node replaces it")

	view = cluster(3, 3)
	view.Nodes[0].Addr, view.Nodes[2].Down = view.Nodes[2].Addr, true
	require.Len(t, Voters(view, nil), 3)
}

func TestAnExtentStaysUnavailableWhileItsNewCopiesAreOnlyPlanned(t *testing.T) {
	s := Stores{View: cluster(6, 0), Lost: map[model.NodeID]bool{1: true, 2: true, 3: true}}
	for i := range 3 {
		s.View.Nodes[i].Down = true
	}
	e := model.Extent{ID: 1, Sealed: true, Length: 1, Stores: ids{1, 2, 3}, Whole: ids{1, 2, 3}}
	e.Stores = s.placements([]model.Extent{e})[0].Stores
	require.Equal(t, 1, CountCopies(s.View, slices.Values([]catalog.Kind{catalog.Alone(&e)}), 0).Unavailable)
	s.View.Nodes[0].Down = false
	require.Zero(t, CountCopies(s.View, slices.Values([]catalog.Kind{catalog.Alone(&e)}), 0).Unavailable)
}

// Y12.
func TestADownVoterKeepsItsSeatWhenAMemberMovesToItsAddress(t *testing.T) {
	view := cluster(4, 3)
	view.Nodes[2].Down, view.Nodes[3].Roles, view.Nodes[3].Addr = true, model.Edge, view.Nodes[2].Addr
	require.Equal(t, ids{1, 2, 3}, listed(Voters(view, nil)))
}

const heavyOutput = 100e6
