package backfill

import (
	"driftwood.example/driftwood/internal/cluster/control"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// How a lost file is mended, and how the check of an account ends.
const (
	byWindow, byAccounts, byImport = "window", "accounts", "import"
	matched, differed              = "matched", "differed"
)

// metrics has gauges that are 0 unless the node is the keeper.
type metrics struct {
	rows, bytes, budget, behind prometheus.Gauge
	lacking                     *prometheus.GaugeVec
	losses, checks              *prometheus.CounterVec
}

func newMetrics(r prometheus.Registerer) *metrics {
	gauge := func(name, help string) prometheus.Gauge {
		return promauto.With(r).NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	counter := func(name, help, label string, values ...string) *prometheus.CounterVec {
		c := promauto.With(r).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
		for _, value := range values {
			c.WithLabelValues(value)
		}
		return c
	}
	return &metrics{
		rows:    gauge("driftwood_kept_rows", "Rows in the files of kept records."),
		bytes:   gauge("driftwood_kept_bytes", "The size of one copy of those files."),
		budget:  gauge("driftwood_kept_budget_bytes", "The room for that, or 0 if it has no limit."),
		behind:  gauge("driftwood_kept_events_behind", "Events of the feed that are in no such file yet."),
		lacking: promauto.With(r).NewGaugeVec(prometheus.GaugeOpts{Name: "driftwood_kept_lacking", Help: "The accounts, hosts and records that a backfill may lack."}, []string{"of"}),
		losses:  counter("driftwood_kept_lost_files_total", "Files of kept records that every store had lost, by what mended them.", "by", byWindow, byAccounts, byImport),
		checks:  counter("driftwood_kept_checks_total", "Accounts whose kept records were compared with their heads, by outcome.", "outcome", matched, differed),
	}
}

func (m *metrics) show(state *control.KeptList) {
	m.rows.Set(float64(state.Rows))
	m.bytes.Set(float64(state.Size))
	m.budget.Set(float64(state.Room.Budget))
	m.behind.Set(float64(state.Bounds.Count(state.Seq, state.Bounds.Head)))
	for of, count := range map[string]int64{"accounts": state.Lacking.Accounts, "hosts": state.Lacking.Hosts, "records": state.Unfit} {
		m.lacking.WithLabelValues(of).Set(float64(count))
	}
}

func (m *metrics) hide() { m.show(new(control.KeptList)) }
