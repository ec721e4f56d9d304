package sequencer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	fenceWait prometheus.Histogram
	lookups   prometheus.Counter
	beats     prometheus.Counter
}

func newMetrics(s *Service) *metrics {
	claims := prometheus.NewDesc("driftwood_sequencer_claims_total", "Claims applied by this replica, by verdict.", []string{"verdict"}, nil)
	s.Metrics.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for verdict, n := range s.state.Verdicts() {
			out <- prometheus.MustNewConstMetric(claims, prometheus.CounterValue, float64(n), string(verdict))
		}
	}))
	factory := promauto.With(s.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "driftwood_sequencer_leading", Help: "1 while this node leads."}, func() float64 {
		if s.leadership.Load() == nil {
			return 0
		}
		return 1
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "driftwood_sequencer_records_owed", Help: "Accounts whose records are yet to follow a sync."}, func() float64 {
		return float64(s.state.DebtCount())
	})
	limits := prometheus.NewDesc("driftwood_directory_limit", "The most requests a second that this node would make as leader. A 429 halves it.", []string{"kind"}, nil)
	s.Metrics.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		export, lookups := s.Directory.Rates()
		out <- prometheus.MustNewConstMetric(limits, prometheus.GaugeValue, export, "export")
		out <- prometheus.MustNewConstMetric(limits, prometheus.GaugeValue, lookups, "lookups")
	}))
	return &metrics{
		fenceWait: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "driftwood_fence_wait_seconds", Help: "How long batches waited for a round trip to the directory.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
		}),
		beats:   factory.NewCounter(prometheus.CounterOpts{Name: "driftwood_sequencer_beats_total", Help: "Entries of batches that this node has proposed."}),
		lookups: factory.NewCounter(prometheus.CounterOpts{Name: "driftwood_directory_lookups_total", Help: "DIDs looked up."}),
	}
}
