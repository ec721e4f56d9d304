package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/cluster/model"
)

// edges is nine nodes with no end of backlog, each of which serves all of it to some consumers at a speed of its own.
type edges struct {
	// The others are stronger times as quick as the first. Each one's speed wanders by a part, and rises by leap in every other 20 s.
	stronger, wanders, leap float64
	// busy is the mean delay that a full edge adds with no queue.
	busy time.Duration
	// So many times a second a consumer stands still for a while: on an edge whose link drops packets, and on any for no reason.
	losses, stalls float64
}

type edge struct {
	arrived, speed, able float64
	// The latest consumer's delay is shown once in two Intervals.
	late, shown, busy, stalled, resumes time.Duration
}

const edgesTick, edgesRise = Interval / 5, 5 * time.Second

// serve takes the bytes that had their seqs by each tick.
func (e *edge) serve(kind edges, capacity float64, sequenced []float64, at time.Duration, random *rand.Rand) (moved float64) {
	const linksQueue, goodput = 5, 0.9 // ticks; the part of a link that is left beside its repeats
	if e.speed == 0 || random.IntN(50) == 0 {
		e.speed = 1 + kind.wanders*(2*random.Float64()-1)
	}
	if random.IntN(30) == 0 {
		e.busy = seconds(random.ExpFloat64() * kind.busy.Seconds())
	}
	able, waiting, stalls := capacity*e.speed*edgesTick.Seconds(), sequenced[len(sequenced)-1]-e.arrived, kind.stalls/9
	if at > edgesRise {
		e.able += able
	}
	if kind.losses > 0 && waiting > linksQueue*able {
		able, stalls = able*goodput, stalls+kind.losses
	}
	moved = min(waiting, able)
	e.arrived += moved
	whole, _ := slices.BinarySearch(sequenced, e.arrived+1)
	delay := time.Duration(len(sequenced)-whole)*edgesTick + seconds(e.busy.Seconds()*moved/able)
	if at > e.resumes && random.Float64() < stalls*edgesTick.Seconds() {
		e.stalled, e.resumes = at-delay, at+seconds(between(random, 0.2, 1.5))
	}
	if at < e.resumes {
		delay = max(delay, at-e.stalled)
	}
	e.late = max(e.late, delay)
	return moved
}

// run returns the part of the weakest edge's capacity that was used, and the latest consumer's delay at each tick.
func (kind edges) run(random *rand.Rand) (used float64, delays []time.Duration) {
	const nodes, trip, heard, frame = 9, 12, 12, 20_000
	var windows [nodes]Window
	var overdrafts [nodes]Overdraft
	var all [nodes]edge
	start, usual := time.Unix(1e9, 0), between(random, 100, 200)*megabyte
	reports, pipe, sequenced := make([]model.Following, heard), make([][nodes]int, trip), []float64{0}
	for at := edgesTick; at < 2*time.Minute; at += edgesTick {
		var entered [nodes]int
		total := sequenced[len(sequenced)-1]
		for i := range windows {
			w, now := &windows[i], start.Add(at)
			if at%Interval == 0 {
				w.Trip(trip * edgesTick * 3 / 2)
				w.Hear(Report{Following: reports[0], Senders: nodes}, now)
			}
			for w.Refill(now); at > 2*time.Second && w.Admits(Backlog, &overdrafts[i]); entered[i] += frame {
				w.Enter(frame)
				w.Spend(Backlog, frame, &overdrafts[i])
			}
			w.Sequenced(pipe[0][i])
			total += float64(pipe[0][i])
		}
		pipe, sequenced = append(pipe[1:], entered), append(sequenced, total)
		var shown []time.Duration
		for i := range all {
			e, capacity := &all[i], usual
			if i > 0 {
				capacity *= kind.stronger
			}
			if at/(20*time.Second)%2 == 0 {
				capacity /= max(kind.leap, 1)
			}
			if moved := e.serve(kind, capacity, sequenced, at, random); i == 0 && at > edgesRise {
				used += moved
			}
			if (int(at/edgesTick)+i)%10 == 0 {
				e.shown, e.late = e.late, 0
			}
			shown = append(shown, e.shown)
		}
		slices.Sort(shown)
		typical, worst := shown[nodes/2-1]/4, shown[nodes-1]
		delay := max(typical, model.Slipping(worst))
		reports, delays = append(reports[1:], model.Following{Consumers: 10_000, Fanout: 8, Delay: delay, Few: delay - typical}), append(delays, worst)
	}
	return used / slices.MinFunc(all[:], func(a, b edge) int { return int(a.able - b.able) }).able, delays
}

func TestADrainKeepsUnevenEdgesBusy(t *testing.T) {
	const seeds = 6
	for name, want := range map[string]struct {
		edges
		used float64
		p99  time.Duration
	}{
		"links that drop packets": {edges{stronger: 1.1, wanders: 0.15, busy: 30 * ms, losses: 2}, 0.77, 1700 * ms},
		"those, and stalls":       {edges{stronger: 1.1, wanders: 0.3, busy: 50 * ms, losses: 1, stalls: 0.1}, 0.69, 1700 * ms},
		"stalls":                  {edges{stronger: 1.1, wanders: 0.15, busy: 30 * ms, stalls: 0.5}, 0.9, 1500 * ms},
		"one weak edge":           {edges{stronger: 2}, 0.99, 750 * ms},
		"starved edges":           {edges{stronger: 1.2, wanders: 0.6, busy: 60 * ms}, 0.78, 1300 * ms},
		"busy edges":              {edges{stronger: 1.5, wanders: 0.5, busy: 150 * ms}, 0.82, 1300 * ms},
		"a leap beside stalls":    {edges{stronger: 1.1, wanders: 0.15, leap: 6, busy: 30 * ms, stalls: 0.5}, 0.75, remembered},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var used float64
			var delays []time.Duration
			for seed := range uint64(seeds) {
				part, some := want.run(rand.New(rand.NewPCG(seed, 1)))
				used, delays = used+part/seeds, append(delays, some...)
			}
			slices.Sort(delays)
			p99 := delays[len(delays)*99/100]
			t.Logf("%s: used %.2f; the latest consumer: median %s, p99 %s", name, used, delays[len(delays)/2].Round(ms), p99.Round(ms))
			assert.Greater(t, used, want.used)
			assert.Less(t, p99, want.p99)
		})
	}
}
