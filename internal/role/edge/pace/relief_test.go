package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCoresAreShortOnlyAfterAnAlmostUnbrokenLine(t *testing.T) {
	var s Shortage
	now, waited := epoch, time.Hour
	after := func(length time.Duration, lined float64) (short bool) {
		for range length / tick {
			now, waited = now.Add(tick), waited+time.Duration(lined*float64(tick))
			short = s.Observe(now, waited)
		}
		return short
	}
	require.False(t, after(tick, 0), "earlier waits do not count")
	require.False(t, after(time.Minute, 0.8))
	require.True(t, after(6*tick, 1))
	require.True(t, after(4*time.Second, 0))
	require.False(t, after(2*time.Second, 0))
}

func TestReliefNeedsALinkWithRoom(t *testing.T) {
	var r Relief
	now := epoch
	r.Decide(now, false)
	after := func(length time.Duration, spares bool, onSocket float64) bool {
		for range length / tick {
			if now = now.Add(tick); r.Wrote(now, time.Duration(onSocket*float64(tick))) {
				r.Decide(now, spares)
			}
		}
		return r.On()
	}
	require.False(t, after(3*time.Second, false, 0))
	require.False(t, after(3*time.Second, true, 0.3), "its link is busy as it is")
	require.True(t, after(6*tick, true, 0.1))
	require.True(t, after(3*time.Second, true, 0.4))
	require.False(t, after(6*tick, false, 0))
	require.True(t, after(6*tick, true, 0))
	require.False(t, after(6*tick, true, 0.9), "its link cannot carry them")
	require.False(t, after(bars.First/2, true, 0))
	require.True(t, after(bars.First, true, 0), "it may only have stalled")

	plain := 0
	for range 10 * time.Minute / tick {
		if r.On() {
			plain++
		}
		after(tick, true, map[bool]float64{true: 0.9}[r.On()])
	}
	require.Less(t, time.Duration(plain)*tick, 5*time.Second, "a link that is too thin is seldom tried")
	require.True(t, after(bars.Most+time.Second, true, 0))
}
