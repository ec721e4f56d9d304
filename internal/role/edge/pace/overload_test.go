package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An edge has room for 300 MB/s of history, where its laggards would need 800. What it reads beyond that, live events wait for.
func TestLaggardsGiveWayOnAnEdgeThatCannotFeedThemAll(t *testing.T) {
	const spare, period = 300e6, 100 * time.Millisecond
	var budget Budget
	load := Load{Live: 90, Laggards: 13, FeedRate: 31e6}
	var worst time.Duration
	var read float64
	for range 1200 {
		load.HistoryRate = min(budget.Observe(load), 2*spare)
		load.Delay = max(time.Millisecond, load.Delay+time.Duration((load.HistoryRate/spare-1)/2*float64(period)))
		worst, read = max(worst, load.Delay), read+load.HistoryRate/1200
	}
	require.Less(t, worst, time.Second)
	require.Greater(t, read, 0.8*spare, "they still get what is spare")
}
