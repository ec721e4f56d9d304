package pace

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// writer costs so much for each event, and writes up to a turn's worth at once.
type writer struct {
	Priority
	cost, position, rank, worst model.Seq
	live, waiting               bool
}

// serve runs one core with so much time in each tick, while the head moves by rate. It calls each after a tick.
func serve(writers []*writer, ticks int, time model.Seq, rate func(tick int) model.Seq, each func(head model.Seq)) {
	const turn = 100
	head, served, left := writers[0].position, writers[0].position, model.Seq(0)
	for tick := range ticks {
		head, left = head+rate(tick), min(left, 0)+time
		for left > 0 {
			var next *writer
			for _, w := range writers {
				if !w.waiting && w.position < head {
					w.waiting, w.rank = true, w.Rank(w.position, served, head, w.live)
				}
				if w.waiting && (next == nil || w.rank < next.rank) {
					next = w
				}
			}
			if next == nil {
				break
			}
			events := min(turn/next.cost, head-next.position)
			served, left = next.rank, left-events*next.cost
			next.position, next.live, next.waiting = next.position+events, true, false
		}
		for _, w := range writers {
			w.worst = max(w.worst, head-w.position)
		}
		each(head)
	}
}

func TestHeftGoesByTheBytesInOnePause(t *testing.T) {
	require.Equal(t, 4000, Heft(0, 100_000, 25*maxPause), "a narrow consumer that is late")
	require.Equal(t, 100_000, Heft(0, 100_000, 0))
	require.Equal(t, 75_000, Heft(100_000, 500, maxPause), "a wide consumer's small write")
}

func TestAShortageMakesWideAndNarrowConsumersEquallyLate(t *testing.T) {
	writers := []*writer{{cost: 10}, {cost: 10}}
	for range 20 {
		writers = append(writers, &writer{cost: 1})
	}
	// For 100 ticks the feed asks for a quarter more than the core has, which is 2,000 events for all.
	serve(writers, 300, 3200, func(tick int) model.Seq { return 100 - 70*model.Seq(min(tick/100, 1)) }, func(model.Seq) {})
	for _, w := range writers {
		require.InDelta(t, 2000, w.worst, 150)
	}
}

func TestACrowdThatKeepsComingWithOldCursorsTakesOnlyWhatIsLeft(t *testing.T) {
	const start, rate, old = 1_000_000, 20, 6000
	for seed := range uint64(20) {
		random, writers := rand.New(rand.NewPCG(seed, 0)), []*writer{{cost: 10, position: start, live: true}}
		for range 12 {
			writers = append(writers, &writer{cost: 10, position: start - old})
		}
		serve(writers, 500, 4000, func(int) model.Seq { return rate }, func(head model.Seq) {
			if random.IntN(4) == 0 {
				*writers[1+random.IntN(len(writers)-1)] = writer{cost: 10, position: head - old}
			}
		})
		require.LessOrEqual(t, writers[0].worst, model.Seq(2*rate), seed)
		require.True(t, slices.ContainsFunc(writers[1:], func(w *writer) bool { return w.rank-w.position < old }), "they gain")
	}
}
