package successor

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/test/views"
)

type ids = []model.NodeID

func TestWhoIsHandedTheLead(t *testing.T) {
	const always = time.Hour
	for name, c := range map[string]struct {
		lacksFor         time.Duration
		have, late, want ids
	}{
		"the only voter that has it":   {always, ids{4, 6}, nil, ids{4}},
		"none that is late":            {always, ids{2, 3, 4}, ids{2}, ids{3, 4}},
		"unless no other has it":       {always, ids{2}, ids{2}, ids{2}},
		"none in the same zone":        {always, ids{3, 5}, nil, ids{3}},
		"nobody has it":                {always, nil, nil, nil},
		"the lack does not last":       {500 * time.Millisecond, ids{2}, nil, nil},
		"it ends as the voters answer": {1050 * time.Millisecond, ids{2}, nil, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began, roll := time.Now(), liveness.Roll{Ratings: map[model.NodeID]liveness.Rating{}}
			for _, id := range c.late {
				roll.Ratings[id] = liveness.Rating{Lateness: liveness.DownAfter / 2}
			}
			var heirs ids
			Leader{
				ID: 1, View: func() *model.View { return views.Zoned("abcbac", 5) }, Roll: func() liveness.Roll { return roll },
				HandOver: func(_ context.Context, _ string, among ...model.NodeID) error {
					require.Less(t, time.Since(began), 1200*time.Millisecond, "%s: a silent voter is not waited for", name)
					heirs = among
					cancel()
					return nil
				},
			}.Watch(ctx, Need{
				Every: 100 * time.Millisecond, Lasts: time.Second,
				Lacks: func() bool { return time.Since(began) < c.lacksFor },
				Has: func(ctx context.Context, n model.Node) bool {
					return wait.Sleep(ctx, 100*time.Millisecond) && slices.Contains(c.have, n.ID) || wait.Sleep(ctx, always)
				},
			})
			require.ElementsMatch(t, c.want, heirs, name)
		})
	}
}

func TestALeaderGivesWayToAVoterThatHearsTheWorkers(t *testing.T) {
	view, roll := views.Cluster(6, 3), liveness.Roll{Contacts: map[model.NodeID]liveness.Contact{}}
	for i := range 3 {
		view.Nodes[i].Roles, roll.Contacts[model.NodeID(i+1)] = model.Sequencer, liveness.Contact{Vitals: control.Vitals{Hears: 3 + i}}
		view.Nodes[3+i].Down = true
	}
	require.EqualValues(t, 3, betterPlaced(view, roll, 1))
	view.Nodes[3].Down, view.Nodes[4].Down = false, false
	require.Zero(t, betterPlaced(view, roll, 1), "the feed runs")
	roll.Stranded = true
	require.EqualValues(t, 3, betterPlaced(view, roll, 1), "Q57: the workers that it hears cannot reach each other")
}

func TestAmongLateVotersADemotedOneIsNotHandedTheLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view, late := views.Zoned("abc", 3), liveness.Rating{Lateness: liveness.DownAfter / 2}
		view.Nodes[1].Degraded, view.Nodes[1].Relieved = liveness.SlowDisk, model.AllRoles
		roll := liveness.Roll{Ratings: map[model.NodeID]liveness.Rating{2: late, 3: late}}
		var heirs ids
		Leader{
			ID: 1, View: func() *model.View { return view }, Roll: func() liveness.Roll { return roll },
			HandOver: func(_ context.Context, _ string, among ...model.NodeID) error { heirs = among; return nil },
		}.giveWay(t.Context(), Need{Lacks: func() bool { return true }, Has: func(context.Context, model.Node) bool { return true }})
		require.Equal(t, ids{3}, heirs)
	})
}
