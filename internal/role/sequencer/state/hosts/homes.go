package hosts

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// MoveIn makes the row an account's home.
func (m *Machine) MoveIn(h *Row, did string) {
	m.Write.Visible.Set(ledger.Homes.ByHost(h.ID, did), nil)
}

// MoveOut undoes MoveIn. A candidate goes with its last account.
func (m *Machine) MoveOut(h *Row, did string) {
	m.Write.Visible.Delete(ledger.Homes.ByHost(h.ID, did))
	if h.IsCandidate() && m.Reached(model.Version5) {
		m.Expire(h)
	}
}

// inhabited reports whether the row is any account's home. Its count leaves out the deleted ones.
func (m *Machine) inhabited(h *Row) (found bool) {
	if h.Accounts > 0 || !m.Reached(model.Version5) {
		return h.Accounts > 0
	}
	m.Check(m.Write.Scan(ledger.Homes.ByHost(h.ID, ""), nil, func(_, _ []byte) (bool, error) {
		found = true
		return false, nil
	}))
	return found
}

// Tally is how many of a host's accounts are marked and held, and how many of their commits are parked.
type Tally struct{ Marked, Held, Parked int64 }

// Recount gives every row its true tally, and keeps a vacant one that has accounts from the next host.
func (m *Machine) Recount(tally func(model.HostID) Tally) {
	for _, h := range m.hosts {
		if h.Admission == vacant && m.inhabited(h) {
			m.setAdmission(h, removed)
		}
		if t := tally(h.ID); t != (Tally{h.Marked, h.Held, h.Parked}) {
			h.Marked, h.Held, h.Parked, m.dirty.progress[h] = t.Marked, t.Held, t.Parked, true
			m.changeHost(h)
		}
	}
}
