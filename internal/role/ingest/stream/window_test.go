package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const mostWindow = 48 << 20

// drainThrough runs a window for 20 s against stores that take so many bytes a second, and whose
// waits it sees three steps late. It returns the worst wait and the mean rate of the second half.
func drainThrough(capacity float64, latency time.Duration) (worst time.Duration, rate float64) {
	const steps = 400
	w, waits := NewWindow(mostWindow), []time.Duration{latency, latency, latency}
	for step := range steps {
		wait := max(latency, time.Duration(float64(w.Size())/capacity*float64(time.Second)))
		waits = append(waits, wait)
		if step >= steps/2 {
			worst, rate = max(worst, wait), rate+float64(w.Size())/wait.Seconds()/(steps/2)
		}
		w.Step(Waits{Stored: waits[step], Storing: waits[step], Full: true})
	}
	return worst, rate
}

func TestTheWindowFillsTheStoresWithoutALongQueue(t *testing.T) {
	for _, capacity := range []float64{5e6, 30e6, 100e6} {
		for _, latency := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 200 * time.Millisecond} {
			worst, rate := drainThrough(capacity, latency)
			require.InEpsilon(t, capacity, rate, 0.01, "%v at %v", capacity, latency)
			require.Less(t, worst, 2*latency+2*queueTarget, "%v at %v", capacity, latency)
		}
	}
}

func TestTheWindowYieldsToTheNodesEdge(t *testing.T) {
	w := NewWindow(mostWindow)
	stepFor := func(waits Waits) int64 {
		for range 3 * time.Second / WindowInterval {
			w.Step(waits)
		}
		return w.Size()
	}
	require.EqualValues(t, firstWindow, stepFor(Waits{Stored: time.Millisecond, Storing: time.Millisecond}), "an unused window stays")
	require.EqualValues(t, mostWindow, stepFor(Waits{Storing: time.Millisecond, Full: true}))
	require.EqualValues(t, leastWindow, stepFor(Waits{Storing: time.Millisecond, Feed: time.Second, Full: true}))
	require.Greater(t, stepFor(Waits{Feed: time.Second, Full: true}), int64(10<<20), "the largest event must pass in the end")
}
