package placement_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/extent/placement"
	"driftwood.example/driftwood/internal/cluster/model"
)

const batch = 50_000

func TestInvariantsHoldThroughRandomFaults(t *testing.T) {
	for seed := range uint64(90) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newWorld(t, seed, 1+int(seed%6))
			w.ignoreAvoid = seed%5 == 0
			if seed >= 72 {
				w = newWorld(t, seed, 3+3*int(seed%3))
				w.label()
				w.ignoreZones = seed%2 == 0
			} else if seed >= 60 {
				w = withFiveVoters(t, 5+int(seed%2))
				w.rng = rand.New(rand.NewPCG(seed, 0))
			}
			for range 25 {
				w.disturb()
				for range w.rng.IntN(200) {
					for range w.rng.IntN(3) {
						w.append([]uint32{0, 20, batch, 8 << 20}[w.rng.IntN(4)])
					}
					w.step()
				}
			}
			for i := range w.stores {
				w.heal(i)
			}
			w.ignoreZones = false
			w.drain()
			for range time.Minute / step { // until every penalty is over
				w.step()
			}
			w.run(time.Second, batch)
			w.drain()
			require.Equal(t, min(len(w.stores), model.Copies), w.copies(place{w.last.extent, 0}), "copies once all is well")
		})
	}
}

func (w *world) disturb() {
	i := w.rng.IntN(len(w.stores))
	switch s := w.stores[i]; w.rng.IntN(14) {
	case 0:
		s.dead = true
	case 1:
		s.hung = true
	case 2:
		s.failing = true
	case 3:
		s.latency = time.Duration(w.rng.IntN(3000)) * time.Millisecond
	case 4:
		w.node(i).Down = true
	case 5:
		w.node(i).Full = true
	case 6:
		w.node(i).Addr += "x"
	case 7:
		w.addStore()
		w.view.SyncCopies = 2
	default:
		w.heal(i)
	}
}

func (w *world) heal(i int) {
	s := w.stores[i]
	s.dead, s.hung, s.failing, s.latency = false, false, false, 0
	n := w.node(i)
	n.Down, n.Full = false, false
}

// settled returns a world that has been writing for a while.
func settled(t *testing.T, stores int) *world {
	w := newWorld(t, 1, stores)
	w.run(time.Second, batch)
	w.worst = 0
	return w
}

var faults = map[string]func(*store){
	"dead":    func(s *store) { s.dead = true },
	"hung":    func(s *store) { s.hung = true },
	"failing": func(s *store) { s.failing = true },
	"slow":    func(s *store) { s.latency = 5 * time.Second },
}

func TestLosingOneOfThreeCostsNoLatencyAndFewExtents(t *testing.T) {
	for name, fault := range faults {
		for _, stores := range []int{3, 6} {
			for _, ignoreAvoid := range []bool{false, true} {
				t.Run(fmt.Sprint(name, stores, ignoreAvoid), func(t *testing.T) {
					w := settled(t, stores)
					w.ignoreAvoid = ignoreAvoid
					fault(w.stores[w.storesInUse()[0]-1])
					w.run(5*time.Minute, 1000)
					require.Equal(t, 2*step, w.worst)
					require.Less(t, len(w.issued), 100)
				})
			}
		}
	}
}

func TestLosingTwoOfThreeMovesOnWithinHalfASecond(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			w := settled(t, 4)
			for _, id := range w.storesInUse()[:2] {
				fault(w.stores[id-1])
			}
			w.run(time.Minute, batch)
			require.Less(t, w.worst, 500*time.Millisecond)
		})
	}
}

func TestSlowClusterIsWaitedFor(t *testing.T) {
	for _, stores := range []int{1, 2, 3, 12} {
		w := settled(t, stores)
		for _, s := range w.stores {
			s.latency = 3 * time.Second
		}
		w.run(2*time.Minute, 1000)
		w.drain()
		require.Less(t, len(w.issued), 20, "%d stores", stores)
		require.Less(t, w.worst, 7*time.Second, "%d stores", stores)
	}
}

