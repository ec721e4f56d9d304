package edge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/edge/feed"
	"driftwood.example/driftwood/internal/role/edge/tree"
)

func TestAFeedsLagCountsOnceInTheConsumersDelay(t *testing.T) {
	consumers := control.Audience{Delay: time.Second, Worst: 3 * time.Second}
	require.Equal(t, control.Audience{Delay: 2 * time.Second, Worst: 3 * time.Second, Slip: 2 * time.Second},
		withFeedLag(consumers, feed.Status{Source: tree.Stores, Behind: 2 * time.Second}))
	require.Equal(t, control.Audience{Delay: 3 * time.Second, Worst: 5 * time.Second, Slip: 2 * time.Second},
		withFeedLag(consumers, feed.Status{Source: "parent", Behind: 2 * time.Second}))
}
