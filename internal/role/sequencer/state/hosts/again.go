package hosts

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// A lost history had read a host further than the restored cursor when it dropped its backlog, took it down or removed it.
// So each of those waits in the policy until the host has been read that far again. The host may have reset its seqs
// before or since, so no cursor is moved by its number alone.

// removalPatience is for how long a host that was removed may take to replay.
const removalPatience = time.Hour

// DropAgain is for the drop of a backlog, which may be a takedown's.
func (m *Machine) DropAgain(name string, span model.DroppedSpan) {
	switch h := m.admittedHost(name); {
	case h == nil, m.endTakedownsDrop(name, span):
	case h.Position.Cursor == model.Live:
		m.skipTo(h, span.Through, span.Digest)
	default:
		span.SoFar = false
		m.awaitDrop(h, span, 0)
	}
}

// TakeDownAgain is for the drop with which a takedown begins.
func (m *Machine) TakeDownAgain(name string, span model.DroppedSpan) {
	h := m.admittedHost(name)
	if h == nil || !h.Banned || slices.Contains(m.Policy.Dropping, name) {
		return
	}
	if i := slices.IndexFunc(m.Policy.Drops, removalOf(name)); i >= 0 { // the takedown made it known again, with no cursor
		span.From = m.Policy.Drops[i].From
		m.keep(name)
	}
	if h.Position.Cursor == model.Live || h.AddedByBan || span.From.Cursor <= 0 {
		_ = m.DropBacklog(name) // the host is there
		return
	}
	span.SoFar = true
	m.awaitDrop(h, span, 0)
	m.goOnDropping(name)
}

// RemoveAgain is for a removal.
func (m *Machine) RemoveAgain(name string, span model.DroppedSpan) {
	if h := m.admittedHost(name); h != nil {
		m.awaitDrop(h, span, m.Totals.Now+removalPatience)
	}
}

func removalOf(name string) func(ledger.HostDrop) bool {
	return func(d ledger.HostDrop) bool { return d.Host == name && d.RemoveBy != 0 }
}

// keep is for a host that is added again.
func (m *Machine) keep(name string) {
	m.setDrops(slices.DeleteFunc(slices.Clone(m.Policy.Drops), removalOf(name)))
}

func (m *Machine) setDrops(drops []ledger.HostDrop) {
	if !slices.Equal(drops, m.Policy.Drops) {
		m.Policy.Drops, m.PolicyChanged = orNil(drops), true
	}
}

func (m *Machine) awaitDrop(h *Row, span model.DroppedSpan, removeBy time.Duration) {
	placed := h.Position.Epoch == span.From.Epoch && h.Position.Digest != 0
	m.setDrops(append(slices.Clip(m.Policy.Drops), ledger.HostDrop{Host: h.Name, DroppedSpan: span, Placed: placed, RemoveBy: removeBy}))
	m.ReachDrops(nil)
}

// isDropped goes by its date for an event that may be of a later stream.
func (m *Machine) isDropped(d *ledger.HostDrop, c *model.Claim) bool {
	micros := m.microsOf(c)
	return d.RemoveBy == 0 && d.From.Cursor < c.HostSeq && c.HostSeq <= d.Through && (d.Placed && c.Epoch == d.From.Epoch || micros != 0 && micros <= d.Micros)
}

// VoidDropped returns a batch whose claims in such drops are of no assignment.
func (m *Machine) VoidDropped(b *model.Batch) *model.Batch {
	if len(m.Policy.Drops) == 0 {
		return b
	}
	voided := *b
	voided.Claims = slices.Clone(b.Claims)
	for _, d := range m.Policy.Drops {
		h := m.byName[d.Host]
		for i := 0; h != nil && i < len(b.Claims); i++ {
			if c := &voided.Claims[i]; c.Host == h.ID && m.isDropped(&d, c) {
				c.Assignment = h.Assignment - 1
			}
		}
	}
	return &voided
}

// ReachDrops carries out those that are due, after some claims were judged.
func (m *Machine) ReachDrops(claims model.Claims) {
	m.setDrops(slices.DeleteFunc(slices.Clone(m.Policy.Drops), func(d ledger.HostDrop) bool {
		h := m.admittedHost(d.Host)
		return h == nil || !d.SoFar && m.reach(h, &d, claims)
	}))
}

func (m *Machine) reach(h *Row, d *ledger.HostDrop, claims model.Claims) (done bool) {
	at := h.Position
	brought := func(match func(*model.Claim) bool) bool {
		return slices.ContainsFunc(claims, func(c model.Claim) bool { return c.Host == h.ID && c.Epoch == at.Epoch && match(&c) })
	}
	exact := at.Cursor == d.From.Cursor && at.Digest == d.From.Digest
	// Until it brings an event, the cursor may be that of a stream which is gone.
	passed := at.Cursor >= d.From.Cursor && brought(func(*model.Claim) bool { return true })
	switch {
	case d.RemoveBy != 0 && (exact || passed || m.Totals.Now >= d.RemoveBy):
		_ = m.RemoveForOperator(h.Name) // one that was banned since stays
	case d.RemoveBy != 0:
		return false
	case passed && at.Cursor >= d.Through:
		m.skipTo(h, at.Cursor, at.Digest)
	case exact, passed && brought(func(c *model.Claim) bool { return m.isDropped(d, c) }):
		m.skipTo(h, d.Through, d.Digest)
	default:
		return false
	}
	return true
}
