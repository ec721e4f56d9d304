package flow

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/cluster/model"
)

// crowd is several nodes whose hosts have no end of bytes, before consumers that are one queue.
type crowd struct {
	nodes, consumers int
	capacity, live   float64 // bytes a second
	hearing          time.Duration
	// The reports are late by standing and by up to jitter. About once in hiccups, one edge stands still for a moment.
	standing, jitter, hiccups time.Duration
	// minority makes the queue that of a few consumers, which the leader discounts.
	minority bool
	// changes is how often the capacity moves, by up to a third.
	changes time.Duration
	// busy is the delay that full edges add with no queue, in a backlog's drain.
	busy time.Duration
}

func between(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

func drawCrowd(random *rand.Rand) crowd {
	c := crowd{nodes: 1 + random.IntN(9), consumers: int(between(random, 20, 10_000)), hearing: seconds(between(random, 0.1, 0.35))}
	c.capacity = between(random, 40, 500) * megabyte
	c.live = c.capacity * between(random, 0.05, 0.45)
	return c
}

// run returns the share of the capacity that was used after the first ten seconds, and the longest queue.
func (c crowd) run(random *rand.Rand) (used float64, worst time.Duration) {
	const tick, rise, length = PressureInterval, 10 * time.Second, time.Minute
	start, budgets := time.Unix(1e9, 0), make([]budget, c.nodes)
	reports := make([]time.Duration, c.hearing/tick)
	var entered []float64 // by each tick
	var sent, arrived, offered, taken float64
	var stalled, resumes time.Duration
	capacity := c.capacity
	for at := tick; at < length; at += tick {
		if c.changes > 0 && at%c.changes == 0 {
			capacity = c.capacity * between(random, 1, 1.5)
		}
		for i := range budgets {
			b := &budgets[i]
			b.step(Pressure{Following: model.Following{Consumers: c.consumers, Delay: reports[0]}, Nodes: c.nodes}, start.Add(at))
			b.own.bytes = c.live / float64(c.nodes) * tick.Seconds() * between(random, 0.8, 1.25)
			if at > 2*time.Second {
				b.spent.bytes = b.rate * tick.Seconds()
			}
			if c.busy > 0 {
				b.drained = start.Add(at)
			}
			sent += b.spent.bytes + b.own.bytes
		}
		entered = append(entered, sent)
		moved := min(sent-arrived, capacity*tick.Seconds())
		if arrived += moved; at > rise {
			offered, taken = offered+capacity*tick.Seconds(), taken+moved
		}
		whole, _ := slices.BinarySearch(entered, arrived+1)
		delay := time.Duration(len(entered)-whole) * tick
		if delay > 0 && whole > 0 {
			delay -= seconds(tick.Seconds() * (arrived - entered[whole-1]) / (entered[whole] - entered[whole-1]))
		}
		if worst = max(worst, delay); c.minority {
			delay = model.Slipping(delay)
		}
		if c.hiccups > 0 && at > resumes && random.Float64() < float64(tick)/float64(c.hiccups) {
			stalled, resumes = at, at+seconds(between(random, 0.1, 0.5))
		}
		if at < resumes {
			delay += at - stalled
		}
		reports = append(reports[1:], delay+c.standing+seconds(c.busy.Seconds()*moved/capacity/tick.Seconds())+seconds(random.Float64()*c.jitter.Seconds()))
	}
	return taken / offered, worst
}

func TestTheBudgetsFillWhatAnyCrowdCanTakeAndKeepItsQueueShort(t *testing.T) {
	const ms, crowds = time.Millisecond, 24
	for name, want := range map[string]struct {
		vary  func(*crowd)
		worst time.Duration
	}{
		"plain":      {func(*crowd) {}, 300 * ms},
		"jitter":     {func(c *crowd) { c.jitter = 120 * ms }, 300 * ms},
		"hiccups":    {func(c *crowd) { c.hiccups = 2 * time.Second }, 300 * ms},
		"far away":   {func(c *crowd) { c.standing = 150 * ms }, 300 * ms},
		"changes":    {func(c *crowd) { c.changes = 7 * time.Second }, 300 * ms},
		"busy edges": {func(c *crowd) { c.busy = 150 * ms }, 400 * ms},
		"a minority": {func(c *crowd) { c.minority = true }, 1200 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			var uses []float64
			var queues []time.Duration
			for seed := range uint64(crowds) {
				random := rand.New(rand.NewPCG(seed, 2))
				c := drawCrowd(random)
				want.vary(&c)
				used, worst := c.run(random)
				uses, queues = append(uses, used), append(queues, worst)
				story := fmt.Sprintf("seed %d: %+v", seed, c)
				assert.Greater(t, used, 0.95, story)
				assert.Less(t, worst, want.worst, story)
			}
			slices.Sort(uses)
			slices.Sort(queues)
			t.Logf("used: median %.2f, least %.2f; longest queue: median %s, most %s", uses[crowds/2], uses[0], queues[crowds/2].Round(ms), queues[crowds-1].Round(ms))
		})
	}
}
