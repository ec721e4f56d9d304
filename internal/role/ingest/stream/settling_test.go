package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyManyHostsAtOnceUnsettleANode(t *testing.T) {
	var s Settling
	now := time.Unix(1e6, 0)
	add := func(hosts int) {
		for range hosts {
			s.Add(now)
		}
	}
	for range 10 {
		add(1000)
		require.Zero(t, s.Left(now), "a round of rebalancing")
		now = now.Add(5 * time.Second)
	}
	add(10_000)
	require.Equal(t, 15*time.Second, s.Left(now))
	require.Zero(t, s.Left(now.Add(16*time.Second)))
}
