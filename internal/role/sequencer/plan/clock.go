package plan

import (
	"cmp"
	"slices"
	"time"
)

// Time is the leader's own, unless that is far from the median of the nodes that are heard.
// Of two clocks the earlier counts, since only a time that is too early can be put right.
func (h *Heartbeats) Time(own, now time.Time) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	var times []time.Time
	for _, last := range h.last {
		if age := now.Sub(last.received); age < staleAfter {
			times = append(times, cmp.Or(last.Believed, last.Clock).Round(0).Add(age))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	if median := (len(times) - 1) / 2; len(times) > 1 && times[median].Sub(own).Abs() > maxSkew {
		return times[median]
	}
	return own
}
