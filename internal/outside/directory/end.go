package directory

import (
	"slices"
	"time"
)

// Directories end pages where they like, so no length shows the feed's end. Only an answer with no news does.
// A busy feed has news in every answer. So it is asked for what lies beyond a ceiling: a seq or a date that it should
// not have reached yet. If it has nothing there, an operation that reaches the ceiling follows all that it had then.
// A date is only a label in this. A wrong clock costs requests and time, and lets nothing through.

const (
	// leastPageLimit is the fewest entries at which a page is suspected of being full.
	leastPageLimit = 10
	// The look ahead follows so many pages that seem full, or five that do not.
	chasedPages, shortPageWeight = 25, 5
)

// placeAfter returns where to read on after a page, and whether that is any further.
func placeAfter(after position, page []entry) (_ position, further bool) {
	if len(page) == 0 {
		return after, false
	}
	end := page[len(page)-1].position()
	// The rest of a page's last millisecond may be on the next page.
	if end.byTime() && end.Millis-1 > after.Millis {
		end = end.plus(-1)
	}
	return end, end.minus(after) > 0
}

// pager guesses which pages are full. That chooses the next request, and proves nothing.
type pager struct{ longest int }

func (p *pager) seemsFull(page []entry) bool {
	p.longest = max(p.longest, len(page))
	return len(page) >= max(p.longest, leastPageLimit)
}

// mayBeCut reports a page of repeats that could have had no room for news. It comes before seemsFull.
func (p *pager) mayBeCut(page []entry) bool {
	return len(page) >= min(max(p.longest, 2), leastPageLimit)
}

// ceiling is a place beyond which the feed had nothing when it was asked.
type ceiling struct {
	position
	asked time.Time
}

// reachedBy takes the last seq and the latest date that have been read.
func (c ceiling) reachedBy(read position) bool {
	if c.byTime() {
		return read.Millis > c.Millis
	}
	return read.Seq >= c.Seq
}

// chase is a round trip that takes more than one request.
type chase struct {
	begun    bool
	pages    int
	weight   int  // of the pages since the last look ahead
	full     bool // the last page seemed so
	ceilings []ceiling
	// The feed had outrun so many looks ahead, and so many since the last page.
	misses, missesInRow int
}

// page takes one with news.
func (c *chase) page(seemsFull bool) {
	c.weight++
	if !seemsFull {
		c.weight += shortPageWeight - 1
	}
	c.pages, c.begun, c.full, c.missesInRow = c.pages+1, true, seemsFull, 0
}

// looked takes the outcome of a look ahead.
func (c *chase) looked(at ceiling, outrun bool) {
	c.begun, c.weight = true, 0
	if outrun {
		c.misses, c.missesInRow = c.misses+1, c.missesInRow+1
	} else {
		c.ceilings = append(c.ceilings, at)
	}
}

// inBacklog reports that the pages so far have probably been cut, and so say little of where the feed ends.
func (c *chase) inBacklog() bool { return c.full || c.pages > 2 }

// last is zero if there is none.
func (c *chase) last() ceiling {
	if len(c.ceilings) == 0 {
		return ceiling{}
	}
	return c.ceilings[len(c.ceilings)-1]
}

// looksAhead reports whether to try a ceiling. That also lowers one which a burst has put minutes away.
func (c *chase) looksAhead(at, ahead position, busy bool) bool {
	last := c.last()
	switch {
	case c.weight < chasedPages && (!busy || c.inBacklog() || c.missesInRow > 1):
		return false
	case last.asked.IsZero():
		return true
	case last.byTime() || ahead.byTime():
		return c.weight >= chasedPages
	}
	return c.weight > 0 && last.minus(at) > 2*ahead.minus(at)
}

// reached returns the newest ceiling that has been, or the zero value.
func (c *chase) reached(read position) ceiling {
	for _, ceiling := range slices.Backward(c.ceilings) {
		if ceiling.reachedBy(read) {
			return ceiling
		}
	}
	return ceiling{}
}
