package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestIdleReadersTakeBacklogFromFullOnes(t *testing.T) {
	type machine struct {
		cpu    float64
		behind int
	}
	for name, c := range map[string]struct {
		machines []machine
		taken    map[model.NodeID]int
		draining bool
	}{
		"they even out":           {[]machine{{1, 9}, {0.2, 0}, {0.5, 0}}, map[model.NodeID]int{2: 3, 3: 3}, true},
		"a few at a time":         {[]machine{{1, 500}, {0.2, 0}}, map[model.NodeID]int{2: maxTaken}, true},
		"all are busy":            {[]machine{{1, 50}, {0.8, 1}}, map[model.NodeID]int{}, true},
		"one host cannot be cut":  {[]machine{{1, 1}, {0.1, 0}}, map[model.NodeID]int{}, false},
		"the credit is the limit": {[]machine{{0.4, 50}, {0.1, 0}}, map[model.NodeID]int{}, false},
	} {
		var readers ids
		var hosts []HostLoad
		contacts := map[model.NodeID]Contact{}
		for i, m := range c.machines {
			id := model.NodeID(i + 1)
			readers, contacts[id] = append(readers, id), Contact{Vitals: control.Vitals{Progress: control.Progress{CPU: m.cpu}}}
			for late := range m.behind + 1 { // the first is live
				hosts = append(hosts, HostLoad{ID: model.HostID(len(hosts)), Node: id, Late: int64(late)})
			}
		}
		moves, draining := ShareBacklog(readers, hosts, contacts)
		taken := map[model.NodeID]int{}
		for _, move := range moves {
			require.Positive(t, hosts[move.Host].Late, "%s: a live host stays", name)
			taken[move.Node]++
		}
		require.Equal(t, c.taken, taken, name)
		require.Equal(t, c.draining, draining, name)
	}
}
