package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestKeptRecordsGetWhatTheWindowLeaves(t *testing.T) {
	const stay = 72 * time.Hour
	for name, c := range map[string]struct {
		Division
		budget, most int64
	}{
		"a new relay":                 {Division{Capacity: 800}, 200, 400},
		"one whose rate needs more":   {Division{Capacity: 800, Events: 10, Projected: 500, Age: time.Hour}, 100, 200},
		"halfway, with few events":    {Division{Capacity: 800, Events: 20, Projected: 40, Age: stay / 2}, 380, 680},
		"a whole window":              {Division{Capacity: 800, Events: 300, Projected: 250, Age: 2 * stay}, 300, 400},
		"a window that would not fit": {Division{Capacity: 800, Events: 10, Projected: 5000, Age: time.Hour}, 50, 100},
		"one that leaves nothing":     {Division{Capacity: 800, Events: 700, Age: stay}, 1, 1},
		"the flag":                    {Division{Asked: 500, Capacity: 800, Projected: 700}, 500, 700},
		"a flag that the disks deny":  {Division{Asked: 5000, Capacity: 800, Events: 100}, 600, 600},
		"a few files for backups":     {Division{Capacity: 800, Events: 300, Age: stay, Replaced: 50}, 300, 350},
		"many":                        {Division{Capacity: 800, Events: 300, Age: stay, Replaced: 150}, 250, 250},
		"a bucket":                    {Division{Capacity: 800, Events: 700, InBucket: true}, 0, 0},
		"a bucket and the flag":       {Division{Asked: 5000, Capacity: 800, InBucket: true}, 5000, 10000},
	} {
		c.Stay = stay
		room := c.KeptRoom()
		require.Equal(t, []int64{c.budget, c.most}, []int64{room.Budget, room.Most}, name)
		require.True(t, c.InBucket && room.Stores == 0 || room.Budget <= room.Stores && max(room.Most, room.Stores)+c.Events <= 701, name)
	}
}

func TestCapacityIsForAllCopiesAndOutlastsAFailure(t *testing.T) {
	const unheard = 0
	for want, sizes := range map[int64][]int64{
		0: {unheard, unheard}, 50: {50}, 60: {4000, 60, 4000}, 70: {70, unheard, 90}, 200: {100, 100, 100, unheard, unheard, unheard},
	} {
		view := &model.View{SyncCopies: 2}
		for i, size := range sizes {
			view.Nodes = append(view.Nodes, model.Node{ID: model.NodeID(i), Roles: model.AllRoles, Down: size == unheard})
		}
		require.Equal(t, want, Capacity(view, func(id model.NodeID) control.Vitals {
			return control.Vitals{DiskTotal: 2 * sizes[id], Stored: sizes[id] / 2, Room: sizes[id] / 2}
		}), sizes)
	}
}
