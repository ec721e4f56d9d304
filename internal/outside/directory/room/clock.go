package room

import (
	"slices"
	"time"
)

// clock guesses how far the directory's is ahead of ours. A wrong guess can only make the relay wary, or leave a cut to the probes.
type clock struct {
	leads []time.Duration // each is too low, by the age of a page's newest entry
}

const keptLeads = 16

func (c *clock) note(page Page) {
	if !page.Newest.IsZero() {
		c.leads = append(c.leads[max(len(c.leads)-keptLeads+1, 0):], page.Newest.Sub(page.Asked.Add(page.Took)))
	}
}

// ours returns the latest moment by our clock that a date can mean. It passes over the highest lead, which one wrong date could have set.
func (c *clock) ours(date time.Time) (_ time.Time, known bool) {
	if len(c.leads) < 2 {
		return time.Time{}, false
	}
	return date.Add(-slices.Sorted(slices.Values(c.leads))[len(c.leads)-2]), true
}
