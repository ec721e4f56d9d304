package upkeep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// shares has stores ask as real ones do, for 10 minutes. Store 0 leads, and a segment takes a second.
func shares(stores int, every time.Duration) (written []int, behind time.Duration) {
	var r rota
	var due time.Duration
	asks := make([]time.Duration, stores)
	written = make([]int, stores)
	for i := range asks {
		asks[i] = time.Duration(i*i) * time.Millisecond
	}
	for now := time.Duration(0); now < 10*time.Minute; now += time.Millisecond {
		for i := range asks {
			if asks[i] != now {
				continue
			}
			r.noteIdle(model.NodeID(i), time.Unix(0, int64(now)))
			if asks[i] += idleFor / 2; due <= now && r.take(model.NodeID(i), func(id model.NodeID) bool { return id == 0 }, now-due, time.Unix(0, int64(now))) {
				written[i], behind, due, asks[i] = written[i]+1, max(behind, now-due), due+every, now+time.Second
			}
		}
	}
	return written, behind
}

func TestStoresRewriteEvenSharesAndTheLeaderOnlyWhatTheyCannot(t *testing.T) {
	written, behind := shares(9, 1200*time.Millisecond)
	require.LessOrEqual(t, written[0], 1)
	for _, count := range written[1:] {
		require.InDelta(t, 500/8, count, 1)
	}
	require.Less(t, behind, time.Second)

	written, behind = shares(9, 115*time.Millisecond)
	require.Greater(t, written[0], 300)
	require.Less(t, behind, 4*time.Second)
}
