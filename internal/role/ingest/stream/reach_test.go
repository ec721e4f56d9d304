package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReachTimesSilenceOnlyWhileProbesFail(t *testing.T) {
	var reach Reach
	now := time.Unix(1000, 0)
	look := func(looks int, frames int64, reachable bool) (probes int) {
		for range looks {
			now = now.Add(LookInterval)
			if reach.Look(now, frames) {
				probes++
				if reachable {
					reach.Reached(now)
				}
			}
		}
		return probes
	}
	require.Zero(t, look(100, 200, false), "traffic needs no probe")
	require.Equal(t, 1, look(7, 10, false), "a trickle is no traffic")
	require.InDelta(t, 500*time.Millisecond, reach.Wait(now), float64(time.Millisecond))
	require.Equal(t, 2, look(100, 0, false))
	require.Greater(t, reach.Wait(now), 10*time.Second)

	require.Equal(t, 12, look(600, 0, true))
	require.Less(t, reach.Wait(now), time.Millisecond, "the hosts are only quiet")
	require.Zero(t, reach.Wait(now.Add(2*time.Second)), "an old success says nothing of the present")
	look(100, 0, false)
	look(1, 1, false)
	require.Less(t, reach.Wait(now), time.Millisecond, "a frame overrules the probes")
}

func TestANodeWithNoHostSoonSeesThatTheDirectoryIsBack(t *testing.T) {
	var reach Reach
	start := time.Unix(1000, 0)
	back, now := start.Add(2*time.Second), start
	for ; now.Sub(back) <= retryEvery; now = now.Add(LookInterval) {
		if reach.Look(now, 0) && !now.Before(back) {
			reach.Reached(now)
		}
	}
	require.Less(t, reach.Wait(now), time.Millisecond)
}

func TestAnEarlierLullDoesNotPutOffTheNextProbe(t *testing.T) {
	var reach Reach
	var probes []int
	for i := range 60 {
		var frames int64
		if i == 0 || i == 10 {
			frames = 1
		}
		if now := time.Unix(1000, 0).Add(time.Duration(i) * LookInterval); reach.Look(now, frames) {
			probes = append(probes, i)
			reach.Reached(now)
		}
	}
	require.Equal(t, []int{2, 5, 12, 15, 21, 33, 57}, probes)
}
