package members

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A restore forgets every member, but a store may still have files. So each is awaited, with no time limit, until it
// joins, a new node takes its address, or an operator removes it. One that has moved is listed at each of its addresses.
// The list is replaced, never edited, because views hand it out.

// await adds the stores that a restore forgets.
func (m *Machine) await(stores []model.Node) {
	awaited := slices.Clone(m.Totals.Awaited)
	for _, n := range stores {
		if store := (model.AwaitedStore{ID: n.ID, Addr: n.Addr}); !slices.Contains(awaited, store) && !slices.Contains(m.Policy.Removed, n.ID) {
			awaited = append(awaited, store)
		}
	}
	m.Totals.Awaited, m.Totals.RestoredHead, m.Totals.ViewVersion = awaited, m.Totals.Head, m.Totals.Applied
}

// welcome ends the wait for a node that joins, and for those that it replaces. The list shows of a store that it has only moved.
func (m *Machine) welcome(n *model.Node) {
	moved := m.Totals.Awaited.Has(n.ID) && !slices.Contains(m.Totals.Awaited, model.AwaitedStore{ID: n.ID, Addr: n.Addr})
	m.stopAwaiting(func(s model.AwaitedStore) bool { return s.ID == n.ID || m.replaces(n, s.ID, s.Addr) && !moved })
}

func (m *Machine) stopAwaiting(match func(model.AwaitedStore) bool) {
	if t := &m.Totals; slices.ContainsFunc(t.Awaited, match) {
		t.Awaited, t.ViewVersion = slices.DeleteFunc(slices.Clone(t.Awaited), match), t.Applied
		if len(t.Awaited) == 0 {
			t.Awaited = nil // as it is loaded
		}
	}
}

// NoteRestoredVoters keeps those of an earlier restore that has had none since.
func (m *Machine) NoteRestoredVoters() {
	var voters []model.NodeID
	for _, n := range m.All() {
		if n.Voter {
			voters = append(voters, n.ID)
		}
	}
	if voters != nil {
		m.Totals.RestoredVoters = voters
	}
}
