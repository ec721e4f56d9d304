package successor

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/test/views"
)

// One whose lateness is left to its share counts as sound.
func TestAVoterWithASmallShareIsNotHandedTheLead(t *testing.T) {
	for _, other := range []liveness.Rating{{}, {Lateness: liveness.DownAfter / 2}} {
		synctest.Test(t, func(t *testing.T) {
			view := views.Zoned("aba", 3)
			roll := liveness.Roll{Shares: model.Shares{2: 0.5}, Ratings: map[model.NodeID]liveness.Rating{3: other}}
			var heirs ids
			Leader{
				ID: 1, View: func() *model.View { return view }, Roll: func() liveness.Roll { return roll },
				HandOver: func(_ context.Context, _ string, among ...model.NodeID) error { heirs = among; return nil },
			}.giveWay(t.Context(), Need{Lacks: func() bool { return true }, Has: func(context.Context, model.Node) bool { return true }})
			require.Equal(t, ids{3}, heirs)
		})
	}
}
