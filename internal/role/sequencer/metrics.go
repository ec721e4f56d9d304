package sequencer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	fenceWait prometheus.Histogram
	lookups   prometheus.Counter
}

func newMetrics(s *Service) *metrics {
	s.Metrics.MustRegister(collector{s})
	factory := promauto.With(s.Metrics)
	return &metrics{
		fenceWait: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "driftwood_fence_wait_seconds", Help: "How long batches waited for a round trip to the directory.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
		}),
		lookups: factory.NewCounter(prometheus.CounterOpts{Name: "driftwood_directory_lookups_total", Help: "DIDs looked up."}),
	}
}

var (
	claimsDesc  = prometheus.NewDesc("driftwood_sequencer_claims_total", "Claims applied by this replica, by verdict.", []string{"verdict"}, nil)
	leadingDesc = prometheus.NewDesc("driftwood_sequencer_leading", "1 while this node leads.", nil, nil)
)

type collector struct{ *Service }

func (collector) Describe(out chan<- *prometheus.Desc) {
	out <- claimsDesc
	out <- leadingDesc
}

func (s collector) Collect(out chan<- prometheus.Metric) {
	for verdict, n := range s.state.Verdicts() {
		out <- prometheus.MustNewConstMetric(claimsDesc, prometheus.CounterValue, float64(n), string(verdict))
	}
	leading := 0.0
	if s.leadership.Load() != nil {
		leading = 1
	}
	out <- prometheus.MustNewConstMetric(leadingDesc, prometheus.GaugeValue, leading)
}
