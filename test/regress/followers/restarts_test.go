//go:build regress

package followers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestFollowersKeepTheirConsumersThroughWarmRestartsOfTheWholeOrigin(t *testing.T) {
	harness.OnBothShapes(t, func(t *testing.T, count int) {
		w := newWorld(t, count)
		near := w.follow(w.origin, "near")
		far := w.follow(near, "far")
		live := w.tap(far, whole, "")
		for range 10 {
			w.post(1)
			for _, n := range w.nodes {
				n.KeepsMemory = true
				n.Kill()
			}
			time.Sleep(time.Second)
			for _, n := range w.nodes {
				n.Start(t)
			}
			harness.AwaitHealth(t, w.nodes...)
		}
		all := w.post(1)
		harness.AwaitHealth(t, near, far)
		require.NotContains(t, near.Output()+far.Output(), "starting over")
		require.Equal(t, frames(all), live.settled())
	})
}
