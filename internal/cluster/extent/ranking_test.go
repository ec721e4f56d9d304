package extent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAReadStaysInItsZoneWhileTheStoreThereIsSound(t *testing.T) {
	view := &model.View{Nodes: []model.Node{{ID: 1, Zone: "a"}, {ID: 2, Zone: "b"}, {ID: 3, Zone: "c"}, {ID: 4, Zone: "b", Addr: "reader"}}}
	r := &ranking{self: "reader", busy: map[model.NodeID]int{2: 5}}
	for range 20 {
		require.EqualValues(t, 2, r.order(view, []model.NodeID{1, 2, 3}, time.Now())[0].store.ID)
	}
	view.Nodes[1].Degraded = "slow"
	require.EqualValues(t, 2, r.order(view, []model.NodeID{1, 2, 3}, time.Now())[2].store.ID)
}

func TestAReadPrefersTheStoreWithTheLargerShare(t *testing.T) {
	view := &model.View{Nodes: []model.Node{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}}, Shares: model.Shares{1: 0.25}}
	for busy, first := range map[int]model.NodeID{0: 2, 2: 2, 4: 1} {
		r := &ranking{self: "reader", busy: map[model.NodeID]int{2: busy}}
		require.Equal(t, first, r.order(view, []model.NodeID{1, 2}, time.Now())[0].store.ID)
	}
}
