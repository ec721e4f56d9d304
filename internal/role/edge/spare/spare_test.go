package spare

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASpareWithRoomOnlyForRecordsSeldomTriesFrames(t *testing.T) {
	var limit Limit
	now, spent := time.Unix(1000, 0), map[Level]int{}
	for range 3600 {
		now = now.Add(time.Second)
		level := limit.Most(now)
		if spent[level]++; level == Frames {
			limit.Exceeded(now, level)
		}
	}
	require.Zero(t, spent[Nothing])
	require.InDelta(t, 60, spent[Frames], 10)
}

func TestASpareThatHasTakenNothingComesBackByLevels(t *testing.T) {
	var limit Limit
	now := time.Unix(1000, 0)
	limit.Exceeded(now, Records)
	for i, want := range []Level{Nothing, Records, Frames, Frames} {
		require.Equal(t, want, limit.Most(now.Add(time.Duration(i)*rests.First)))
	}
}

func TestOnlyACrowdOfFramesIsWorthProofs(t *testing.T) {
	require.Equal(t, Records, Wanted([]Peer{{Framed: 9}, {}}))
	require.Equal(t, Frames, Wanted([]Peer{{Framed: Crowd / 2}, {Framed: Crowd / 2}}))
}

func TestAColdEdgeWaitsOnlyIfHalfOfItsPeersAreWarm(t *testing.T) {
	require.False(t, MayWait(nil))
	require.False(t, MayWait([]Peer{{Warm: true}, {}, {}}))
	require.True(t, MayWait([]Peer{{Warm: true}, {}}))
}
