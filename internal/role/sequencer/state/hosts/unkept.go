package hosts

import (
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// unkept spans the revs of a host's commits that were refused for accounts with no row, and were not set aside.
// Anyone can make such accounts up, so this is all that is stored of them.
type unkept struct{ Lowest, Highest tid.TID }

// NoteUnkept takes the rev of such a commit.
func (m *Machine) NoteUnkept(h *Row, rev tid.TID) {
	if !m.Reached(model.Version8) || h.MayNotHaveKept(rev) {
		return
	}
	span := unkept{rev, rev}
	if h.Unkept != nil {
		span = unkept{min(h.Unkept.Lowest, rev), max(h.Unkept.Highest, rev)}
	}
	h.Unkept, m.dirty.settings[h] = &span, true
}

// MayNotHaveKept reports a rev that such a commit may have had.
func (h *Row) MayNotHaveKept(rev tid.TID) bool {
	return h.Unkept != nil && h.Unkept.Lowest <= rev && rev <= h.Unkept.Highest
}
