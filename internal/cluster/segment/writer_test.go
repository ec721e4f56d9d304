package segment

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestASegmentOfPiecesIsBuiltInItsBuffer(t *testing.T) {
	const pieces, size = 1000, 64 << 10
	random, stored := rand.NewChaCha8([32]byte{}), model.StoredEvent{Before: []byte(event.PieceMark), After: make([]byte, size)}
	w := Writer{Buffer: make([]byte, 0, 3*pieces*size)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for seq := range model.Seq(pieces) {
		_, _ = random.Read(stored.After) // it never fails
		w.Add(Event{Seq: seq + 1, StoredEvent: stored})
	}
	file := w.Finish()
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(pieces*size))

	random = rand.NewChaCha8([32]byte{})
	count := 0
	require.NoError(t, Walk(file, func(ev Event) error {
		_, _ = random.Read(stored.After)
		require.True(t, event.IsPiece(ev.Before) && bytes.Equal(stored.After, ev.After))
		count++
		return nil
	}))
	require.Equal(t, pieces, count)
}
