package survey

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
)

const (
	// MaxWindow is how far back a node remembers.
	MaxWindow   = time.Hour
	sampleEvery = 2 * time.Second
	maxPoints   = 150
)

// sample holds a node's running totals at one moment.
type sample struct {
	at       time.Time
	head     int64 // 0 if unknown
	events   int64 // sequenced since the first known head
	latency  histogram
	refusals map[string]int64
}

// period is the steps that end after From, in Unix seconds. Steps end at multiples of Step.
type period struct{ From, Step int64 }

func periodEnding(now time.Time, window time.Duration) period {
	samplesPerStep := math.Ceil(window.Seconds() / sampleEvery.Seconds() / maxPoints)
	return period{From: now.Add(-window).Unix(), Step: int64(samplesPerStep * sampleEvery.Seconds())}
}

// lastStart is when the last node began to count, or 0 if each has counted through the period.
func (p period) lastStart(nodes [][]span, now time.Time) (last int64) {
	for _, spans := range nodes {
		if len(spans) == 0 {
			return now.Unix()
		} else if began := spans[0].End - p.Step; began > p.From+p.Step {
			last = max(last, began)
		}
	}
	return last
}

// span is what one node saw in one step.
type span struct {
	End      int64
	Rate     float64
	Latency  histogram
	Refusals map[string]int64
}

// timeline keeps the samples of the last MaxWindow.
type timeline struct {
	mu      sync.Mutex
	samples []sample
}

func (h *timeline) add(s sample, bounds control.Bounds) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s.head = bounds.Head
	if n := len(h.samples); n > 0 && h.samples[n-1].head > 0 {
		s.events = h.samples[n-1].events + bounds.Count(h.samples[n-1].head, s.head)
	}
	h.samples = append(h.samples, s)
	h.samples = h.samples[max(0, len(h.samples)-int(MaxWindow/sampleEvery)):]
}

// spans compares the first sample of each step with that of the step before.
func (h *timeline) spans(p period) (spans []span) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var last sample
	for i, s := range h.samples {
		end := s.at.Unix() / p.Step * p.Step
		if i > 0 && end <= last.at.Unix() {
			continue
		}
		if i > 0 && end > p.From {
			spans = append(spans, between(last, s, end))
		}
		last = s
	}
	return spans
}

func between(before, after sample, end int64) span {
	rate := float64(max(0, after.events-before.events)) / after.at.Sub(before.at).Seconds()
	s := span{End: end, Rate: rate, Latency: after.latency.plus(before.latency, -1), Refusals: map[string]int64{}}
	for reason, count := range after.refusals {
		if count > before.refusals[reason] {
			s.Refusals[reason] = count - before.refusals[reason]
		}
	}
	return s
}

// merge adds up the nodes' spans. Every node watches the same head, so rates are not added.
func merge(nodes [][]span) wire.Activity {
	activity := wire.Activity{Points: []wire.Point{}, Refusals: map[string]int64{}}
	steps := map[int64][]span{}
	for _, s := range slices.Concat(nodes...) {
		steps[s.End] = append(steps[s.End], s)
		for reason, count := range s.Refusals {
			activity.Refusals[reason] += count
		}
	}
	for _, end := range slices.Sorted(maps.Keys(steps)) {
		var rates []float64
		var latency histogram
		for _, s := range steps[end] {
			rates, latency = append(rates, s.Rate), latency.plus(s.Latency, 1)
		}
		slices.Sort(rates) // the median leaves out a node that was cut off
		activity.Points = append(activity.Points, wire.Point{Time: end, Rate: rates[len(rates)/2], P50: latency.quantile(0.5), P99: latency.quantile(0.99)})
	}
	return activity
}
