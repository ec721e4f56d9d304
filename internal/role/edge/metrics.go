package edge

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftwood.example/driftwood/internal/role/edge/feed"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/stream"
	"driftwood.example/driftwood/internal/role/edge/tree"
)

type metrics struct {
	stream.Metrics
	races                     prometheus.Counter
	refusals, renders, asked  *prometheus.CounterVec
	consumers, source, cached *prometheus.GaugeVec
	children, behind, delay   prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	with := promauto.With(registerer)
	opts := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Namespace: "driftwood", Subsystem: "edge", Name: name, Help: help}
	}
	counter := func(name, help string) prometheus.CounterOpts { return prometheus.CounterOpts(opts(name, help)) }
	gauge := func(name, help string) prometheus.GaugeOpts { return prometheus.GaugeOpts(opts(name, help)) }
	m := &metrics{
		Metrics: stream.Metrics{
			Events:       with.NewCounter(counter("sent_events_total", "Events sent to consumers.")),
			Bytes:        with.NewCounter(counter("sent_bytes_total", "Bytes sent to consumers.")),
			HistoryBytes: with.NewCounter(counter("history_bytes_total", "Bytes sent to consumers that were behind the newest events in memory.")),
			Disconnects:  with.NewCounterVec(counter("disconnects_total", "Streams that ended."), []string{"reason"}),
		},
		races:     with.NewCounter(counter("hedges_total", "Times that the live feed was taken from a second edge too, because its source was late.")),
		refusals:  with.NewCounterVec(counter("refusals_total", "Requests refused before the upgrade."), []string{"error"}),
		consumers: with.NewGaugeVec(gauge("consumers", "Consumers by state. A late one is also live, and may be replaying."), []string{"state"}),
		source:    with.NewGaugeVec(gauge("feed_source", "1 for where the live feed comes from; all 0 while nobody reads it."), []string{"source"}),
		children:  with.NewGauge(gauge("children", "Edges and followers that take the live feed from this one.")),
		behind:    with.NewGauge(gauge("feed_lag_seconds", "How long the edge has lacked an event that it knows of.")),
		delay:     with.NewGauge(gauge("live_delay_seconds", "From learning of an event to writing it, beyond the pause between writes.")),
		cached:    with.NewGaugeVec(gauge("cache_bytes", "Size of the events that are held ready to send."), []string{"place"}),
		asked:     with.NewCounterVec(counter("asked_blocks_total", "Blocks that another edge was asked to compress."), []string{"outcome"}),
		renders:   with.NewCounterVec(counter("rendered_events_total", "Events turned into JSON or compressed. Consumers share the work."), []string{"form"}),
	}
	m.Disconnects.WithLabelValues(stream.Unreadable) // an alert sees the first only as a rise from 0
	return m
}

func (m *metrics) rendered(form render.Form, events int) {
	m.renders.WithLabelValues(form.String()).Add(float64(events))
}

func (m *metrics) observe(all pace.Census, children int, status feed.Status, memory, files int64) {
	for state, count := range map[string]int{"live": all.Live, "late": all.Late, "replaying": all.Laggards, "stalled": all.Stalled} {
		m.consumers.WithLabelValues(state).Set(float64(count))
	}
	var stores, parent float64
	if status.Source != tree.Stores {
		parent = 1
	} else if status.Running {
		stores = 1
	}
	m.source.WithLabelValues("stores").Set(stores)
	m.source.WithLabelValues("parent").Set(parent)
	m.children.Set(float64(children))
	m.behind.Set(status.Behind.Seconds())
	m.delay.Set(all.Delay().Seconds())
	m.cached.WithLabelValues("memory").Set(float64(memory))
	m.cached.WithLabelValues("disk").Set(float64(files))
}
