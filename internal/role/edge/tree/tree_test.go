package tree

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func edges(count int) *model.View {
	view := &model.View{}
	for id := 1; id <= count; id++ {
		view.Nodes = append(view.Nodes, model.Node{ID: model.NodeID(id), Addr: strconv.Itoa(id), Roles: model.Edge})
	}
	return view
}

func TestTheTreeIsBoundedAndHasNoCycles(t *testing.T) {
	for count, depth := range map[int]int{1: 0, 3: 0, 5: 1, 12: 1, 13: 2, 200: 4, 2000: 6} {
		view, children, deepest := edges(count), map[Source]int{}, 0
		for _, n := range view.Nodes {
			upstream := UpstreamOf(n.ID, view, 1)
			children[upstream.Sources[0]]++
			deepest = max(deepest, upstream.Depth)
			require.Equal(t, upstream.Depth <= 1, slices.Contains(upstream.Sources, Stores))
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(upstream.Sources))), len(upstream.Sources))
			for _, source := range upstream.Sources {
				id, _ := strconv.Atoi(string(source))
				require.True(t, model.NodeID(id) < n.ID || upstream.Depth == 0 && model.NodeID(id) != n.ID && id <= Roots)
			}
		}
		require.Equal(t, depth, deepest)
		require.Equal(t, min(count, Roots), children[Stores])
		for _, n := range children {
			require.LessOrEqual(t, n, FanOut)
		}
	}
}

func TestOnlyWorkingEdgesAreParents(t *testing.T) {
	view := edges(8)
	view.Nodes[0].Down, view.Nodes[1].Resting, view.Nodes[2].Roles = true, true, model.Store
	require.Equal(t, []Source{Stores, "4", "5"}, UpstreamOf(6, view, 1).Sources)
	require.Equal(t, []Source{"4", "5", "6", Stores}, UpstreamOf(7, view, 1).Sources)
	view.Nodes[7].Down = true
	require.Equal(t, []Source{Stores, "4", "5"}, UpstreamOf(7, view, 1).Sources, "an only child assembles")
}

func TestFewEdgesAssembleTheirOwnShards(t *testing.T) {
	view := edges(500)
	for share, want := range map[float64]int{1: 3, 0.75: 3, 0.5: 12, 0.25: 39, 0.001: 39} {
		assembling := 0
		for _, n := range view.Nodes {
			if UpstreamOf(n.ID, view, share).Sources[0] == Stores {
				assembling++
			}
		}
		require.Equal(t, want, assembling, "with a share of %v", share)
	}
}

func TestNoEdgeFollowsOneOfAnotherZone(t *testing.T) {
	view := edges(60)
	for i := range view.Nodes {
		view.Nodes[i].Zone = []model.Zone{"far", "a", "b", "a", ""}[i%5]
	}
	followers := 0
	for _, n := range view.Nodes {
		upstream := UpstreamOf(n.ID, view, 1)
		followers += min(upstream.Depth, 1)
		for _, source := range model.Without(upstream.Sources, Stores) {
			i, err := strconv.Atoi(string(source))
			require.NoError(t, err)
			require.Equal(t, n.Zone, view.Nodes[i-1].Zone)
		}
	}
	require.Equal(t, 60-4*Roots, followers)
}

func TestVotersAreLeavesWhileThereAreOtherEdges(t *testing.T) {
	view := new(model.View)
	for id := model.NodeID(1); id <= 9; id++ {
		view.Nodes = append(view.Nodes, model.Node{ID: id, Addr: id.String(), Roles: model.Edge, Voter: id <= 5})
	}
	roots := []Source{Source(view.Nodes[5].Addr), Source(view.Nodes[6].Addr), Source(view.Nodes[7].Addr)}
	for _, n := range view.Nodes {
		if first := UpstreamOf(n.ID, view, 1).Sources[0]; n.ID >= 6 && n.ID <= 8 {
			require.Equal(t, Stores, first)
		} else {
			require.Contains(t, roots, first)
		}
	}
}
