package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// firstShare is that of the first of some edges, which have so many cores if those are given.
func firstShare(edges []control.Audience, cores ...int) int {
	view := new(model.View)
	for i := range edges {
		view.Nodes = append(view.Nodes, model.Node{ID: model.NodeID(i + 1), Roles: model.Edge})
	}
	cores = append(cores, make([]int, len(edges))...)
	return EdgeShares(view, nil, func(id model.NodeID) control.Vitals {
		return control.Vitals{Audience: edges[id-1], Progress: control.Progress{Cores: cores[id-1]}}
	})[1]
}

func TestCrowdedEdgesShareOnlyWithQuickerOnes(t *testing.T) {
	crowded := control.Audience{Weight: 200, Worst: time.Second}
	quick, late := control.Audience{Weight: 100, Least: 100 * time.Millisecond}, control.Audience{Weight: 20, Delay: 900 * time.Millisecond}
	for want, edges := range map[int][]control.Audience{
		0: {crowded}, 100: {crowded, {}}, 150: {crowded, quick, late}, 200: {crowded, crowded, late}, 20: {late, late},
	} {
		require.Equal(t, want, firstShare(edges))
	}
}

func TestAnEdgesShareGoesByItsCores(t *testing.T) {
	late, quick := control.Audience{Weight: 100, Worst: time.Second}, control.Audience{Weight: 100}
	require.Equal(t, 50, firstShare([]control.Audience{late, quick}, 2, 6))
	require.Equal(t, 100, firstShare([]control.Audience{late, late}, 2, 6), "the large one has no room")
	require.Equal(t, 150, firstShare([]control.Audience{late, quick}, 6, 2))
	require.Equal(t, 100, firstShare([]control.Audience{late, quick}, 2, 0), "one does not say")
}
