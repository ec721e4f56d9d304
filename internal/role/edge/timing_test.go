package edge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAConsumerThatLosesGroundFallsBehindThoughItNeverReachedTheHead(t *testing.T) {
	var returned timing
	start := time.Now()
	returned.writing(start, start)
	returned.wrote(start, start, 0)
	standingAt := func(lag time.Duration) bool {
		returned.lags(lag)
		return new(census).count(&returned, true, start.Add(time.Minute))
	}
	require.False(t, standingAt(5*time.Second))
	require.False(t, standingAt(2*time.Second))
	require.True(t, standingAt(3*time.Second))
}
