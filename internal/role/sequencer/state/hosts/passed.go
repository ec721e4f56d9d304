package hosts

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A host that goes back to within a dropped backlog is read again from its oldest event, since any seq may be a new event's by then.
// Only their dates tell the dropped ones. This needs Version9.

// passed is the end of a host's last dropped backlog. Micros is by the host's own clock, so a slow one costs no later event.
type passed struct {
	Through, Micros int64
	Until           time.Duration // log time, for a clock that has stopped
}

func (m *Machine) notePassed(h *Row, d *control.Drop) {
	if d.Micros != 0 && m.Reached(model.Version9) {
		h.Passed = &passed{d.Through, min(d.Micros, m.At.UnixMicro()), m.Totals.Now + model.ReplayWindow}
	}
}

// WasPassed reports an event that was dropped, or relayed before that.
func (m *Machine) WasPassed(h *Row, c *model.Claim) bool {
	p := h.Passed
	if p == nil || c.HostSeq <= 0 || c.HostSeq > p.Through || m.Totals.Now >= p.Until {
		return false
	}
	micros := max(m.microsOf(c), c.Time) // the end is dated by its event's time, which a new commit's rev may lag
	return micros != 0 && micros <= p.Micros
}

// microsOf is the date that an event bears, or 0.
func (m *Machine) microsOf(c *model.Claim) int64 {
	if rev := c.Head.Rev; rev != 0 && (!model.IsCounter(rev) || !m.Reached(model.Version9)) {
		return rev.Time().UnixMicro()
	}
	return c.Time
}
