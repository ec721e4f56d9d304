package hosts

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// The policy's lists are replaced, never edited, because queries hand them out.

// Ruled is what rulings have made of a host.
type Ruled struct {
	Stranger      bool
	Added, Banned bool
	// Cursorless is set from its takedown until its backlog is given an end.
	Cursorless bool
	Read       model.StreamPosition // of the last event that was judged
}

// Shows reports whether a ruling of some kind is in force.
func (s Ruled) Shows(kind model.RulingKind) bool {
	return kind == model.RuledHost && s.Added || kind == model.RuledHostBan && s.Banned || kind == model.RuledDrop && s.Cursorless
}

// Ruled is zero for a name that is no host of this relay.
func (m *Machine) Ruled(name string) Ruled {
	h := m.admittedHost(name)
	if h == nil {
		return Ruled{}
	}
	s := Ruled{Added: !h.AddedByBan && !slices.ContainsFunc(m.Policy.Drops, removalOf(name)), Stranger: h.Stranger, Banned: h.Banned, Cursorless: h.Banned && h.Position.Dropped(), Read: h.Position}
	if h.Claimed.Epoch == h.Position.Epoch && h.Claimed.Cursor > h.Position.Cursor {
		s.Read = h.Claimed
	}
	return s
}

// HostRuled is Machine.Ruled.
func (q Queries) HostRuled(name string) Ruled {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	return q.m.Ruled(name)
}

// Drop is DropThrough, and notes whether a takedown has more to drop.
func (m *Machine) Drop(d *control.Drop) error {
	if m.endTakedownsDrop(d.Host, model.DroppedSpan{Through: d.Through, Digest: d.Digest, Micros: m.At.UnixMicro(), SoFar: d.SoFar}) {
		return nil
	}
	return m.DropThrough(d)
}

// endTakedownsDrop reports whether that is one which the host has yet to be read up to.
func (m *Machine) endTakedownsDrop(name string, end model.DroppedSpan) bool {
	i := slices.IndexFunc(m.Policy.Drops, func(d ledger.HostDrop) bool { return d.Host == name && d.SoFar })
	if i >= 0 {
		m.Policy.Drops, m.PolicyChanged = slices.Clone(m.Policy.Drops), true
		end.From = m.Policy.Drops[i].From
		m.Policy.Drops[i].DroppedSpan = end
	}
	if !end.SoFar {
		m.EndDropping(name)
	} else if m.Ruled(name).Cursorless {
		m.goOnDropping(name)
	}
	return i >= 0
}

func (m *Machine) goOnDropping(name string) {
	m.Policy.Dropping, m.PolicyChanged = append(model.Without(m.Policy.Dropping, name), name), true
}

// EndDropping has a host's later events relayed once its ban is lifted.
func (m *Machine) EndDropping(name string) {
	if slices.Contains(m.Policy.Dropping, name) {
		m.Policy.Dropping, m.PolicyChanged = orNil(model.Without(m.Policy.Dropping, name)), true
		m.setDrops(slices.DeleteFunc(slices.Clone(m.Policy.Drops), func(d ledger.HostDrop) bool { return d.Host == name && d.SoFar && d.Through == model.Endless }))
		m.Policy.Drops = slices.Clone(m.Policy.Drops)
		for i := range m.Policy.Drops {
			d := &m.Policy.Drops[i]
			d.SoFar = d.SoFar && d.Host != name
		}
	}
}

// orNil gives an empty list as it is loaded.
func orNil[T any](list []T) []T { return append([]T(nil), list...) }
