package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestRoomCountsWhatWritesCanUse(t *testing.T) {
	stores := []control.Vitals{{Room: 9000, Stored: 300}, {Room: 60, Stored: 300}, {Room: 30, Stored: 300}}
	require.Equal(t, Room{Free: 50, Stored: 300}, MeasureRoom(stores, 2))
	require.Equal(t, Room{Free: 9000, Stored: 300}, MeasureRoom(stores[:1], 1))
}

func TestTheWarningComesBeforeAnyDelay(t *testing.T) {
	ample, short := Room{Free: 800, Stored: 200}, Room{Free: 160, Stored: 840}
	require.False(t, ample.Worrying(model.DiskShare{Free: ample.Free}, 100))
	require.True(t, ample.Worrying(model.DiskShare{Free: ample.Free}, 101), "the limit is 200")
	require.True(t, short.Worrying(model.DiskShare{Free: short.Free}, 1))
	require.False(t, Room{}.Worrying(model.DiskShare{}, 1e12), "the room is not known yet")
}
