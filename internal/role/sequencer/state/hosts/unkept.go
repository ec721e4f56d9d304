package hosts

import (
	"cmp"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// unkept spans the revs of a host's commits that were refused for accounts with no row, and were not set aside.
// Anyone can make such accounts up, so this is all that is stored of them.
// Counters have their own span, since one with both kinds would cover all of the past.
type unkept struct {
	Dated, Counted revSpan
	// From is where the stream has the first of them that can be read again.
	From model.StreamPosition
}

// revSpan is empty while it is zero.
type revSpan struct{ Lowest, Highest tid.TID }

func (u *unkept) spanFor(rev tid.TID) *revSpan {
	if model.IsCounter(rev) {
		return &u.Counted
	}
	return &u.Dated
}

// FirstUnkept is zero for a host that has had no such commit.
func (h *Row) FirstUnkept() model.StreamPosition { return orZero(h.Unkept).From }

// NoteUnkept takes the rev of such a commit, and the new FirstUnkept.
func (m *Machine) NoteUnkept(h *Row, rev tid.TID, first model.StreamPosition) {
	if !m.Reached(model.Version8) {
		return
	}
	h.Unkept, m.dirty.settings[h] = new(orZero(h.Unkept)), true
	h.Unkept.From = first
	span := h.Unkept.spanFor(rev)
	span.Lowest, span.Highest = min(cmp.Or(span.Lowest, rev), rev), max(span.Highest, rev)
}

// MayNotHaveKept reports a rev that such a commit may have had.
func (h *Row) MayNotHaveKept(rev tid.TID) bool {
	if h.Unkept == nil || rev == 0 {
		return false
	}
	span := h.Unkept.spanFor(rev)
	return span.Lowest <= rev && rev <= span.Highest
}
