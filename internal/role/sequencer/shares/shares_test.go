package shares

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

const tick = 100 * time.Millisecond

// world divides a load by the shares. Work takes about a second to move, comes in bursts, and queues where it passes a node's speed.
type world struct {
	Division
	random        *rand.Rand
	load          float64 // of each node, with equal shares. A sound node's speed is 1
	speeds, parts []float64
	crowds, done  []float64 // work that no share moves, and all that was done in the last tick
	queues        []time.Duration

	moved float64 // the work that has changed nodes, as a part of all
	falls int
	worst time.Duration
}

func newWorld(seed uint64, load float64, speeds ...float64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), load: load, speeds: speeds, queues: make([]time.Duration, len(speeds))}
	w.parts, w.crowds, w.done = w.due(), make([]float64, len(speeds)), make([]float64, len(speeds))
	return w
}

func equal(nodes int) []float64 { return slices.Repeat([]float64{1}, nodes) }

func (w *world) share(i int) float64 { return w.Shares().Of(model.NodeID(i + 1)) }

// due gives a node with no speed nothing.
func (w *world) due() (parts []float64) {
	sum := 0.0
	for i, speed := range w.speeds {
		parts = append(parts, w.share(i)*math.Ceil(speed))
		sum += parts[i]
	}
	for i := range parts {
		parts[i] /= sum
	}
	return parts
}

func (w *world) run(length time.Duration) {
	w.moved, w.falls, w.worst = 0, 0, 0
	for range length / tick {
		var queues []time.Duration
		for i, due := range w.due() {
			move := (due - w.parts[i]) / 10
			w.parts[i], w.moved = w.parts[i]+move, w.moved+max(move, 0)
			if w.speeds[i] > 0 {
				work := w.load*float64(len(w.speeds))*w.parts[i]*(0.8+0.4*w.random.Float64()) + w.crowds[i]
				w.done[i] = min(work+w.queues[i].Seconds()/tick.Seconds(), w.speeds[i])
				w.queues[i] = max(w.queues[i]+time.Duration((work/w.speeds[i]-1)*float64(tick)), 0)
				queues = append(queues, w.queues[i])
			}
		}
		w.worst = max(w.worst, slices.Max(queues))
		var nodes []Node
		for i, queue := range w.queues {
			nodes = append(nodes, Node{ID: model.NodeID(i + 1), Roles: model.AllRoles, Ready: math.Ceil(w.speeds[i]), Work: w.done[i]})
			if queue > 15*time.Millisecond {
				nodes[i].Strain = queue
			}
		}
		before := w.Shares()
		w.Step(tick, nodes)
		w.falls += model.Count(nodes, func(n Node) bool { return w.Shares().Of(n.ID) < before.Of(n.ID) })
	}
}

func TestLoadAloneMovesNothingAmongEqualNodes(t *testing.T) {
	for seed := range uint64(11) {
		for _, load := range []float64{0.3, 0.85, 1.3, 3} {
			w := newWorld(seed, load, equal(2+int(seed%11))...)
			w.run(5 * time.Minute)
			require.Zero(t, w.falls, "seed %d at a load of %v", seed, load)
		}
	}
}

func TestStarvedNodesGetWhatTheyCanCarryAndSoundOnesKeepTheirShares(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(seed, 0.45, equal(9)...)
		starved := w.random.Perm(6)[:2]
		for _, i := range starved {
			w.speeds[i] = 0.5 + 0.15*w.random.Float64()
		}
		w.run(time.Minute)
		clear(w.speeds[6:]) // a zone is lost
		w.run(8 * time.Second)
		require.Less(t, w.worst, time.Second, "seed %d", seed)
		w.run(5 * time.Minute)
		require.Less(t, w.worst, Severe, "seed %d", seed)
		for i := range 6 {
			if !slices.Contains(starved, i) {
				require.Equal(t, 1.0, w.share(i), "seed %d", seed)
			}
			require.False(t, w.Spent(model.NodeID(i+1)), "seed %d", seed)
		}
	}
}

func TestTriesOfMoreWorkBecomeRare(t *testing.T) {
	for seed := range uint64(7) {
		w := newWorld(seed, 0.7, append(equal(2+int(seed%7)), 0.5)...)
		w.run(10 * time.Minute)
		require.Positive(t, w.falls)
		w.run(time.Hour)
		require.LessOrEqual(t, w.falls, 3*int(time.Hour/holds.Most), "seed %d", seed)
		require.Less(t, w.moved/60, 0.1, "seed %d: of all work in a minute", seed)
	}
}

