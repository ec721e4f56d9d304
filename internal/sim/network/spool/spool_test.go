package spool_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/network/spool"
)

func TestSpoolKeepsTheNewestFramesWithinItsBounds(t *testing.T) {
	const frameBytes, perSegment, memorySegments, frames = spool.SegmentBytes / 3, 3, 4, 45
	for _, diskSegments := range []int{0, 5} {
		s, err := spool.Open(t.TempDir(), memorySegments*spool.SegmentBytes, int64(diskSegments)*spool.SegmentBytes)
		require.NoError(t, err)
		frame := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, frameBytes) }
		var positions []int64
		for i := range frames {
			positions = append(positions, s.Append(frame(i)))
		}
		require.NoError(t, s.Err())
		kept := 0
		for i, position := range positions {
			got, err := s.Read(nil, position, frameBytes)
			if err != nil {
				require.ErrorIs(t, err, spool.ErrExpired)
				continue
			}
			require.True(t, bytes.Equal(frame(i), got), "frame %d", i)
			kept++
		}
		require.GreaterOrEqual(t, kept, perSegment*(memorySegments-1+diskSegments))
		require.LessOrEqual(t, kept, perSegment*(memorySegments+diskSegments))
		require.True(t, s.Holds(positions[frames-1]))
		require.False(t, s.Holds(positions[0]))
		require.NoError(t, s.Close())
	}
}
