package hosts

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// The policy's lists are replaced, never edited, because queries hand them out.

// Standing is what rulings have made of a host.
type Standing struct {
	Added, Banned bool
	// Cursorless is set from its takedown until its backlog is given an end.
	Cursorless bool
	Read       int64 // the highest seq that was judged
}

// Shows reports whether a ruling of some kind is in force.
func (s Standing) Shows(kind model.RulingKind) bool {
	return kind == model.RuledHost && s.Added || kind == model.RuledHostBan && s.Banned || kind == model.RuledDrop && s.Cursorless
}

// Standing is zero for a name that is no host of this relay.
func (m *Machine) Standing(name string) Standing {
	h := m.admittedHost(name)
	if h == nil {
		return Standing{}
	}
	s := Standing{Added: !h.AddedByBan, Banned: h.Banned, Cursorless: h.Banned && h.Position.Dropped(), Read: h.Position.Cursor}
	if h.Claimed.Epoch == h.Position.Epoch {
		s.Read = max(s.Read, h.Claimed.Cursor)
	}
	return s
}

// HostStanding is Machine.Standing.
func (q Queries) HostStanding(name string) Standing {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	return q.m.Standing(name)
}

// Drop is DropThrough, and notes whether a takedown has more to drop.
func (m *Machine) Drop(d *control.Drop) error {
	if !d.SoFar {
		m.EndDropping(d.Host)
	} else if m.Standing(d.Host).Cursorless {
		m.Policy.Dropping, m.PolicyChanged = append(model.Without(m.Policy.Dropping, d.Host), d.Host), true
	}
	return m.DropThrough(d)
}

// EndDropping has a host's later events relayed once its ban is lifted.
func (m *Machine) EndDropping(name string) {
	if slices.Contains(m.Policy.Dropping, name) {
		m.Policy.Dropping, m.PolicyChanged = orNil(model.Without(m.Policy.Dropping, name)), true
	}
}

// orNil gives an empty list as it is loaded.
func orNil[T any](list []T) []T { return append([]T(nil), list...) }

// DropAgain is for a drop of a history that was lost. What that had read before it is first read again.
func (m *Machine) DropAgain(name string, span model.DroppedSpan) {
	switch h := m.admittedHost(name); {
	case h == nil:
	case h.Position.Cursor != model.Live && h.Position.Cursor < span.After:
		m.Policy.Drops, m.PolicyChanged = append(slices.Clip(m.Policy.Drops), ledger.HostDrop{Host: name, DroppedSpan: span, Read: h.Position.Cursor}), true
	default:
		_ = m.Drop(&control.Drop{Host: name, From: model.StreamPosition{Epoch: h.Position.Epoch}, Through: span.Through, Digest: span.Digest, SoFar: span.SoFar}) // the host is there
	}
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
			if c := &voided.Claims[i]; c.Host == h.ID && d.After < c.HostSeq && c.HostSeq <= d.Through {
				c.Assignment = h.Assignment - 1
			}
		}
	}
	return &voided
}

// ReachDrops carries out those that their hosts have been read up to.
func (m *Machine) ReachDrops() {
	var left []ledger.HostDrop
	for _, d := range m.Policy.Drops {
		switch h := m.admittedHost(d.Host); {
		case h == nil || h.Position.Cursor < d.Read:
		case h.Position.Cursor >= d.Through:
			m.skipTo(h, h.Position.Cursor, h.Position.Digest)
		case h.Position.Cursor >= d.After:
			m.skipTo(h, d.Through, d.Digest)
		default:
			d.Read = h.Position.Cursor
			left = append(left, d)
		}
	}
	if !slices.Equal(left, m.Policy.Drops) {
		m.Policy.Drops, m.PolicyChanged = left, true
	}
}
