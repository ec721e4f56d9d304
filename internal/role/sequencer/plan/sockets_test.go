package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func TestNoHostWaitsForASocketWhileAnotherReaderHasOne(t *testing.T) {
	for name, c := range map[string]struct {
		on      model.NodeID
		sockets [2]int
		trust   float64 // of node 2
		want    [2]int
	}{
		"orphans, when a reader has only just returned": {0, [2]int{160, 160}, 0, [2]int{160, 140}},
		"hosts that one reader had to take":             {1, [2]int{160, 160}, 0, [2]int{160, 140}},
		"readers of different sizes":                    {0, [2]int{1000, 50}, 1, [2]int{250, 50}},
		"too few sockets in all":                        {1, [2]int{100, 100}, 0, [2]int{200, 100}},
	} {
		t.Run(name, func(t *testing.T) {
			contacts, hosts := map[model.NodeID]Contact{}, make([]HostLoad, 300)
			for i, sockets := range c.sockets {
				contacts[model.NodeID(i+1)] = Contact{Vitals: control.Vitals{Progress: control.Progress{Sockets: sockets}}}
			}
			for i := range hosts {
				hosts[i] = HostLoad{ID: model.HostID(i + 1), Node: c.on}
			}
			now := time.Unix(1e6, 0)
			placer, summary := NewPlacer(now), &state.Summary{View: cluster(2, 2)}
			next := func(at time.Time) []state.Assignment {
				return placer.Next(at, summary, slices.Values(hosts), map[model.NodeID]float64{1: 1, 2: c.trust}, contacts)
			}
			for _, move := range next(now) {
				hosts[move.Host-1].Node = move.Node
			}
			var got [2]int
			for _, h := range hosts {
				got[h.Node-1]++
			}
			require.Equal(t, c.want, got)
			require.Empty(t, next(now.Add(time.Minute)), "rebalancing does not undo it")
		})
	}
}
