package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestWritersThatAskTogetherShareTheStoresEvenly(t *testing.T) {
	view := &model.View{SyncCopies: 2}
	for id := range model.NodeID(15) {
		view.Nodes = append(view.Nodes, model.Node{ID: id + 1, Roles: model.Ingest | model.Store})
	}
	var w Writers
	for round := range 4 {
		burden := map[model.NodeID]int{}
		for _, n := range view.Nodes {
			for _, store := range w.Choose(Stores{View: view}, n.ID, nil) {
				burden[store]++
			}
		}
		for _, n := range view.Nodes {
			require.InDelta(t, model.Copies, burden[n.ID], 1, "store %d in round %d", n.ID, round)
		}
	}
	for _, n := range view.Nodes[1:] {
		require.NotContains(t, w.Choose(Stores{View: view, Spared: 1}, n.ID, nil), model.NodeID(1))
	}
	view.Nodes = view.Nodes[:model.Copies]
	require.Len(t, w.Choose(Stores{View: view, Spared: 1}, 2, nil), model.Copies, "no copy is given up for that")
}

func TestANewExtentPassesOverAFewStoresThatHaveBegunToLag(t *testing.T) {
	s := Stores{View: cluster(7, 0), Late: ids{2, 3, 4}}
	require.ElementsMatch(t, ids{5, 6, 7}, s.NewExtent(2, ids{1}, nil))
	s.Late = ids{2, 3, 4, 5}
	require.Contains(t, s.NewExtent(2, nil, nil), model.NodeID(2))
}
