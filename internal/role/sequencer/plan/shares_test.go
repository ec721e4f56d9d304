package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
)

func TestHostsFollowTheShares(t *testing.T) {
	y := newYard(6, 6000)
	y.run(5 * time.Second)
	y.Shares = model.Shares{1: 0.5}
	y.run(25 * ms)
	_, part := y.holds(1)
	require.InDelta(t, 0.5/5.5, part, 0.02, "the traffic moves first")
	y.run(time.Minute)
	require.Zero(t, y.run(time.Minute))

	before, lost := y.count(1), y.count(2)
	y.setDown(2, liveness.Contact{Gone: true})
	require.Equal(t, lost, y.run(ms))
	require.InDelta(t, float64(lost)*0.5/4.5, y.count(1)-before, 2)
}

func TestWritersAndConsumersFollowTheShares(t *testing.T) {
	view, shares := cluster(6, 0), model.Shares{1: 0.5}
	var w Writers
	for range 3 {
		writers := 0
		for _, n := range view.Nodes {
			writers += model.Count(w.Choose(Stores{View: view, Shares: shares}, n.ID, nil), func(id model.NodeID) bool { return id == 1 })
		}
		require.Less(t, writers, model.Copies)
	}
	require.Contains(t, Stores{View: view, Shares: shares, Free: map[model.NodeID]int64{1: 1}}.NewSegment(2, false), model.NodeID(1), "its disk is used all the same")

	edges := EdgeShares(view, shares, func(model.NodeID) control.Vitals {
		return control.Vitals{Audience: control.Audience{Weight: 110}, Progress: control.Progress{Cores: 4}}
	})
	require.Equal(t, []int{60, 120}, []int{edges[1], edges[2]})
}

func TestAReaderWithASmallerShareIsRidOfLargeHostsButNotOfAFlood(t *testing.T) {
	for large, moves := range map[int64]bool{520: true, 50_000: false} {
		y := newYard(3, 22)
		for i := range y.hosts {
			y.hosts[i].Node, y.hosts[i].Cost = model.NodeID(2+i%2), 100*model.EventCost
		}
		y.hosts[0].Node, y.hosts[0].Cost = 1, large*model.EventCost
		y.hosts[1].Node, y.hosts[1].Cost = 1, 500*model.EventCost
		y.Shares = model.Shares{1: 0.6}
		y.run(time.Minute)
		require.Equal(t, moves, y.hosts[0].Node != 1, large)
		require.Zero(t, y.run(time.Minute))
	}
}

func TestALeaderDialsFewerOfALostNodesHosts(t *testing.T) {
	y := newYard(3, 2700)
	y.run(ms)
	y.Leader = 2
	y.setDown(1, liveness.Contact{Gone: true})
	y.run(ms)
	require.Equal(t, []int{1300, 1400}, []int{y.count(2), y.count(3)})
}
