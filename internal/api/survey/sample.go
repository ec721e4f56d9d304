package survey

import (
	"context"
	"math"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"

	"driftwood.example/driftwood/internal/system/wait"
)

const (
	latencyMetric  = "driftwood_ingest_latency_seconds"
	refusalsMetric = "driftwood_ingest_refusals_total"
)

// Run samples this node until ctx ends. Nodes sample at the same moments, so that their steps line up.
func (s *Survey) Run(ctx context.Context) error {
	for wait.Sleep(ctx, time.Until(time.Now().Truncate(sampleEvery).Add(sampleEvery))) {
		beatReply, recent := s.config.Control.LastReply()
		s.timeline.add(s.sample(), beatReply.Bounds)
		if recent {
			s.led.Store(new(time.Now()))
		}
	}
	return nil
}

func (s *Survey) sample() sample {
	now := sample{at: time.Now(), refusals: map[string]int64{}}
	families, _ := s.config.Metrics.Gather() // a collector that fails does not affect the others
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			switch family.GetName() {
			case latencyMetric:
				now.latency = readHistogram(metric.GetHistogram())
			case refusalsMetric:
				now.refusals[metric.GetLabel()[0].GetValue()] = int64(metric.GetCounter().GetValue())
			}
		}
	}
	return now
}

// histogram counts the values up to each bound. The last bound is infinite.
type histogram struct{ Bounds, Counts []float64 }

func readHistogram(source *dto.Histogram) (h histogram) {
	for _, bucket := range source.GetBucket() {
		h.Bounds, h.Counts = append(h.Bounds, bucket.GetUpperBound()), append(h.Counts, float64(bucket.GetCumulativeCount()))
	}
	return histogram{append(h.Bounds, math.Inf(1)), append(h.Counts, float64(source.GetSampleCount()))}
}

// plus adds a multiple of another histogram. One with other bounds, from a node of another version, is left out.
func (h histogram) plus(other histogram, times float64) histogram {
	if h.Bounds == nil {
		h = histogram{other.Bounds, make([]float64, len(other.Counts))}
	}
	if !slices.Equal(h.Bounds, other.Bounds) {
		return h
	}
	sum := histogram{h.Bounds, make([]float64, len(h.Counts))}
	for i := range sum.Counts {
		sum.Counts[i] = h.Counts[i] + times*other.Counts[i]
	}
	return sum
}

// quantile interpolates within a bucket, as Prometheus does. It is 0 for an empty histogram.
func (h histogram) quantile(q float64) float64 {
	var low, below float64
	for i, count := range h.Counts {
		if rank := q * h.Counts[len(h.Counts)-1]; count >= rank && count > below {
			if math.IsInf(h.Bounds[i], 1) {
				return low
			}
			return low + (h.Bounds[i]-low)*(rank-below)/(count-below)
		}
		low, below = h.Bounds[i], count
	}
	return 0
}
