package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALateEdgeWhoseShareFallsShedsAtOnceThoughAnElectionHasJustEnded(t *testing.T) {
	var s Shedder
	now := epoch
	sheds := func(term uint64, part float64, late time.Duration) bool {
		now = now.Add(tick)
		s.NoteTerm(now, term)
		s.NotePart(now, part)
		quota := s.Observe(now, late, 20, 10)
		return quota.Open()
	}
	require.False(t, sheds(1, 1, 0))
	require.False(t, sheds(2, 1, 2*lateEdge))
	require.True(t, sheds(2, 0.75, 2*lateEdge))
	require.False(t, sheds(2, 0.5, 0), "prompt consumers gain nothing by a move")
	now = now.Add(shedSpan)
	require.False(t, sheds(2, 0.5, 2*lateEdge))
}

func TestOnlyConsumersThatFallBehindTheLiveFeedLag(t *testing.T) {
	clients := map[*client]bool{prompt(wide): false, onFullLink(): true, starved(wide): true, replay(time.Minute, 2): false}
	for c, lags := range clients {
		after(2*time.Second, c)
		require.Equal(t, lags, c.Lags(), "%+v", c)
	}
}
