package directory

import "time"

// Directories end pages where they like, so no length shows the feed's end. Only an answer with no news does.
// A busy feed has news in every answer. It is asked beyond its end, and read up to there once it has grown so far.

const (
	// leastPageLimit is the fewest entries at which a page is suspected of being full.
	leastPageLimit = 10
	// The look ahead follows so many pages that seem full, or three that do not.
	chasedPages, shortPageWeight = 15, 5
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
	p.longest = max(p.longest, len(page), leastPageLimit)
	return len(page) == p.longest
}

// chase is a round trip's run of pages with news.
type chase struct {
	weight int
	stride int64
	misses int64 // looks ahead that the feed had outrun
	// The feed had nothing beyond ceiling at asked, unless that is zero.
	ceiling position
	asked   time.Time
}

// page takes one that has moved the place by a span.
func (c *chase) page(span int64, seemsFull bool) {
	if c.weight++; !seemsFull {
		c.weight += shortPageWeight - 1
	}
	c.stride = (2 + c.misses) * span
}

// looksAhead also lowers a ceiling, which a burst can have put minutes away.
func (c *chase) looksAhead(at position) bool {
	return c.weight >= chasedPages && (c.asked.IsZero() || c.ceiling.minus(at) > 2*c.stride)
}

func (c *chase) reached(at position) bool { return !c.asked.IsZero() && at.minus(c.ceiling) >= 0 }
