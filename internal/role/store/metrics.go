package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	appended, repaired, rewritten, scrubbed, lost prometheus.Counter
	read                                          *prometheus.CounterVec
	syncSeconds                                   prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, s *Store) *metrics {
	const prefix = "driftwood_store_"
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, value)
	}
	gauge("stored_bytes", "Bytes in this store's copies.", func() float64 { return float64(s.Usage().Stored) })
	gauge("disk_free_bytes", "Free bytes on the store's disk.", func() float64 { return float64(s.Usage().DiskFree) })
	gauge("repair_backlog", "Copies that wait to be checked or fetched.", func() float64 { return float64(len(s.workQueue.newest().Mend)) })
	gauge("full", "1 while the store refuses records for lack of room.", func() float64 {
		if s.Usage().Full {
			return 1
		}
		return 0
	})
	return &metrics{
		appended:  counter("appended_bytes_total", "Bytes taken from writers."),
		repaired:  counter("repaired_bytes_total", "Bytes fetched from other stores."),
		rewritten: counter("rewritten_bytes_total", "Bytes of the segments that this store wrote first."),
		scrubbed:  counter("scrubbed_bytes_total", "Bytes read back from the disk and found sound."),
		lost:      counter("lost_copies_total", "Copies that were whole and turned out missing or damaged."),
		read: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "read_bytes_total", Help: "Bytes served to readers.",
		}, []string{"lane"}),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "sync_seconds", Help: "Time taken by syncs of new records.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		}),
	}
}
