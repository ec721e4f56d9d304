package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// label deals the stores into three zones.
func (w *world) label() {
	for i := range w.stores {
		w.node(i).Zone = model.Zone(rune('a' + i%3))
	}
}

func (w *world) zonesInUse() int { return w.view.Spread(model.Among(w.storesInUse())).Zones }

func TestAWriterFollowsLabelsAndAZonesReturn(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, 9)
		w.run(time.Second, batch)
		w.drain()
		w.label()
		w.run(time.Second, batch)
		require.Equal(t, 3, w.zonesInUse())

		for i := 0; i < 9; i += 3 {
			w.stores[i].hung = true
		}
		w.run(600*time.Millisecond, batch)
		for i := 0; i < 9; i += 3 {
			w.node(i).Down = true
		}
		w.run(time.Second, batch)
		require.Equal(t, 2, w.zonesInUse())
		require.Less(t, w.worst, 200*time.Millisecond)

		for i := 0; i < 9; i += 3 {
			w.heal(i)
		}
		w.run(time.Second, batch)
		require.Equal(t, 3, w.zonesInUse())
	}
}

func TestAWriterOfFiveVotersWaitsOnlyForOneStoreOfASilentZone(t *testing.T) {
	for _, silent := range []int{1, 3} {
		w := withFiveVoters(t, 9)
		w.label()
		w.run(2*time.Second, batch)
		first := int(w.storesInUse()[0] - 1)
		for i := range silent {
			w.stores[(first+3*i)%9].hung = true
		}
		w.run(1200*time.Millisecond, batch)
		w.drain()
		require.Less(t, w.worst, 500*time.Millisecond, "with no verdict of the leader's")
		require.Equal(t, 2, w.zonesInUse())
		if silent == 1 {
			w.run(time.Second, batch)
			require.Equal(t, 3, w.zonesInUse())
		}
	}
}

func TestTheStoresOfOneZoneConfirmNothing(t *testing.T) {
	w := newWorld(t, 1, 6)
	w.label()
	w.run(time.Second, batch)
	w.drain()
	before := w.confirmed
	for _, i := range []int{1, 2, 4, 5} {
		w.stores[i].dead, w.node(i).Down = true, true
	}
	w.run(10*time.Second, batch)
	require.Equal(t, before, w.confirmed)
	w.heal(5)
	w.drain()
}
