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

// firstShed returns when an edge first gives a consumer up, or 0. Its delays come round again, one for each tick.
func firstShed(weight, share int, delays ...time.Duration) time.Duration {
	return firstShedOf(Shedder{}, weight, share, delays...)
}

func firstShedOf(s Shedder, weight, share int, delays ...time.Duration) time.Duration {
	s.Observe(epoch, 0, weight, share)
	for at := tick; at < time.Minute; at += tick {
		if quota := s.Observe(epoch.Add(at), delays[int(at/tick-1)%len(delays)], weight, share); quota.Take(1, epoch.Add(-time.Hour)) {
			return at
		}
	}
	return 0
}

func TestSheddingNeedsALastingDelayAndMoreThanAShare(t *testing.T) {
	const ms = time.Millisecond
	for delay, want := range map[time.Duration]time.Duration{time.Minute: 400 * ms, 500 * ms: time.Second, 150 * ms: 8 * time.Second, lateEdge: 0} {
		require.Equal(t, want, firstShed(20, 10, delay), delay)
	}
	require.Equal(t, 1700*ms, firstShed(20, 10, 500*ms, 500*ms, 0), "a gap does not start the notice again")
	require.Zero(t, firstShed(20, 10, 200*ms, 300*ms, 0, 0, 0), "bursts that are soon read")
	require.Zero(t, firstShed(20, 10, append(make([]time.Duration, 30), time.Second, time.Second)...), "hiccups")
	require.Zero(t, firstShed(11, 10, time.Second), "it has about its share")
	require.Zero(t, firstShed(20, 0, time.Second), "it is the only edge")
}

// A consumer's delay shows when its burst has been written, so only one look in seven has it.
func TestACrowdThatHoldsADrainIsShedThoughEventsComeInBursts(t *testing.T) {
	const ms = time.Millisecond
	var paced Shedder
	paced.NoteGathering(800 * ms)
	burst := func(took time.Duration) []time.Duration { return append(make([]time.Duration, 6), took) }
	require.InDelta(t, 3, firstShedOf(paced, 20, 10, burst(600*ms)...).Seconds(), 1)
	require.InDelta(t, 4, firstShedOf(paced, 20, 10, append(burst(600*ms), burst(200*ms)...)...).Seconds(), 1, "every other burst is slow")
	require.Zero(t, firstShedOf(paced, 20, 10, burst(250*ms)...), "bursts that are soon read")
	require.Zero(t, firstShedOf(paced, 20, 10, append(make([]time.Duration, 60), time.Second, time.Second)...), "hiccups")
	require.Zero(t, firstShedOf(paced, 11, 10, burst(600*ms)...), "it has about its share")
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

// In a drain every edge is a little late, for as long as it lasts.
func TestAHerdIsPassedOnThoughTheEdgeWasLateLongBeforeItCame(t *testing.T) {
	var s Shedder
	came := epoch.Add(10 * time.Minute)
	for now := epoch; now.Before(came); now = now.Add(tick) {
		s.Observe(now, 200*time.Millisecond, 10, 10)
	}
	var quota Quota
	for now := came; now.Before(came.Add(time.Second)); now = now.Add(tick) {
		quota = s.Observe(now, 600*time.Millisecond, 40, 10)
	}
	require.True(t, quota.Take(1, came))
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
