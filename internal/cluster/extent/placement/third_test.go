package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// withFiveVoters returns a world that is writing.
func withFiveVoters(t *testing.T, stores int) *world {
	w := newWorld(t, 1, stores)
	for id := stores + 1; id <= 5; id++ {
		w.view.Nodes = append(w.view.Nodes, model.Node{ID: model.NodeID(id + 100), Roles: model.Sequencer})
	}
	for i := range 5 {
		w.node(i).Voter = true
	}
	w.run(time.Second, batch)
	w.drain()
	w.worst = 0
	return w
}

func TestTheSmallSideOfASplitConfirmsNothingWhileItMayReachTheLeader(t *testing.T) {
	w := withFiveVoters(t, 5)
	for range 2 {
		small, before := w.storesInUse()[:2], w.confirmed
		for i, s := range w.stores {
			s.hung = model.NodeID(i+1) != small[0] && model.NodeID(i+1) != small[1]
		}
		w.run(900*time.Millisecond, batch)
		require.Equal(t, before, w.confirmed)

		w.run(2*time.Second, batch)
		for i := range w.stores {
			w.heal(i)
		}
		w.run(10*time.Second, batch)
		w.drain()
	}
}

func TestOneLostStoreHoldsUpAWriterOfFiveVotersOnlyOnce(t *testing.T) {
	for name, c := range map[string]struct {
		stores int
		lose   func(*store)
		within time.Duration
	}{
		"dead":                {5, func(s *store) { s.dead = true }, 200 * time.Millisecond},
		"hung":                {5, func(s *store) { s.hung = true }, 600 * time.Millisecond},
		"dead, with no other": {3, func(s *store) { s.dead = true }, 1200 * time.Millisecond},
		"hung, with no other": {3, func(s *store) { s.hung = true }, 1200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w := withFiveVoters(t, c.stores)
			c.lose(w.stores[w.storesInUse()[0]-1])
			w.run(2*time.Second, batch)
			w.drain()
			require.Less(t, w.worst, c.within)
			w.worst = 0
			w.run(time.Minute, batch)
			require.Less(t, w.worst, 100*time.Millisecond)
		})
	}
}
