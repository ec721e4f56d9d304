package debts

import (
	"cmp"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/entry"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// No import can find an active account of which no head is known. While records are kept it has a debt, until the
// node that reads its host has asked for its head. Before that it has a row in ledger.Headless, which becomes the debt.

// Headless implements accounts.Observer.
func (m *Machine) Headless(did string, host model.HostID, active bool) {
	switch {
	case active && m.keepsRecords():
		m.lackHead(did, host)
	case active:
		m.deferHeadless(did, host)
	default:
		if m.deferredAt(did) == host {
			m.dropDeferred(did)
		}
		m.change(did, m.told(did).Home, func(r *row) {
			if r.Headless && r.Home == host {
				r.Debt = entry.Debt{}
			}
		})
	}
}

func (m *Machine) lackHead(did string, home model.HostID) {
	if !m.keepsRecords() || home == 0 {
		return
	}
	m.change(did, home, func(r *row) {
		if !r.Owed() {
			r.Debt = entry.Debt{Debt: model.Debt{Cause: max(m.Totals.Head, 1), Headless: true}, Moved: m.Totals.Now, Noticed: !m.Reached(model.Version9)}
		}
	})
}

func (m *Machine) gainHead(did string, home model.HostID) {
	if len(m.counts) == 0 {
		return
	}
	m.change(did, home, func(r *row) {
		if r.Headless {
			r.Debt = entry.Debt{}
		}
	})
}

func (m *Machine) loadDeferred() error {
	m.deferred = 0
	return m.DB.Scan(ledger.Headless.Key(), nil, func(_, _ []byte) (bool, error) {
		m.deferred++
		return true, nil
	})
}

func (m *Machine) deferredAt(did string) (host model.HostID) {
	if m.deferred > 0 {
		m.Check(m.Write.Get(ledger.Headless.ByName(did), ledger.Into(&host)))
	}
	return host
}

func (m *Machine) deferHeadless(did string, host model.HostID) {
	earlier := m.deferredAt(did)
	if !m.Reached(model.Version8) || host == 0 || earlier == host {
		return
	}
	if earlier == 0 {
		m.deferred++
	}
	m.Write.Visible.Set(ledger.Headless.ByName(did), codec.Marshal(host))
}

func (m *Machine) dropDeferred(did string) {
	m.Write.Visible.Delete(ledger.Headless.ByName(did))
	m.deferred--
}

// oweDeferred checks each account again, since its row does not follow its events: that would cost every first commit a read.
func (m *Machine) oweDeferred() {
	if m.deferred == 0 || !m.keepsRecords() {
		return
	}
	var dids []string
	m.Check(m.Write.Scan(ledger.Headless.Key(), nil, func(did, _ []byte) (bool, error) {
		dids = append(dids, string(did))
		return len(dids) < reviewsPerTick, nil
	}))
	for _, did := range dids {
		if told := m.told(did); told.Active && told.Basis().Rev == 0 {
			m.lackHead(did, cmp.Or(told.Home, m.deferredAt(did)))
		}
		m.dropDeferred(did)
	}
}
