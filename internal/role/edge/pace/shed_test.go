package pace

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const tick = 100 * time.Millisecond

var epoch = time.Unix(1e6, 0)

// ticksThatShed takes one character for each tick: L where the edge is late.
func ticksThatShed(pattern string, weight, share int) (ticks []int) {
	var s Shedder
	s.Observe(epoch.Add(-tick), 0, weight, share)
	for i, state := range pattern {
		late := map[rune]time.Duration{'L': lateEdge}[state]
		if quota := s.Observe(epoch.Add(time.Duration(i)*tick), late, weight, share); quota.Take(1, epoch.Add(-time.Hour)) {
			ticks = append(ticks, i)
		}
	}
	return ticks
}

func TestSheddingNeedsALastingDelayAndMoreThanAShare(t *testing.T) {
	require.Equal(t, []int{2, 3}, ticksThatShed("LLLL..", 20, 10))
	require.Equal(t, []int{4, 6, 7}, ticksThatShed("LL.LL.LL", 20, 10), "a gap does not start the notice again")
	require.Empty(t, ticksThatShed("LL..LL..L.L.L.L", 20, 10), "hiccups")
	require.Empty(t, ticksThatShed("LLLLLLLL", 11, 10), "it has about its share")
	require.Empty(t, ticksThatShed("LLLLLLLL", 20, 0), "it is the only edge")
}

func TestNobodyIsMovedJustAfterAnElection(t *testing.T) {
	var s Shedder
	now := epoch
	shedsAfter := func(length time.Duration, term uint64) (sheds bool) {
		for range length / tick {
			now = now.Add(tick)
			s.NoteTerm(now, term)
			quota := s.Observe(now, time.Second, 20, 10)
			sheds = quota.Open()
		}
		return sheds
	}
	require.True(t, shedsAfter(time.Second, 7), "the edge has only just started")
	require.False(t, shedsAfter(shedRespite, 8))
	require.True(t, shedsAfter(tick, 8))
}

func TestAConsumerThatKnowsOneEdgeIsClosedEverMoreSeldom(t *testing.T) {
	var s Shedder
	closed := 0
	for now, since := epoch, epoch.Add(-time.Hour); now.Before(epoch.Add(time.Hour)); now = now.Add(tick) {
		late := now.Sub(since) - 2*time.Second // it takes so long to fall behind again
		if quota := s.Observe(now, late, 10, 5); quota.Take(1, since) {
			since, closed = now, closed+1
		}
	}
	require.InDelta(t, 11, closed, 2)
}

type modelConsumer struct {
	weight, moves int
	since         time.Time
}

type modelEdge struct {
	Shedder
	consumers []*modelConsumer
}

func (e *modelEdge) weight() (sum int) {
	for _, c := range e.consumers {
		sum += c.weight
	}
	return sum
}

// A herd starts on one edge of a ring, and each consumer that is closed goes to the next. The busiest edges are
// late, as they are in a drain, which runs at their pace.
func TestAHerdSpreadsRoundARingAndThenStays(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		edges := make([]modelEdge, 2+random.IntN(5))
		for range 200 + random.IntN(200) {
			weight := []int{18, 12, 1, 1, 1, 1, 1, 1, 1, 1}[random.IntN(10)]
			edges[0].consumers = append(edges[0].consumers, &modelConsumer{weight: weight, since: epoch.Add(-time.Second)})
		}
		herd, share := slices.Clone(edges[0].consumers), edges[0].weight()/len(edges)+1
		busiest := func() (most int) {
			for i := range edges {
				most = max(most, edges[i].weight())
			}
			return most
		}
		for now := epoch; now.Before(epoch.Add(time.Minute)); now = now.Add(tick) {
			pace := busiest()
			if now.Sub(epoch) > 15*time.Second {
				require.LessOrEqual(t, pace, max(share*11/10, share+18), "seed %d", seed)
			}
			for i := range edges {
				e, next := &edges[i], &edges[(i+1)%len(edges)]
				before := e.weight()
				late := map[bool]time.Duration{true: 500 * time.Millisecond}[10*before > 9*pace]
				quota := e.Observe(now, late, before, share)
				random.Shuffle(len(e.consumers), func(a, b int) { e.consumers[a], e.consumers[b] = e.consumers[b], e.consumers[a] })
				e.consumers = slices.DeleteFunc(e.consumers, func(c *modelConsumer) bool {
					goes := quota.Take(c.weight, c.since)
					if goes {
						c.since, c.moves, next.consumers = now, c.moves+1, append(next.consumers, c)
					}
					return goes
				})
				require.GreaterOrEqual(t, e.weight(), min(before, share), "seed %d: an edge keeps its share", seed)
			}
		}
		for _, c := range herd {
			require.Less(t, c.moves, len(edges), "seed %d: nobody comes round again", seed)
		}
	}
}
