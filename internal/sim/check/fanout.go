package check

import (
	"cmp"
	"slices"
	"sort"

	"driftwood.example/driftwood/internal/sim/consumer"
)

// front is when the feed first reached each event at any live consumer, by the event's position in the history.
// It splits a latency into the part before the edges and the part that differs between consumers.
type front []int64

func (h *history) front(live []*consumer.Record) front {
	f := make(front, len(h.events))
	for i := range f {
		f[i] = h.events[i].arrived
	}
	for _, r := range live {
		h.eachArrival(r, func(_, last int, arrived int64) { f[last] = min(f[last], arrived) })
	}
	for i := len(f) - 2; i >= 0; i-- {
		f[i] = min(f[i], f[i+1])
	}
	return f
}

// eachArrival visits the runs of the history that reached a consumer together.
func (h *history) eachArrival(r *consumer.Record, visit func(first, last int, arrived int64)) {
	first := h.indexAfter(r.First - 1)
	for mark := range r.Arrivals {
		rest, step := h.events[first:], 1
		for step < len(rest) && rest[step].Seq <= mark.Seq {
			step *= 2
		}
		if n := sort.Search(min(step, len(rest)), func(i int) bool { return rest[i].Seq > mark.Seq }); n > 0 {
			visit(first, first+n-1, mark.Time)
			first += n
		}
	}
}

// Straggler says how far one live consumer was behind the first to get each event.
type Straggler struct {
	Name string `json:"name"`
	// Edge is the one that it read last, and Worker is where it ran.
	Edge   string  `json:"edge"`
	Worker string  `json:"worker"`
	P99    Latency `json:"lag_p99_ms"`
	Max    Latency `json:"lag_max_ms"`
}

// receipt is a run of the history that reached a consumer together.
type receipt struct {
	// passed is when the front passed it.
	passed, arrived int64
	// events is its length, and weight is what it counts for in the consumer's lag.
	events, weight int64
}

func (m *meter) eachReceipt(r *consumer.Record, visit func(receipt)) {
	m.eachArrival(r, func(first, last int, arrived int64) {
		events := int64(last - first + 1)
		if r.Spec.Shard.Of > 1 || r.Spec.Filtered() { // the earlier ones may not be for it
			first = last
		}
		// The run's middle event stands for all of it.
		visit(receipt{passed: m.front[(first+last)/2], arrived: arrived, events: events, weight: int64(last - first + 1)})
	})
}

// timeLag adds one consumer's lag behind the front, by the second in which the front passed.
func (m *meter) timeLag(r *consumer.Record) Straggler {
	own, into := newHistogram(), recorder{series: m.lag}
	defer into.release()
	m.eachReceipt(r, func(got receipt) {
		if got.passed >= m.Start {
			addLatencies(own, got.arrived-got.passed, got.weight)
			addLatencies(into.at(m.second(got.passed)), got.arrived-got.passed, got.weight)
		}
	})
	return Straggler{Name: r.Spec.Name, Edge: r.Edge, Worker: r.Worker, P99: percentile(own, 99), Max: percentile(own, 100)}
}

// timeFanOut returns the live consumers, the most lagging first.
func (m *meter) timeFanOut(live []*consumer.Record) []Straggler {
	first := recorder{series: m.first}
	for _, t := range m.commits {
		first.add(t.second, m.front[t.position]-t.scheduled)
	}
	first.release()
	stragglers := make([]Straggler, len(live))
	inParallel(live, func(r *consumer.Record) { stragglers[slices.Index(live, r)] = m.timeLag(r) })
	slices.SortStableFunc(stragglers, func(a, b Straggler) int { return cmp.Compare(b.P99, a.P99) })
	return stragglers
}
