package check

import (
	"encoding/json"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Latency is the time from a commit's scheduled moment to its receipt.
type Latency time.Duration

// Never is the latency of a commit that was not delivered.
const Never Latency = math.MaxInt64

func (l Latency) String() string {
	if l == Never {
		return "inf ms"
	}
	return fmt.Sprintf("%.1f ms", time.Duration(l).Seconds()*1000)
}

// MarshalJSON gives milliseconds, and "inf" for Never.
func (l Latency) MarshalJSON() ([]byte, error) {
	if l == Never {
		return json.Marshal("inf")
	}
	return json.Marshal(time.Duration(l).Seconds() * 1000)
}

const (
	// tick is the histograms' unit in microseconds, and neverTicks, an hour, stands for Never.
	tick       = 50
	neverTicks = 3600e6 / tick
	// worstWindow is the length in seconds of the window that slides over a run.
	worstWindow = 10
)

// newHistogram returns a histogram that is right to within 1%.
func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, neverTicks, 2) }

func addLatencies(h *hdrhistogram.Histogram, micros, count int64) {
	_ = h.RecordValues(min(max(micros/tick+1, 1), neverTicks), count) // the value is in range
}

func percentile(h *hdrhistogram.Histogram, p float64) Latency {
	ticks := h.ValueAtPercentile(p)
	if ticks >= neverTicks {
		return Never
	}
	return Latency(time.Duration(ticks*tick) * time.Microsecond)
}

// series holds a histogram for each second of a run, by scheduled moment.
type series []second

type second struct {
	sync.Mutex
	latencies *hdrhistogram.Histogram
}

// recorder adds to a series that others add to as well. It keeps a second locked while it stays in it.
type recorder struct {
	series series
	held   *second
}

func (r *recorder) add(index int32, micros int64) { addLatencies(r.at(index), micros, 1) }

// at returns a second's histogram, which is the caller's until the recorder's next use.
func (r *recorder) at(index int32) *hdrhistogram.Histogram {
	if s := &r.series[index]; s != r.held {
		r.release()
		s.Lock()
		r.held = s
		if s.latencies == nil {
			s.latencies = newHistogram()
		}
	}
	return r.held.latencies
}

func (r *recorder) release() {
	if r.held != nil {
		r.held.Unlock()
		r.held = nil
	}
}

func (s series) add(other series) {
	into := recorder{series: s}
	defer into.release()
	for i := range other {
		if other[i].latencies != nil {
			into.at(int32(i)).Merge(other[i].latencies)
		}
	}
}

func (s series) merged() *hdrhistogram.Histogram {
	sum := newHistogram()
	for i := range s {
		if s[i].latencies != nil {
			sum.Merge(s[i].latencies)
		}
	}
	return sum
}

// Latencies sums up the receipts of timed commits by all live consumers.
type Latencies struct {
	Receipts int64   `json:"receipts"`
	P50      Latency `json:"p50_ms"`
	P99      Latency `json:"p99_ms"`
	WorstP99 Latency `json:"worst_10s_p99_ms"`
	// WorstAt is the second at which the worst window begins.
	WorstAt int `json:"worst_10s_at"`
	// Sliding holds the p99 of the window that begins at each second.
	Sliding []Latency `json:"sliding_10s_p99_ms"`
}

func (s series) summary() Latencies {
	all := s.merged()
	sum := Latencies{Receipts: all.TotalCount(), P50: percentile(all, 50), P99: percentile(all, 99)}
	for from := range max(1, len(s)-worstWindow+1) {
		p99 := percentile(s[from:min(from+worstWindow, len(s))].merged(), 99)
		sum.Sliding = append(sum.Sliding, p99)
		if p99 > sum.WorstP99 {
			sum.WorstP99, sum.WorstAt = p99, from
		}
	}
	return sum
}
