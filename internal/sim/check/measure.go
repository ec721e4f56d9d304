package check

import (
	"math"
	"slices"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
)

const (
	maxWindows = 60
	never      = math.MaxInt64
)

// Measures are a run's figures.
type Measures struct {
	Events  int `json:"events"`
	Commits int `json:"commits"`
	// Resyncs counts the relay's own #sync events.
	Resyncs int `json:"resyncs"`
	// Offered counts the commits that were due during the load. Delivered counts those that came during it.
	Offered   float64 `json:"offered_per_s"`
	Delivered float64 `json:"delivered_per_s"`
	// All covers healthy hosts, and Small those of them with ten accounts or fewer.
	All     Latencies `json:"latency"`
	Small   Latencies `json:"small_host_latency"`
	Classes []Class   `json:"classes"`
	// First times each commit of All only to the first consumer that got it.
	First      Latencies   `json:"first_receipt_latency"`
	Stragglers []Straggler `json:"live_consumers"`
	// Untimed counts the delivered commits that are left out of the latencies.
	Untimed  int       `json:"untimed_commits"`
	Drains   []Drain   `json:"drains"`
	CatchUps []CatchUp `json:"catch_ups"`
	Timeline []Window  `json:"timeline"`
}

// Window is one stretch of a run, from From to To seconds after its start.
type Window struct {
	From      int     `json:"from"`
	To        int     `json:"to"`
	Offered   float64 `json:"offered_per_s"`
	Delivered float64 `json:"delivered_per_s"`
	P50       Latency `json:"p50_ms"`
	P99       Latency `json:"p99_ms"`
	SmallP99  Latency `json:"small_host_p99_ms"`
	FirstP99  Latency `json:"first_receipt_p99_ms"`
	LagP99    Latency `json:"consumer_lag_p99_ms"`
}

// timed is a commit that counts towards latency.
type timed struct {
	seq, scheduled   int64
	second, position int32
	small            bool
}

// meter counts a run's commits by second.
type meter struct {
	*history
	drains                 []Drain
	front                  front
	all, small, first, lag series
	offered, delivered     []int
	commits                []timed
	commitIndex            *frame.Index
}

func (h *history) measure() Measures {
	seconds := max(1, int(math.Ceil(h.Scenario.Load.Length().Seconds())))
	m := meter{
		history: h, drains: h.measureDrains(), all: make(series, seconds), small: make(series, seconds),
		first: make(series, seconds), lag: make(series, seconds),
		offered: make([]int, seconds), delivered: make([]int, seconds),
	}
	out := m.count()
	live := slices.DeleteFunc(slices.Clone(h.Records), func(r *consumer.Record) bool { return !r.Spec.Live() })
	m.commitIndex = frame.NewIndex(m.commits, func(t *timed) frame.Traits { return h.events[t.position].Traits() })
	out.Classes = m.timeClasses(live)
	live = slices.DeleteFunc(live, func(r *consumer.Record) bool { return r.Spec.Away > 0 })
	m.timeLosses(live)
	m.front = h.front(live)
	out.Stragglers = m.timeFanOut(live)
	for i := range m.drains {
		m.judgeDrainLag(&m.drains[i])
	}
	out.All, out.Small, out.First, out.Drains = m.all.summary(), m.small.summary(), m.first.summary(), m.drains
	out.CatchUps = h.measureCatchUps()
	whole := m.window(0, seconds)
	out.Offered, out.Delivered = whole.Offered, whole.Delivered
	step := 5 * ((seconds-1)/(5*maxWindows) + 1)
	for from := 0; from < seconds; from += step {
		out.Timeline = append(out.Timeline, m.window(from, min(from+step, seconds)))
	}
	return out
}

func (m *meter) count() Measures {
	out := Measures{Events: len(m.events)}
	for i := range m.Ledger.Events {
		if e := &m.Ledger.Events[i]; e.Kind == record.Commit && e.Verdict <= record.May {
			m.tally(m.offered, m.scheduled(e))
		}
	}
	for i, d := range m.events {
		if d.Kind == record.Sync && d.source == nil {
			out.Resyncs++
		}
		if d.Kind != record.Commit {
			continue
		}
		out.Commits++
		m.tally(m.delivered, d.arrived)
		if t, counts := m.timing(d.source); counts && !slices.ContainsFunc(m.drains, func(o Drain) bool { return o.covers(t.scheduled) }) {
			t.seq, t.position = d.Seq, int32(i)
			m.commits = append(m.commits, t)
		}
	}
	out.Untimed = out.Commits - len(m.commits)
	return out
}

func (m *meter) tally(counts []int, moment int64) {
	if second := (moment - m.Start) / 1e6; moment >= m.Start && second < int64(len(counts)) {
		counts[second]++
	}
}

func (m *meter) timing(e *record.Event) (timed, bool) {
	if e == nil || e.Untimed {
		return timed{}, false
	}
	host, scheduled := m.hosts[e.Host], m.scheduled(e)
	return timed{scheduled: scheduled, second: m.second(scheduled), small: host.Small()}, host.Healthy()
}

// second returns the second of the load that is nearest to a moment.
func (m *meter) second(moment int64) int32 {
	return int32(min(max(0, (moment-m.Start)/1e6), int64(len(m.all)-1)))
}

// timeLosses counts each lost commit as infinitely late, once for each whole feed that is read.
func (m *meter) timeLosses(live []*consumer.Record) {
	all, small := recorder{series: m.all}, recorder{series: m.small}
	for _, r := range live {
		for _, e := range m.lost {
			if t, counts := m.timing(e); counts && r.Spec.Shard.Index == 0 {
				all.add(t.second, never)
				if t.small {
					small.add(t.second, never)
				}
			}
		}
	}
	all.release()
	small.release()
}

func (m *meter) window(from, to int) Window {
	all := m.all[from:to].merged()
	w := Window{From: from, To: to, P50: percentile(all, 50), P99: percentile(all, 99), SmallP99: percentile(m.small[from:to].merged(), 99)}
	w.FirstP99, w.LagP99 = percentile(m.first[from:to].merged(), 99), percentile(m.lag[from:to].merged(), 99)
	for second := from; second < to; second++ {
		w.Offered += float64(m.offered[second]) / float64(to-from)
		w.Delivered += float64(m.delivered[second]) / float64(to-from)
	}
	return w
}