func TestNoWorkGoesBackToAWeakNodeBecauseAllAreFull(t *testing.T) {
	for seed := range uint64(30) {
		w := newWorld(seed, 0.65, 0.5, 0.5, 1, 1, 1, 1)
		w.run(10 * time.Second)
		require.Less(t, w.share(0), 1.0)
		w.load = 1.1
		for range 100 {
			w.run(time.Second)
			require.Greater(t, w.share(2)+w.share(3)+w.share(4)+w.share(5), 2*(w.share(0)+w.share(1)), "seed %d", seed)
		}
	}
}

func TestMovesStayWithinABudgetWhileSpeedsWander(t *testing.T) {
	for seed := range uint64(12) {
		w, moved := newWorld(seed, 0.6, equal(3+3*int(seed%3))...), 0.0
		for range 60 {
			w.speeds[w.random.IntN(len(w.speeds))] = 0.5 + 0.5*w.random.Float64()
			w.run(10 * time.Second)
			moved += w.moved
		}
		require.Less(t, moved/10, 1.0, "seed %d: of all work in a minute", seed)
	}
}

func TestANodeThatCannotCarryTheLeastIsSpentAndAMendedOneIsWholeAgain(t *testing.T) {
	for seed := range uint64(30) {
		w := newWorld(seed, 0.5, append(equal(2+int(seed%7)), 0.05)...)
		last := len(w.speeds) - 1
		w.run(4 * time.Second)
		require.True(t, w.Spent(model.NodeID(last+1)), "seed %d", seed)
		w.speeds[last], w.queues[last] = 1, 0
		w.run(40 * time.Second)
		require.Empty(t, w.Shares(), "seed %d", seed)
	}
}

func TestNoNodeCanBeSparedOnceAThirdOfTheWorkingPowerIsMissing(t *testing.T) {
	for spared, all := range map[bool][][]float64{
		true:  {equal(3), equal(9), {1, 1, 1, 1, 1, 1, 1, 0, 0}, {1, 1, 1, 1, 1, 1, 1, 0.3, 0.3}},
		false: {equal(1), equal(2), {1, 1, 0}, {1, 1, 0.3}, {1, 1, 1, 1, 1, 1, 0, 0, 0}},
	} {
		for _, speeds := range all {
			w := newWorld(1, 0.5, speeds...)
			w.run(10 * time.Second)
			require.Equal(t, spared, w.CanSpare(1), speeds)
		}
	}
}

func TestACrowdThatPassesThroughSoundNodesLeavesThemNoWeakerThanAStarvedOne(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 0.6, 0.5, 1, 1, 1, 1, 1)
		w.run(10 * time.Second)
		for i := 1; i <= 3; i++ {
			w.crowds[i] = 0.6
			w.run(3 * time.Second)
			require.Less(t, w.share(i), 1.0)
			w.crowds[i] = 0
		}
		w.run(8 * time.Second)
		require.Less(t, w.share(0), min(w.share(1), w.share(2), w.share(3)), "seed %d", seed)
	}
}

func TestANodeWhoseQueueShrinksIsNotSpent(t *testing.T) {
	w := newWorld(1, 0.5, 1, 1, 0.45)
	w.queues[2] = time.Second
	for range 100 {
		w.run(tick)
		require.False(t, w.Spent(3))
	}
	require.Zero(t, w.queues[2])
}

func TestALongerRouteCostsAShareOnlyOnce(t *testing.T) {
	var d Division
	falls, step := 0, func(strain time.Duration) float64 {
		share := d.Shares().Of(1)
		d.Step(tick, []Node{{ID: 1, Roles: model.AllRoles, Ready: 1, Strain: strain, Work: share}, {ID: 2, Roles: model.AllRoles, Ready: 1}})
		return d.Shares().Of(1) - share
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range time.Hour / tick {
		if step(time.Duration(22+random.IntN(5))*time.Millisecond) < 0 {
			falls++
		}
	}
	require.Empty(t, d.Shares())
	require.Equal(t, 5, falls)
	for range lasting / tick {
		step(100 * time.Millisecond)
	}
	require.NotEmpty(t, d.Shares(), "a queue on top of it still counts")
}
