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
		return new(Census).Count(&returned, time.Hour-lag, time.Hour, start.Add(time.Minute))
	}
	require.False(t, standingAt(5*time.Second))
	require.False(t, standingAt(2*time.Second))
	require.True(t, standingAt(3*time.Second))
}

func TestAReplayNearTheHeadIsLiveButIsNotShed(t *testing.T) {
	t.Parallel()
	now := time.Now()
	var all Census
	require.False(t, all.Count(&Timing{inHistory: true, owedSince: now.Add(-time.Second)}, time.Hour, time.Hour, now))
	require.Equal(t, []int{1, 1}, []int{all.Live, all.Late})
}

func TestTheDelayIsTheMedianConsumers(t *testing.T) {
	t.Parallel()
	now := time.Now()
	prompt := func() *Timing { return &Timing{wasLive: true, delay: time.Millisecond} }
	late := func() *Timing { return &Timing{wasLive: true, owedSince: now.Add(-time.Second)} }
	stalled := &Timing{wasLive: true, owedSince: now.Add(-5 * time.Second), busySince: now.Add(-5 * time.Second)}
	replaying := &Timing{inHistory: true, owedSince: now.Add(-time.Second), lag: time.Hour}
	for want, consumers := range map[time.Duration][]*Timing{
		time.Millisecond: {prompt(), prompt(), stalled, stalled, replaying},
		time.Hour:        {prompt(), replaying, replaying},
		time.Second:      {prompt(), late(), late()},
		time.Second / 8:  {prompt(), prompt(), prompt(), late(), late()},
	} {
		var all Census
		for _, c := range consumers {
			all.Count(c, 0, 0, now)
		}
		require.Equal(t, want, all.Delay())
	}
}
