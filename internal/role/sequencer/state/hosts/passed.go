package hosts

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A host that goes back to within a dropped backlog is read again from its oldest event, since any seq may be a new event's by then.
// The relay has never read the dropped ones, so only their seqs and dates tell them, until the stream shows that it is another. This needs Version9.

// passed is a host's dropped backlog. Micros is by the host's own clock, so a slow one costs no later event.
type passed struct {
	Through, Micros int64
	Until           time.Duration // log time, for a clock that has stopped
	// After is the last event that was read before it, and Oldest the first that the host had at the drop. Either may be unknown.
	After, Oldest model.Mark `cbor:",omitzero"`
}

// notePassed comes before the cursor skips. A backlog that follows another joins it.
func (m *Machine) notePassed(h *Row, d *control.Drop) {
	if d.Micros == 0 || !m.Reached(model.Version9) {
		return
	}
	p := &passed{Through: d.Through, Micros: min(d.Micros, m.At.UnixMicro()), Until: m.Totals.Now + model.ReplayWindow, Oldest: d.Oldest}
	if !d.Reset {
		p.After = h.landmarks.Marks.LastRead(h.Position)
	}
	if earlier := h.Passed; earlier != nil && m.Totals.Now < earlier.Until && earlier.After.Seq < p.After.Seq {
		p.After = earlier.After
	}
	if p.After.Seq >= p.Through {
		p.After = model.Mark{}
	}
	h.Passed = p
}

// WasPassed takes each of a host's claims, and reports one for an event that was dropped.
func (m *Machine) WasPassed(h *Row, c *model.Claim) bool {
	p := h.Passed
	if p == nil || m.Totals.Now >= p.Until {
		return false
	}
	if p.After.IsBelied(c) || p.Oldest.IsBelied(c) {
		h.Passed, m.dirty.settings[h] = nil, true
		return false
	}
	micros := max(m.microsOf(c), c.Time) // the end is dated by its event's time, which a new commit's rev may lag
	return p.After.Seq < c.HostSeq && c.HostSeq <= p.Through && micros != 0 && micros <= p.Micros
}

// microsOf is the date that an event bears, or 0.
func (m *Machine) microsOf(c *model.Claim) int64 {
	if rev := c.Head.Rev; rev != 0 && (!model.IsCounter(rev) || !m.Reached(model.Version9)) {
		return rev.Time().UnixMicro()
	}
	return c.Time
}
