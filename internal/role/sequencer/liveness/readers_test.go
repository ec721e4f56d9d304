package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestOnlyAReaderThatStaysFarSlowerThanItsPeersIsOverloaded(t *testing.T) {
	c := newCourt(6, 1)
	carry := func(peers, crowded, length time.Duration) Standing {
		c.report = func(id model.NodeID, contact *Contact) {
			if contact.Vitals.Progress.Carrying = peers; id == 2 {
				contact.Vitals.Progress.Carrying, contact.Vitals.Consumers, contact.Vitals.Surging = crowded, 3000, true
			}
		}
		c.run(length)
		require.False(t, c.judge.Standings()[1].Overloaded)
		return c.judge.Standings()[2]
	}
	require.False(t, carry(700*ms, 900*ms, time.Minute).Overloaded, "all are slow")
	require.False(t, carry(50*ms, 500*ms, 400*ms).Overloaded, "a stall")
	require.True(t, carry(50*ms, 500*ms, 200*ms).Overloaded)
	relieved := carry(50*ms, 100*ms, regain/2)
	require.False(t, relieved.Overloaded)
	require.InDelta(t, 0.5, relieved.Weight, 0.01)
	require.Zero(t, c.demotions)
}
