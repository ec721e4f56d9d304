package check

import (
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/sim/consumer"
)

// Class is the latency of one group of live consumers.
type Class struct {
	Name string `json:"name"`
	Latencies
	// LiveAfter is how long after its return the last of a group that was away had caught up.
	LiveAfter Latency `json:"live_after_ms,omitempty"`
}

// timeClasses times and judges each group, and adds those that stayed to the run's latencies.
func (m *meter) timeClasses(live []*consumer.Record) (classes []Class) {
	for len(live) > 0 {
		first := live[0].Spec
		ofGroup := func(r *consumer.Record) bool { return r.Spec.Group == first.Group }
		class := m.timeClass(slices.DeleteFunc(slices.Clone(live), func(r *consumer.Record) bool { return !ofGroup(r) }))
		if limit := first.WorstP99; limit > 0 && (class.Receipts == 0 || time.Duration(class.WorstP99) > limit) {
			m.findings.Add(Timely, "worst-10s p99 of %s is %v in %d receipts, and the limit is %v", class.Name, class.WorstP99, class.Receipts, limit)
		}
		if limit := first.LiveWithin; limit > 0 && time.Duration(class.LiveAfter) > limit {
			m.findings.Add(Timely, "%s was live again after %v, and the limit is %v", class.Name, class.LiveAfter, limit)
		}
		classes, live = append(classes, class), slices.DeleteFunc(slices.Clone(live), ofGroup)
	}
	return classes
}

func (m *meter) timeClass(members []*consumer.Record) Class {
	var mu sync.Mutex
	class, own := Class{Name: members[0].Spec.Group}, make(series, len(m.all))
	inParallel(members, func(r *consumer.Record) {
		lastLate := m.timeReceipts(r, own, false)
		if r.Spec.Away == 0 {
			m.timeReceipts(r, m.small, true)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		class.LiveAfter = max(class.LiveAfter, liveAfter(r, lastLate))
	})
	if class.Latencies = own.summary(); members[0].Spec.Away == 0 {
		m.all.add(own)
	}
	return class
}

func liveAfter(r *consumer.Record, lastLate int64) Latency {
	if r.Return.To == 0 || lastLate == never {
		return Never
	}
	return Latency(time.Duration(max(r.Return.To, lastLate+r.Clock)-r.Return.From) * time.Microsecond)
}

// timeReceipts adds the latency of every timed commit at one consumer, and returns when the last one came that was not live.
func (m *meter) timeReceipts(r *consumer.Record, to series, onlySmall bool) (lastLate int64) {
	into, rest := recorder{series: to}, m.commitIndex.Wanted(r.Spec.Filter())
	defer into.release()
	addUpTo := func(seq, arrived int64) {
		for ; len(rest) > 0 && m.commits[rest[0]].seq <= seq; rest = rest[1:] {
			if t := &m.commits[rest[0]]; t.small || !onlySmall {
				if into.add(t.second, arrived-t.scheduled); arrived-t.scheduled >= caughtUpWithin {
					lastLate = arrived
				}
			}
		}
	}
	for mark := range r.Arrivals {
		addUpTo(mark.Seq, mark.Time)
	}
	addUpTo(never, never)
	return lastLate
}
