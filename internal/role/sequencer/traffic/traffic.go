// Package traffic adds up what hosts send. It has no clock and does no I/O, and no type is safe for concurrent use.
package traffic

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	buckets = 10
	leading = 10
)

// ByHost is the traffic of the hosts that had any.
type ByHost map[model.HostID]model.Traffic

// Add adds a multiple of t.
func (b ByHost) Add(id model.HostID, t model.Traffic, times int64) {
	b[id] = b[id].Plus(t, times)
	if b[id] == (model.Traffic{}) {
		delete(b, id)
	}
}

// Window holds the traffic of about the last control.TrafficWindow.
type Window struct {
	buckets   []ByHost // oldest first
	age, span time.Duration
	sum       ByHost
	live      liveRate
}

// NewWindow returns an empty window.
func NewWindow() *Window { return &Window{buckets: []ByHost{{}}, sum: ByHost{}} }

// Add takes the traffic of the time since the last call, and how many events got a seq. It is no sign of the live rate if the relay throttled it.
func (w *Window) Add(recent ByHost, sequenced int64, elapsed time.Duration, throttled bool) {
	w.span = min(w.span+elapsed, control.TrafficWindow)
	for w.age += elapsed; w.age > control.TrafficWindow/buckets; w.age -= control.TrafficWindow / buckets {
		w.buckets = append(w.buckets, ByHost{})
	}
	for ; len(w.buckets) > buckets; w.buckets = w.buckets[1:] {
		for id, t := range w.buckets[0] {
			w.sum.Add(id, t, -1)
		}
	}
	var total model.Traffic
	for id, t := range recent {
		w.buckets[len(w.buckets)-1].Add(id, t, +1)
		w.sum.Add(id, t, +1)
		total = total.Plus(t, +1)
	}
	if !throttled {
		w.live.add(total, sequenced, elapsed)
	}
}

// Forget drops what was sent under ids that have gone to other hosts.
func (w *Window) Forget(ids []model.HostID) {
	for _, id := range ids {
		delete(w.sum, id)
		for _, bucket := range w.buckets {
			delete(bucket, id)
		}
	}
}

// LiveRate is not known until there has been some time without a backlog.
func (w *Window) LiveRate() (_ control.LiveRate, known bool) { return w.live.mean() }

// Leaders ranks the hosts.
func (w *Window) Leaders(name func(model.HostID) string) control.Leaders {
	leaders := control.Leaders{
		NewAccounts: w.top(name, func(t model.Traffic) int64 { return t.NewAccounts }),
		Events:      w.top(name, func(t model.Traffic) int64 { return t.Events }),
		Bytes:       w.top(name, func(t model.Traffic) int64 { return t.Bytes }),
		Span:        w.span,
	}
	for _, t := range w.sum {
		leaders.Total = leaders.Total.Plus(t, +1)
	}
	return leaders
}

func (w *Window) top(name func(model.HostID) string, count func(model.Traffic) int64) (top []control.Leader) {
	for id, t := range w.sum {
		n := count(t)
		if n == 0 || len(top) == leading && n <= top[leading-1].Count {
			continue
		}
		if host := name(id); host != "" {
			top = append(top, control.Leader{Host: host, Count: n})
			slices.SortFunc(top, func(a, b control.Leader) int {
				return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Host, b.Host))
			})
			top = top[:min(len(top), leading)]
		}
	}
	return top
}

// In one window: 1,000 events or 10 MB a second. The example alert rules have the same figures.
const floodAccounts, floodEvents, floodBytes = 1000, 300_000, 3_000_000_000

// Flood is a host that sent unusually much.
type Flood struct {
	control.Leader
	Of string
}

// Floods picks the leaders that are worth a warning.
func Floods(leaders control.Leaders) (floods []Flood) {
	pick := func(of string, among []control.Leader, least int64) {
		for _, leader := range among {
			if leader.Count >= least {
				floods = append(floods, Flood{leader, of})
			}
		}
	}
	pick("new accounts", leaders.NewAccounts, floodAccounts)
	pick("events", leaders.Events, floodEvents)
	pick("bytes", leaders.Bytes, floodBytes)
	return floods
}
