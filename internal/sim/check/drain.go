package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/record"
)

// caughtUpWithin is the latency, in microseconds, that shows a host to have caught up.
const caughtUpWithin = 1e6

// inFlight is how long before an outage a commit may have been due and still be caught by it.
var inFlight = 2 * time.Second.Microseconds()

// Drain describes how the relay worked off one backlog of healthy hosts. Its times are seconds from the relay's start,
// or from the first requestCrawl for the backlog that a scenario begins with.
type Drain struct {
	// At is the time of that start, from the start of the load.
	At         float64 `json:"at"`
	Commits    int     `json:"commits"`
	FirstEvent float64 `json:"first_event_s"`
	// AllConnected is -1 if that was not seen.
	AllConnected float64 `json:"all_connected_s"`
	CaughtUp     float64 `json:"caught_up_s"`
	// Rate is in commits a second from the first event to the last. SteadyRate leaves out the first and last tenth of them.
	Rate       float64 `json:"per_s"`
	SteadyRate float64 `json:"steady_per_s"`
	// MeanwhileP99 is that of the worst 10 s, for hosts that had caught up while others had not.
	MeanwhileP99 Latency `json:"caught_up_hosts_p99_ms"`
	// The lag is behind the first consumer, of all that must keep up.
	LagP50 Latency `json:"consumer_lag_p50_ms"`
	LagP99 Latency `json:"consumer_lag_p99_ms"`
	LagMax Latency `json:"consumer_lag_max_ms"`

	// untimed is the span whose commits are left out of the run's latencies.
	untimed consumer.Span
	// span is from the start until the hosts had caught up.
	span consumer.Span
}

func (d Drain) covers(scheduled int64) bool {
	return scheduled >= d.untimed.From && scheduled < d.untimed.To
}

// stops returns, in order, the times when the feed may stand still. The directory's count only for latency.
func (h *history) stops() []consumer.Span {
	stops := slices.Clone(h.Outages)
	for _, m := range h.Scenario.Misbehaviour {
		if h.Scenario.Expect.WaitsForDirectory && m.Kind == "directory" && m.Variant == "down" {
			stops = append(stops, consumer.Span{From: h.Start + m.At.Microseconds(), To: h.Start + (m.At + m.For).Microseconds()})
		}
	}
	slices.SortFunc(stops, func(a, b consumer.Span) int { return cmp.Compare(a.From, b.From) })
	return stops
}

func (h *history) measureDrains() []Drain {
	var drains []Drain
	if h.Scenario.Load.Backlog > 0 {
		drains = append(drains, h.measureDrain(h.Crawled, h.Start))
	}
	stops := h.stops()
	for i, outage := range stops {
		end := int64(never)
		if i+1 < len(stops) {
			end = stops[i+1].From
		}
		d := h.measureDrain(outage.To, end)
		d.untimed = consumer.Span{From: outage.From - inFlight, To: min(end, outage.To+int64(d.CaughtUp*1e6))}
		drains = append(drains, d)
	}
	return drains
}

// measureDrain looks at the commits that arrived between the relay's start and end.
func (h *history) measureDrain(start, end int64) Drain {
	since := func(moment int64) float64 { return float64(moment-start) / 1e6 }
	d := Drain{At: float64(start-h.Start) / 1e6, AllConnected: -1}
	if moment := min(h.lastSubscription(start, end), h.seenConnected(start, end)); moment != never {
		d.AllConnected = since(moment)
	}
	var arrivals []int64
	var timely []delivery
	// caughtUp holds, by host, when its first timely commit was due.
	caughtUp, last := map[uint32]int64{}, start
	for _, e := range h.events {
		if e.Kind != record.Commit || e.source == nil || e.arrived < start || e.arrived >= end || !h.hosts[e.source.Host].Healthy() {
			continue
		}
		arrivals = append(arrivals, e.arrived)
		from, hasCaughtUp := caughtUp[e.source.Host]
		switch due := h.scheduled(e.source); {
		case e.source.Untimed && due >= h.Start:
		case hasCaughtUp && due >= from:
			timely = append(timely, e)
		case due >= start && e.arrived-due < caughtUpWithin:
			caughtUp[e.source.Host] = due
			timely = append(timely, e)
		default:
			last = max(last, e.arrived)
		}
	}
	slices.Sort(arrivals)
	arrivals = arrivals[:sort.Search(len(arrivals), func(i int) bool { return arrivals[i] > last })]
	d.Commits = len(arrivals)
	if d.Commits == 0 {
		return d
	}
	d.FirstEvent, d.CaughtUp, d.span = since(arrivals[0]), since(last), consumer.Span{From: start, To: last}
	d.Rate, d.SteadyRate = rateOf(arrivals), rateOf(arrivals[d.Commits/10:d.Commits-d.Commits/10])
	meanwhile := recorder{series: make(series, (last-start)/1e6+1)}
	for _, e := range timely {
		if due := h.scheduled(e.source); due < last {
			meanwhile.add(int32((due-start)/1e6), e.arrived-due)
		}
	}
	meanwhile.release()
	d.MeanwhileP99 = meanwhile.series.summary().WorstP99
	return d
}

// lastSubscription returns a moment between start and end by which every healthy host had got a subscriber, or never.
// The ledger holds only a host's first and last subscription, so a later move between nodes makes the answer late.
func (h *history) lastSubscription(start, end int64) int64 {
	latest := start
	for _, host := range h.hosts {
		moment := host.FirstConnected - h.HostClocks[host.Index]
		if moment < start {
			moment = host.LastConnected - h.HostClocks[host.Index]
		}
		if !host.Healthy() {
			continue
		}
		if moment < start || moment >= end {
			return never
		}
		latest = max(latest, moment)
	}
	return latest
}

// seenConnected returns the first census between start and end in which every host had a new subscriber, or never.
func (h *history) seenConnected(start, end int64) int64 {
	var before Census
	for _, c := range h.Censuses {
		if hosts := int64(len(h.hosts)); c.At < start {
			before = c
		} else if c.At < end && c.Connected >= hosts && c.Connections-before.Connections >= hosts {
			return c.At
		}
	}
	return never
}

func rateOf(arrivals []int64) float64 {
	return float64(len(arrivals)) * 1e6 / float64(max(1000, arrivals[len(arrivals)-1]-arrivals[0]))
}
