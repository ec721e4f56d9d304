package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
)

func TestALostRegionsBusiestHostsGoToTheLeaders(t *testing.T) {
	y := newYard(6, 6000)
	y.View, y.Leader = zoned("abcabc", 5), 1
	y.Contacts[1] = liveness.Contact{Vitals: control.Vitals{Progress: control.Progress{Distances: []control.LinkDelay{{Peer: 2, Delay: 70 * ms}, {Peer: 4, Delay: ms}}}}}
	y.run(5 * time.Second)
	require.InDelta(t, 1000, y.count(2), 10, "new hosts go anywhere")

	_, before := y.holds(2)
	y.setDown(3, liveness.Contact{Gone: true})
	y.setDown(6, liveness.Contact{Gone: true})
	y.run(ms)
	hosts, after := y.holds(2)
	require.InDelta(t, before, after, 0.01)
	require.InDelta(t, 1400, hosts, 10, "all share the dials of the rest")
}

func TestWithTwoZonesLeftAnEventStillCrossesOnce(t *testing.T) {
	stores := Stores{View: zoned("abab", 1)}
	for writer := range model.NodeID(4) {
		own := string(stores.View.Nodes[writer].Zone)
		require.Contains(t, zonesOf(stores.View, stores.NewExtent(writer+1, nil, nil)), own+own)
	}
}

func TestANewLeaderGivesNoExtentToALostZoneThatTheViewStillHas(t *testing.T) {
	view, roll := zoned("abcabc", 5), liveness.Roll{Contacts: map[model.NodeID]liveness.Contact{3: {Gone: true}, 6: {Silence: 700 * ms}}}
	require.NotContains(t, zonesOf(view, NewStores(view, roll, time.Minute).NewExtent(1, nil, nil)), "c")
}
