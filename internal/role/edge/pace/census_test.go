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
	standingAt := func(lag time.Duration) bool {
		return new(Census).Count(&returned, 1, time.Hour-lag, time.Hour, start.Add(time.Minute))
	}
	require.False(t, standingAt(5*time.Second))
	require.False(t, standingAt(2*time.Second))
	require.True(t, standingAt(3*time.Second))
}

func TestAReplayNearTheHeadIsLiveButIsNotShed(t *testing.T) {
	t.Parallel()
	now := time.Now()
	var all Census
	require.False(t, all.Count(&Timing{inHistory: true, owedSince: now.Add(-time.Second)}, 1, time.Hour, time.Hour, now))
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

func TestAFewLargeConsumersShowAnOverloadButOneDoesNot(t *testing.T) {
	t.Parallel()
	now := time.Now()
	var all Census
	for range 60 {
		all.Count(&Timing{wasLive: true, bytes: 1000}, 1, time.Hour, time.Hour, now)
	}
	for range 3000 { // narrow ones
		all.Count(&Timing{wasLive: true, bytes: 1}, 1, time.Hour, time.Hour, now)
	}
	for _, overloaded := range []bool{false, true} {
		large := slipping(now, 3*time.Second)
		large.Sent(20_000, now)
		all.Count(large, 20, time.Hour-time.Second, time.Hour, now)
		require.Equal(t, overloaded, all.Overloaded())
	}
}

func TestPoorLinksBesideALargerPromptConsumerBlameNoCrowd(t *testing.T) {
	now := time.Now()
	var all Census
	for range 2 {
		poor := slipping(now, 3*time.Second)
		poor.Sent(20_000, now)
		all.Count(poor, 20, time.Hour-time.Second, time.Hour, now)
	}
	all.Count(&Timing{wasLive: true, bytes: 10_000}, 1, time.Hour, time.Hour, now)
	require.Equal(t, all.Weight, all.Crowding())
	all.Count(&Timing{wasLive: true, bytes: 30_000}, 20, time.Hour, time.Hour, now)
	require.True(t, all.Overloaded())
	require.Zero(t, all.Crowding())

	waitsForTheEdge := &Timing{wasLive: true, bestLag: 1, delay: time.Second, left: now.Add(-time.Second)}
	all.Count(waitsForTheEdge, 1, time.Hour-time.Second, time.Hour, now)
	require.Equal(t, all.Weight, all.Crowding())
}

func TestAConsumerThatHasJustMovedIsNotSentOnWhileItGains(t *testing.T) {
	for speed, sentOn := range map[float64]bool{1.3: false, 0.5: true} {
		var timing Timing
		named := false
		for elapsed := time.Duration(0); elapsed < 4*time.Second; elapsed += 100 * time.Millisecond {
			now, head := time.Unix(1e6, 0).Add(elapsed), time.Hour+elapsed
			at := time.Hour - 1500*time.Millisecond + time.Duration(speed*float64(elapsed))
			timing.Writing(now, now.Add(at-head))
			timing.Wrote(now, now.Add(at-head), 0)
			named = new(Census).Count(&timing, 1, at.Truncate(time.Second), head.Truncate(time.Second), now) || named
		}
		require.Equal(t, sentOn, named, speed)
	}
}
