package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
)

func TestRoomCountsWhatWritesCanUse(t *testing.T) {
	stores := []control.Vitals{{Room: 9000, Stored: 300}, {Room: 60, Stored: 300}, {Room: 30, Stored: 300}}
	require.Equal(t, Room{Free: 50, Stored: 300}, MeasureRoom(stores, 2))
	require.Equal(t, Room{Free: 9000, Stored: 300}, MeasureRoom(stores[:1], 1))
}

func TestTheLargestHostsAreDelayedOnlyWhenRoomIsShort(t *testing.T) {
	require.Zero(t, Room{Free: 21, Stored: 79}.HostLimit(79), "one host may have most of the disk")
	require.EqualValues(t, 4, Room{Free: 16, Stored: 84}.HostLimit(84))
	require.EqualValues(t, 8, Room{Free: 16, Stored: 84}.HostLimit(168), "events are stored at half their size")
	require.EqualValues(t, 1, Room{Stored: 100}.HostLimit(100))

	require.False(t, Room{Free: 30, Stored: 70}.Worrying(2, 70))
	require.False(t, Room{Free: 60, Stored: 40}.Worrying(40, 40))
	require.True(t, Room{Free: 45, Stored: 55}.Worrying(30, 55), "the warning comes before any delay")
}
