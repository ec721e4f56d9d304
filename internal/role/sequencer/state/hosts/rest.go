package hosts

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// All of a host's accounts wait while its stream is read again. So a rest follows, of twice the time that the reading took,
// and the next reading serves every account that has asked meanwhile. This needs Version9.

// Logs are replayed by these bounds, so they must not change.
const shortestRest, longestRest = 10 * time.Second, time.Minute

// reading is the last time that a host was set back. Its times are the log's.
type reading struct {
	Began, RestsUntil time.Duration
	// Through is where the cursor was before, and zero once it is there again.
	Through model.StreamPosition
}

// RestsUntil is when the host may next be set back for an account that is due at a log time. One that was due when the last reading began joins that.
func (h *Row) RestsUntil(due time.Duration) time.Duration {
	if h.Reading == nil || due <= h.Reading.Began {
		return 0
	}
	return h.Reading.RestsUntil
}

func (m *Machine) beginReading(h *Row) {
	if !m.Reached(model.Version9) {
		return
	}
	r, now := orZero(h.Reading), m.Totals.Now
	if now >= r.RestsUntil {
		r = reading{Began: now, RestsUntil: now + shortestRest}
	}
	if !r.Through.Covers(h.Position) {
		r.Through = h.Position
	}
	h.Reading, m.dirty.settings[h] = &r, true
}

// followReading counts the rest from the reading's last progress, so that one which stands still ends too.
func (m *Machine) followReading(h *Row, to model.StreamPosition) {
	r, now := orZero(h.Reading), m.Totals.Now
	if r.Through == (model.StreamPosition{}) || to == h.Position {
		return
	}
	r.RestsUntil = now + min(max(2*(now-r.Began), shortestRest), longestRest)
	if to.Epoch != r.Through.Epoch || to.Cursor >= r.Through.Cursor {
		r.Through = model.StreamPosition{}
	}
	h.Reading, m.dirty.settings[h] = &r, true
}
