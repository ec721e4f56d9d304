package probe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALongStallExcusesLateProbesForASecond(t *testing.T) {
	now := time.Unix(1e6, 0)
	s := stalls{woke: now}
	after := func(stall, calm time.Duration) time.Duration {
		now = now.Add(stall)
		for end := now.Add(calm); !now.After(end); s.noteTurn(now) {
			now = now.Add(coreInterval)
		}
		return s.read(now)
	}
	require.Less(t, after(40*time.Millisecond, 500*time.Millisecond), 4*time.Millisecond, "a lossy link must still show")
	require.Greater(t, after(220*time.Millisecond, 500*time.Millisecond), 300*time.Millisecond)
	require.Less(t, after(0, 600*time.Millisecond), 4*time.Millisecond)
}

func TestOnlyAProcessThatRunsInFitsGoesOnLosingTime(t *testing.T) {
	now := time.Unix(1e6, 0)
	s := stalls{woke: now}
	lostAfter := func(turns int, gap time.Duration) time.Duration {
		for range turns {
			now = now.Add(gap)
			s.noteTurn(now)
		}
		return s.lost
	}
	require.Greater(t, lostAfter(2, 250*time.Millisecond), lostMemory/2)
	lostAfter(1, time.Minute)
	require.Less(t, lostAfter(8, coreInterval), lostMemory/2)
}
