package edge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestNoZoneMakesMostOfThePeersThatAnEdgeAsks(t *testing.T) {
	view := &model.View{}
	for i, zone := range "aaabbbcccz" {
		view.Nodes = append(view.Nodes, model.Node{ID: model.NodeID(i + 1), Roles: model.AllRoles, Zone: model.Zone(zone)})
	}
	view.Nodes[9].Roles = model.Edge
	for range 100 {
		voices := map[model.Zone]int{"a": 1}
		for _, peer := range peersToAsk(view, 1) {
			voices[peer.Zone]++
		}
		require.Len(t, voices, 3, "a far edge is no place to go")
		require.LessOrEqual(t, 2*max(voices["a"], voices["b"], voices["c"]), 1+peersAsked)
	}
}
