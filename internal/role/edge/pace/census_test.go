package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAConsumerThatLosesGroundFallsBehindThoughItNeverReachedTheHead(t *testing.T) {
	var returned Timing
	start := time.Now()
	returned.Writing(start, start)
	returned.Wrote(start, start, 0)
	standingAt := func(lag time.Duration) time.Duration {
		var all Census
		all.Count(&returned, 1, time.Hour-lag, time.Hour, start.Add(time.Minute))
		return all.Slip()
	}
	require.Zero(t, standingAt(5*time.Second))
	require.Zero(t, standingAt(2*time.Second))
	require.Equal(t, time.Second, standingAt(3*time.Second))
}

func TestAReplayNearTheHeadIsLive(t *testing.T) {
	t.Parallel()
	now := time.Now()
	var all Census
	all.Count(&Timing{inHistory: true, owedSince: now.Add(-time.Second)}, 1, time.Hour, time.Hour, now)
	require.Equal(t, []int{1, 1}, []int{all.Live, all.Late})
}

func TestTheDelayIsTheMedianConsumers(t *testing.T) {
	t.Parallel()
	now := time.Now()
	prompt := func() *Timing { return &Timing{wasLive: true, delay: time.Millisecond} }
	late := func() *Timing { return &Timing{wasLive: true, owedSince: now.Add(-time.Second)} }
	stalled := &Timing{wasLive: true, owedSince: now.Add(-5 * time.Second), busySince: now.Add(-5 * time.Second)}
	replaying := &Timing{inHistory: true, owedSince: now.Add(-time.Second), lag: time.Hour}
	hopeless := func() *Timing { return &Timing{wasLive: true, delay: time.Minute, slip: time.Minute} }
	idle := &Timing{wasLive: true}
	gaining := &Timing{inHistory: true, lag: time.Hour, bestLag: time.Hour, bytes: 1000}
	for want, consumers := range map[time.Duration][]*Timing{
		0:                    {gaining, gaining, late()},
		2 * time.Millisecond: {{wasLive: true, delay: 2 * time.Millisecond}, hopeless(), hopeless()},
		time.Minute:          {hopeless(), idle, idle},
		time.Millisecond:     {prompt(), prompt(), stalled, stalled, replaying},
		time.Hour:            {prompt(), replaying, replaying},
		time.Second:          {prompt(), late(), late()},
	} {
		var all Census
		for _, c := range consumers {
			all.Count(c, 1, 0, 0, now)
		}
		require.Equal(t, want, all.Delay())
	}
}

// slipping returns a consumer that left the head three seconds ago, is now one behind, and has waited so long for its socket.
func slipping(now time.Time, waited time.Duration) *Timing {
	t := new(Timing)
	t.AtHead()
	new(Census).Count(t, 1, time.Hour, time.Hour, now)
	t.Writing(now.Add(-3*time.Second), now.Add(-3*time.Second))
	t.Writing(now, now.Add(-time.Second))
	t.Slipped(waited, 2*time.Second)
	t.Wrote(now, now.Add(-time.Second), 0)
	return t
}

func TestOnlyAConsumerThatWaitsForTheEdgeIsStarved(t *testing.T) {
	t.Parallel()
	now := time.Now()
	for waited, want := range map[time.Duration]time.Duration{300 * time.Millisecond: time.Second, 2800 * time.Millisecond: 0} {
		var all Census
		all.Count(slipping(now, waited), 1, time.Hour-time.Second, time.Hour, now)
		require.InDelta(t, want, all.Slip(), 1)
	}
}

func TestAReplayThatGainsHasLostNothing(t *testing.T) {
	t.Parallel()
	now := time.Now()
	replay := new(Timing)
	replay.Writing(now.Add(-time.Second), time.Time{})
	replay.Wrote(now, time.Time{}, 0)
	var all Census
	new(Census).Count(replay, 1, time.Hour-20*time.Second, time.Hour, now)
	all.Count(replay, 1, time.Hour-10*time.Second, time.Hour, now)
	require.Equal(t, 1, all.Live)
	require.Zero(t, all.Slip())
}

func TestSlowClientsCountOnlyIfSeveralTakeATenthOfTheBytes(t *testing.T) {
	t.Parallel()
	now := time.Now()
	slip := func(weights ...int) time.Duration {
		var all Census
		for _, weight := range weights {
			slow := slipping(now, 3*time.Second)
			slow.Sent(1000*weight, now)
			all.Count(slow, 1, time.Hour-time.Second, time.Hour, now)
		}
		for range 30 {
			all.Count(&Timing{wasLive: true, bytes: 1000}, 1, time.Hour, time.Hour, now)
		}
		for range 2000 { // that want nothing
			all.Count(&Timing{wasLive: true}, 1, time.Hour, time.Hour, now)
		}
		return all.Slip()
	}
	require.Zero(t, slip(18))
	require.Zero(t, slip(1, 1, 1))
	require.Equal(t, time.Second, slip(18, 12))
}
