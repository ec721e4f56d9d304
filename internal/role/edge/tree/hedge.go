package tree

import "time"

const (
	// HedgeAfter is how long the standby may have had an event that the source has not sent.
	HedgeAfter = 10 * time.Millisecond
	// A hedge doubles what an edge takes in, and its own link may be the cause. So it may
	// last maxHedge at a stretch, and one part in hedgeEvery of the time.
	maxHedge   = 2 * time.Second
	hedgeEvery = 5
	minHedge   = 100 * time.Millisecond
)

// Hedge decides when an edge takes the feed from its standby as well as from its source.
type Hedge struct {
	on   bool
	used time.Duration
	at   time.Time
}

// Observe takes whether the source is HedgeAfter behind the standby, and reports whether to hedge.
func (h *Hedge) Observe(now time.Time, late bool) bool {
	elapsed := min(now.Sub(h.at), hedgeEvery*maxHedge)
	if h.on {
		h.used += elapsed
	}
	h.at, h.used = now, max(0, h.used-elapsed/hedgeEvery)
	limit := maxHedge
	if !h.on {
		limit -= minHedge
	}
	h.on = late && h.used < limit
	return h.on
}
