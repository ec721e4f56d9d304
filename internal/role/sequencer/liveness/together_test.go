package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestTheNodesOfAZoneThatFallSilentTogetherAreDownTogether(t *testing.T) {
	began := time.Unix(1e6, 0)
	h, zones := NewHeartbeats(began), []model.Zone{"a", "a", "b", "a"}
	last := []time.Duration{0, 100 * ms, 100 * ms, 300 * ms}
	for at := time.Duration(0); at < 2*DownAfter; at += 25 * ms {
		for i, zone := range zones {
			if at == last[i] {
				h.Record(&control.Heartbeat{Node: model.Node{ID: model.NodeID(i + 1), Zone: zone}}, began.Add(at))
			}
		}
		all, _ := h.All(began.Add(at))
		require.Equal(t, []bool{at <= DownAfter, at <= DownAfter, at <= DownAfter+last[2], at <= DownAfter+last[3]},
			[]bool{all[1].alive(), all[2].alive(), all[3].alive(), all[4].alive()}, at)
	}
}
