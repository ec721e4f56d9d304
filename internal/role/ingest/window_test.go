package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWindowShrinksAsItsBytesComeBack(t *testing.T) {
	w := newLateWindow(100)
	free := func() (bytes int64) {
		for w.room.TryAcquire(1) {
			bytes++
		}
		w.room.Release(bytes)
		return bytes
	}
	require.NoError(t, w.Acquire(t.Context(), 100))
	w.resize(30)
	w.Release(60)
	require.Zero(t, free(), "40 are still on their way")
	w.resize(50)
	require.EqualValues(t, 10, free())
	w.Release(40)
	require.EqualValues(t, 50, free())
	w.resize(20)
	require.EqualValues(t, 20, free())
	w.resize(100)
	require.EqualValues(t, 100, free())
}
