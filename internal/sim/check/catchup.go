package check

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/sim/consumer"
)

// CatchUp describes how a consumer that started from a cursor during the load reached the head.
type CatchUp struct {
	Name       string  `json:"name"`
	FirstEvent Latency `json:"first_event_ms"`
	// Seconds is the time until it was within a second of the witness, or to its last event. Events counts those that it
	// passed meanwhile, whether its filter wanted them or not.
	Seconds float64 `json:"seconds"`
	Events  int     `json:"events"`
	Rate    float64 `json:"events_per_s"`
	// Reached says that it got there before the witness had the run's last event.
	Reached bool `json:"reached_the_head"`
}

// measureCatchUps returns the slowest first.
func (h *history) measureCatchUps() (all []CatchUp) {
	for _, r := range h.Records {
		if r.Spec.Join > 0 && r.After >= 0 && r.Spec.ReadRate == 0 && r.Frames > 0 && len(h.events) > 0 {
			all = append(all, h.measureCatchUp(r))
		}
	}
	slices.SortFunc(all, func(a, b CatchUp) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return all
}

func (h *history) measureCatchUp(r *consumer.Record) CatchUp {
	c := CatchUp{Name: r.Spec.Name, FirstEvent: Latency(time.Duration(r.FirstAt-r.Dialled) * time.Microsecond)}
	first, level, before := h.indexAfter(r.First-1), false, int64(0)
	var wanted []int32
	if r.Spec.Filtered() {
		wanted = h.wantedAfter(r.Spec.Filter(), r.First-1)
	}
	h.eachArrival(r, func(from, last int, arrived int64) {
		// A narrow consumer may get nothing for long after it has caught up. It had, if its next event was not yet a second old.
		if next, _ := slices.BinarySearch(wanted, int32(from)); !level && before > 0 && next < len(wanted) && before-h.events[wanted[next]].arrived < caughtUpWithin {
			level, c.Reached = true, before <= h.events[len(h.events)-1].arrived
		}
		if before = arrived; level {
			return
		}
		c.Seconds, c.Events = float64(max(1000, arrived+r.Clock-r.Dialled))/1e6, last-first+1
		level = arrived-h.events[last].arrived < caughtUpWithin
		c.Reached = level && arrived <= h.events[len(h.events)-1].arrived
	})
	if c.Events > 0 {
		c.Rate = float64(c.Events) / c.Seconds
	}
	return c
}
