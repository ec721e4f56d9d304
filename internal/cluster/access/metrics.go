package access

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftwood.example/driftwood/internal/cluster/model"
)

type metrics struct {
	used     [model.Costs]prometheus.Counter
	refusals *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	with := promauto.With(registerer)
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "driftwood", Subsystem: "access", Name: name, Help: help}
	}
	sent := with.NewCounterVec(opts("sent_bytes_total", "Bytes that were charged to a key or an address."), []string{"kind"})
	return &metrics{
		used: [...]prometheus.Counter{
			model.LiveBytes: sent.WithLabelValues("live"), model.ReplayBytes: sent.WithLabelValues("replay"),
			model.BackfillBytes: sent.WithLabelValues("backfill"), model.QueryBytes: sent.WithLabelValues("query"),
			model.BucketRequests: with.NewCounter(opts("bucket_requests_total", "Reads of the bucket that consumers have caused.")),
		},
		refusals: with.NewCounterVec(opts("refusals_total", "Requests refused for a ban, a key or a quota."), []string{"error"}),
	}
}
