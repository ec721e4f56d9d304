package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseGrowsWithConsumers(t *testing.T) {
	require.Zero(t, Pause(10))
	require.Equal(t, 21*time.Millisecond, Pause(300))
	require.Equal(t, maxPause, Pause(100_000))
	require.Zero(t, RecordsPause(Pause(10)))
	require.Equal(t, 25*time.Millisecond, RecordsPause(Pause(100)))
	require.Equal(t, maxPause, RecordsPause(maxPause))
}

func TestSlipCountsOnlyTheSocket(t *testing.T) {
	var timing Timing
	require.Zero(t, timing.Slipped(time.Second, time.Hour), "gains are not saved up")
	require.Zero(t, timing.Slipped(0, time.Millisecond), "however long the edge took")
	timing.Slipped(3*time.Second, time.Second)
	require.Equal(t, 4*time.Second, timing.Slipped(3*time.Second, time.Second))
	require.Equal(t, time.Second, timing.Slipped(time.Second, 4*time.Second))
}

func TestLag(t *testing.T) {
	var lag Lag
	for _, step := range []struct{ at, head, position, behind, stuck int64 }{
		{0, 10, 10, 0, 0},
		{60, 20, 10, 0, 0}, // a quiet minute is no lag
		{61, 30, 10, 1, 1},
		{63, 40, 15, 3, 0},
		{64, 40, 20, 3, 0},
		{66, 35, 20, 5, 2}, // a new leader's head can be older
		{67, 40, 45, 0, 0},
	} {
		behind, stuck := lag.Observe(time.Unix(step.at, 0), step.head, step.position)
		require.Equal(t, [2]int64{step.behind, step.stuck}, [2]int64{int64(behind.Seconds()), int64(stuck.Seconds())}, "at %d", step.at)
	}
}
