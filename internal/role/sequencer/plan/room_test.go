package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestRoomCountsWhatWritesCanUse(t *testing.T) {
	rooms := []int64{9000, 60, 30, 9000}
	vitals := func(id model.NodeID) control.Vitals {
		return control.Vitals{Room: rooms[id-1], Stored: 300, DiskTotal: 1}
	}
	require.Equal(t, Room{Free: 50, Stored: 300}, MeasureRoom(cluster(3, 0), vitals))
	require.Equal(t, Room{Free: 9000, Stored: 300}, MeasureRoom(cluster(1, 0), vitals))
	require.Equal(t, Room{Free: 50, Stored: 400}, MeasureRoom(zoned("abca", 0), vitals), "two large stores of one zone save no event")
}

func TestTheWarningComesBeforeAnyDelay(t *testing.T) {
	ample, short := Room{Free: 800, Stored: 200}, Room{Free: 160, Stored: 840}
	require.False(t, ample.Worrying(model.DiskShare{Free: ample.Free}, 100))
	require.True(t, ample.Worrying(model.DiskShare{Free: ample.Free}, 101), "the limit is 200")
	require.True(t, short.Worrying(model.DiskShare{Free: short.Free}, 1))
	require.False(t, Room{}.Worrying(model.DiskShare{}, 1e12), "the room is not known yet")
}

func TestRoomRunsOutOnlyWhenLittleIsLeftOnTooManyStores(t *testing.T) {
	piled := []*model.Extent{{Length: 1000, Stores: []model.NodeID{1, 2, 3}}}
	runOut := func(piling time.Duration, rooms ...int64) bool {
		s := Stores{View: &model.View{SyncCopies: 2}, Room: map[model.NodeID]int64{}}
		for i, room := range rooms {
			id := model.NodeID(i + 1)
			s.View.Nodes, s.Room[id] = append(s.View.Nodes, model.Node{ID: id, Roles: model.Store}), room
		}
		return s.RunOut(piled, piling)
	}
	require.False(t, runOut(time.Minute, 300, 300, 0))
	require.True(t, runOut(time.Minute, 300, 200, 200))
	require.False(t, runOut(time.Hour, 300, 200, 200), "the rest lasts twelve minutes")
	require.True(t, runOut(time.Hour, 300, 100, 100))
	require.False(t, runOut(time.Minute, 300), "it is a store that is lacking")
}
