package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// On starved machines a trip takes anything up to 400 ms, whatever is in flight.
func TestTripsThatWanderDoNotSlowADrain(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.relay = 60 * megabyte
		w.run(2 * time.Second)
		behind(time.Hour, w.add(60, 50, usualSize))
		var drained float64
		var worst time.Duration
		for i := range 300 {
			w.trip = seconds(0.02 + 0.38*w.random.Float64()*w.random.Float64())
			if w.run(100 * time.Millisecond); i >= 100 {
				drained += sent(w.order) / 20
				for _, h := range healthy {
					for _, delay := range h.delays {
						worst = max(worst, delay)
					}
				}
			}
		}
		t.Log(drained/w.relay, worst)
		require.Greater(t, drained, 0.8*w.relay)
		require.Less(t, worst, 700*time.Millisecond)
	})
}
