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
