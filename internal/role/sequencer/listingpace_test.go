package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestFirstSweepsGiveWayToTheFeedAndNeverStop(t *testing.T) {
	const page, pageTime = 1000, 5 * time.Millisecond
	var pace listingPace
	now, head := time.Unix(1, 0), 0.0
	for _, phase := range []struct{ feed, listed float64 }{
		{0, 200_000}, {20_000, 20_000}, {350, 200_000}, {1e6, 5000}, {6000, 66_666}, {0, 200_000},
	} {
		began, listed := now, 0
		for now.Sub(began) < time.Minute {
			took := pace.turn(page, model.Seq(head), now) + pageTime
			now, head, listed = now.Add(took), head+phase.feed*took.Seconds(), listed+page
			if now.Sub(began) < 3*time.Second {
				listed = 0
			}
		}
		require.InEpsilon(t, phase.listed, float64(listed)/57, 0.02, "beside %v events a second", phase.feed)
	}
}
