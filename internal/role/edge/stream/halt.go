package stream

import "driftwood.example/driftwood/internal/atproto/event"

// SetHalt says why no event gets a seq, or with "" that they do. Calls must not overlap.
func (h *Hub) SetHalt(cause string) {
	if cause == h.haltCause() {
		return
	}
	h.halt.Store(&cause)
	for _, c := range h.streaming() {
		c.seat.Rouse()
	}
}

func (h *Hub) haltCause() string {
	if cause := h.halt.Load(); cause != nil {
		return *cause
	}
	return ""
}

// reportHalt tells a consumer that has every event why no more come, and then that they come again.
func (c *Consumer) reportHalt(atHead bool) error {
	switch cause := c.hub.haltCause(); {
	case cause == c.toldHalt || cause != "" && !atHead:
		return nil
	case cause == "":
		c.toldHalt = ""
		return c.notify(event.Info, "FeedResumed", "events flow again")
	default:
		c.toldHalt = cause
		return c.notify(event.Info, "FeedHalted", "new events wait, because "+cause)
	}
}
