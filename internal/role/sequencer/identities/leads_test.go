package identities

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

func keepAll(dids []string) ([]string, error) { return dids, nil }

func TestAFloodOfLeadsDelaysNoOtherSenderAndGoesWithItsRows(t *testing.T) {
	var l leads
	revs := map[string]tid.TID{}
	for i := range 1024 {
		revs[fmt.Sprint(i)] = 1
	}
	require.NoError(t, l.update(1, 1, revs, keepAll))
	require.NoError(t, l.update(2, 2, map[string]tid.TID{"moved": 1}, keepAll))
	now := time.Unix(1, 0)
	flood, did := l.take(now)
	l.end(flood, did, false, now)
	now = now.Add(senderPause)
	other, did := l.take(now)
	require.Equal(t, "moved", did)
	l.end(other, did, true, now)
	flood, did = l.take(now)
	l.end(flood, did, false, now)
	paused, _ := l.take(now)
	require.Nil(t, paused)

	require.Equal(t, []model.HostID{1}, l.outdated(map[model.HostID]uint64{1: 3, 2: 2}))
	require.NoError(t, l.update(1, 3, nil, keepAll))
	require.Empty(t, flood.tries)
	require.Empty(t, l.outdated(nil))
	require.Empty(t, l.bySender)
	require.Empty(t, l.turns)
}

// AC6.
func TestALeadLastsUntilItIsAnsweredAndOnlyANewCommitRenewsIt(t *testing.T) {
	var l leads
	now := time.Unix(0, 0)
	asks := func(rev tid.TID, answered bool) bool {
		now = now.Add(leadRetry.Most)
		require.NoError(t, l.update(1, uint64(now.Unix()), map[string]tid.TID{"moved": rev}, keepAll))
		s, did := l.take(now)
		if s != nil {
			l.end(s, did, answered, now)
		}
		return s != nil
	}
	for range model.ReplayWindow / leadRetry.Most {
		require.True(t, asks(1, false))
	}
	require.Equal(t, []bool{true, false, true}, []bool{asks(1, true), asks(1, true), asks(2, true)})
}