func TestTooFewStoresStopWritingAndBurnFewExtents(t *testing.T) {
	for name, fault := range faults {
		if name == "slow" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			w := settled(t, 3)
			w.drain()
			before := w.confirmed
			fault(w.stores[0])
			fault(w.stores[1])
			w.run(time.Minute, 1000)
			require.Equal(t, before, w.confirmed)
			require.Less(t, len(w.issued), map[string]int{"dead": 5, "hung": 5, "failing": 150}[name])

			w.heal(0)
			w.run(1500*time.Millisecond, 1000)
			require.Greater(t, w.confirmed, len(w.appended)-3)
		})
	}
}

func TestHealthyWriterUsesOneExtentPerRoll(t *testing.T) {
	w := settled(t, 5)
	w.run(150*time.Second, 100)
	require.EqualValues(t, 3, w.last.extent, "by age")
	w.run(10*time.Second, placement.RollSize/200)
	require.EqualValues(t, 12, w.last.extent, "by size")
	require.Len(t, w.issued, 13)
	require.Equal(t, 2*step, w.worst)
}

func TestIdleWriterFollowsTheView(t *testing.T) {
	w := settled(t, 2)
	w.addStore()
	w.run(time.Second, 0)
	require.Equal(t, []model.NodeID{1, 2, 3}, w.storesInUse())

	w.addStore()
	for i := range w.stores {
		w.node(i).Draining = true
		w.run(time.Second, 0)
		for _, open := range w.issued[w.last.extent-1:] {
			require.NotContains(t, open.Stores, model.NodeID(i+1), "an unsealed extent would hold up the drain")
		}
		w.node(i).Draining = false
	}
	issued := len(w.issued)
	w.run(10*time.Minute, 0)
	require.Len(t, w.issued, issued)
}

func TestStoppingLoneStoreIsWrittenToTheEnd(t *testing.T) {
	w := settled(t, 1)
	w.node(0).Resting = true
	w.run(time.Second, batch)
	require.Equal(t, 2*step, w.worst)
}

func TestCopiesNeededNeverFallWithinAnExtent(t *testing.T) {
	w := settled(t, 2)
	w.drain()
	before := w.last
	w.stores[1].hung = true
	w.view.SyncCopies = 1
	w.run(200*time.Millisecond, batch)
	require.Equal(t, before, w.last)
	w.run(time.Second, batch)
	require.Greater(t, w.last.extent, before.extent, "a new extent needs only what the view says")
}

func TestAnIdleWriterLeavesADrainedStoreThatTheLeaderKnewOfFirst(t *testing.T) {
	w := newWorld(t, 1, 2)
	w.step() // it asks for an extent
	w.step() // and for a spare
	for w.asked == nil {
		w.step()
	}
	w.addStore()
	w.answerIssue()
	require.Contains(t, w.issued[len(w.issued)-1].Stores, model.NodeID(3))
	w.node(2).Draining = true
	for range 2 * time.Second / step {
		w.step()
	}
	w.append(0)
	w.drain()
	for _, e := range w.issued[w.last.extent-1:] {
		require.NotContains(t, e.Stores, model.NodeID(3), "extent %d stays open", e.ID)
	}
}

func TestASlowStoreIsKeptWhileNoQuickerOneExists(t *testing.T) {
	for _, demoted := range []bool{false, true} {
		w := settled(t, 3)
		w.stores[0].latency, w.stores[1].latency = 500*time.Millisecond, 900*time.Millisecond
		if demoted { // and out of use, until the other is demoted too
			w.node(0).Degraded = "slow"
			w.node(0).Relieved = model.Store
			w.stores[1].latency = 0
			w.run(5*time.Second, batch)
			w.stores[1].latency, w.node(0).Relieved = 900*time.Millisecond, 0
		}
		w.cuts = 0
		for range 20 {
			w.run(step, batch)
			w.run(time.Second, 0)
		}
		require.Less(t, w.worst, time.Second, demoted)
		require.Zero(t, w.cuts, demoted)
	}
}
