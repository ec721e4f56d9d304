package check

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"driftwood.example/driftwood/internal/sim/consumer"
)

// judgeDrainLag holds each consumer, one by one, close to the first. The commits of a drain are late through no
// fault of the relay, so no latency shows a consumer that it buries.
func (m *meter) judgeDrainLag(d *Drain) {
	var mu sync.Mutex
	all, expect := newHistogram(), m.Scenario.Expect
	inParallel(m.Records, func(r *consumer.Record) {
		if m.readsSlowerThan(r, d) {
			return
		}
		lags := m.lagsIn(r, d)
		limit := cmp.Or(r.Spec.WorstP99, expect.CaughtUpP99, expect.WorstP99, expect.P99)
		if p99 := percentile(lags, 99); limit > 0 && time.Duration(p99) > limit {
			m.findings.Add(Timely, "in the drain at %.0f s, %s was behind the first consumer by p99 %v, and the limit is %v", d.At, r.Spec.Name, p99, limit)
		}
		mu.Lock()
		defer mu.Unlock()
		all.Merge(lags)
	})
	d.LagP50, d.LagP99, d.LagMax = percentile(all, 50), percentile(all, 99), percentile(all, 100)
}

// lagsIn times the events that the front passed during a drain. The next total outage is no part of any lag.
func (m *meter) lagsIn(r *consumer.Record, d *Drain) *hdrhistogram.Histogram {
	nextOutage := int64(never)
	for _, outage := range m.Outages {
		if outage.From >= d.span.From {
			nextOutage = min(nextOutage, outage.From)
		}
	}
	lags, from := newHistogram(), max(d.span.From, m.atHeadSince(r))
	m.eachReceipt(r, func(got receipt) {
		if got.passed >= from && got.passed <= d.span.To {
			addLatencies(lags, min(got.arrived, nextOutage)-got.passed, got.weight)
		}
	})
	return lags
}

// atHeadSince returns the moment from which a consumer must keep up. One that the scenario puts behind must do so once it has caught up.
func (m *meter) atHeadSince(r *consumer.Record) int64 {
	if r.After < 0 && r.Spec.Stall == 0 && r.Spec.Away == 0 {
		return math.MinInt64
	}
	returned := int64(math.MinInt64)
	if r.Spec.Away > 0 {
		returned = r.Return.From - r.Clock
	}
	since := int64(never)
	m.eachReceipt(r, func(got receipt) {
		if got.arrived >= returned && got.arrived-got.passed < caughtUpWithin {
			since = min(since, got.passed)
		}
	})
	return since
}

// readsSlowerThan reports whether a consumer's read_rate alone would have put it behind in a drain, had every event been
// there for it when the front passed.
func (m *meter) readsSlowerThan(r *consumer.Record, d *Drain) (slower bool) {
	if r.Spec.ReadRate == 0 || r.Frames == 0 {
		return false
	}
	events := max(1, m.indexAfter(r.Last)-m.indexAfter(r.First-1))
	microsPerEvent := 1e6 * float64(r.Wire) / float64(events) / float64(r.Spec.ReadRate)
	var read int64
	m.eachReceipt(r, func(got receipt) {
		read = max(read, got.passed) + int64(float64(got.events)*microsPerEvent)
		if got.passed >= d.span.From && got.passed <= d.span.To && read-got.passed >= caughtUpWithin {
			slower = true
		}
	})
	return slower
}
