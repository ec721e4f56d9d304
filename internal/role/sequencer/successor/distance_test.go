package successor

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/test/views"
)

// spread has zones b and c one step apart, and a two steps from both.
func spread(leader model.NodeID, step time.Duration) Leader {
	view, roll := views.Zoned("abcab", 5), liveness.Roll{Contacts: map[model.NodeID]liveness.Contact{}}
	for _, from := range view.Nodes {
		vitals := control.Vitals{Hears: len(view.Nodes)}
		for _, to := range view.Nodes {
			trip := time.Millisecond
			if from.Zone != to.Zone {
				trip += step
			}
			if (from.Zone == "a") != (to.Zone == "a") {
				trip += step
			}
			if from.ID != to.ID {
				vitals.Progress.Distances = append(vitals.Progress.Distances, control.LinkDelay{Peer: to.ID, Delay: trip})
			}
		}
		roll.Contacts[from.ID] = liveness.Contact{Vitals: vitals}
	}
	return Leader{ID: leader, View: func() *model.View { return view }, Roll: func() liveness.Roll { return roll }}
}

func TestOnlyALeaderThatIsFarFromAQuorumGivesWay(t *testing.T) {
	const step = 70 * time.Millisecond
	require.False(t, spread(1, 2*time.Millisecond).Nearness(nil).Lacks(), "the zones of one region")
	require.False(t, spread(3, step).Nearness(nil).Lacks())

	far := spread(1, step)
	need := far.Nearness([]Need{{Has: func(_ context.Context, n model.Node) bool { return n.ID != 5 }}})
	require.True(t, need.Lacks())
	for i, heir := range []bool{false, true, true, false, false} {
		require.Equal(t, heir, need.Has(t.Context(), far.View().Nodes[i]), "node %d", i+1)
	}
	far.View().Nodes[2].Down = true
	require.False(t, need.Lacks(), "every quorum now spans the long way")
}

func TestTheLeadersZoneStandsLastAndTheNearestFirst(t *testing.T) {
	l := spread(2, 70*time.Millisecond)
	order, longest := Turns(l.View(), l.Roll(), l.ID)
	require.Equal(t, ids{3, 1, 4, 2, 5}, order)
	require.Equal(t, 141*time.Millisecond, longest)
}
