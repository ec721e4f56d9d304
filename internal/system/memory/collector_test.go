package memory

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// collect gives s a collection, after two seconds in which 100 MiB were allocated each, and returns the heap's next size.
func collect(t *testing.T, s *spacing, mark time.Duration, live float64) float64 {
	now := collections{s.last.at.Add(2 * time.Second), s.last.cycles + 1, s.last.allocated + 200*MiB, s.last.marking + mark.Seconds(), live}
	percent, ok := s.next(now)
	require.True(t, ok)
	return live * (1 + float64(percent)/100)
}

func TestGarbageTakesSpareMemoryOnlyWhereMarksAreLong(t *testing.T) {
	for name, c := range map[string]struct {
		heap       int64
		mark       time.Duration
		live, want float64
	}{
		"short marks":            {20 * GiB, 10 * time.Millisecond, 300 * MiB, 600 * MiB},
		"eight seconds' garbage": {20 * GiB, 40 * time.Millisecond, 300 * MiB, 1100 * MiB},
		"long marks":             {20 * GiB, time.Second, 300 * MiB, mostForGarbage},
		"a small budget":         {2 * GiB, time.Second, 300 * MiB, GiB},
		"no spare memory":        {2 * GiB, time.Second, 1500 * MiB, 3000 * MiB}, // which the limit on the heap then cuts
	} {
		require.InEpsilon(t, c.want, collect(t, &spacing{heap: c.heap}, c.mark, c.live), 0.01, name)
	}
}

func TestTheRoomForGarbageShrinksSlowly(t *testing.T) {
	s := &spacing{heap: 20 * GiB}
	size := collect(t, s, time.Second, 300*MiB)
	_, ok := s.next(s.last)
	require.False(t, ok)
	require.Greater(t, collect(t, s, time.Millisecond, 300*MiB), size*0.9)
	for range 20 {
		size = collect(t, s, time.Millisecond, 300*MiB)
	}
	require.EqualValues(t, 600*MiB, size)
}

func TestTheRuntimeTellsOfACollection(t *testing.T) {
	before := readCollections()
	runtime.GC()
	after := readCollections()
	require.Greater(t, after.cycles, before.cycles)
	require.Greater(t, after.marking, before.marking)
	require.Greater(t, after.allocated, before.allocated)
	require.Positive(t, after.live)
}
