package state

import (
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (m *Machine) noteListed(listing *control.Listing) {
	h := m.host(listing.Host)
	for _, entry := range listing.Accounts {
		a := m.account(entry.DID)
		m.recount(a)
		if h == nil || a.Identity.Host != h.Name || a.hasHead() {
			continue
		}
		m.change(a).Listed = entry.Listed
		if entry.Listed.Rev != 0 || a.relayed() || a.Mark != 0 {
			m.moveHome(a, h)
		} else {
			m.moveHome(a, nil)
		}
	}
}

func (m *Machine) setHostStatus(a open, status model.Status) {
	m.change(a).HostStatus = status
	// Lists do not show an inactive account's head, so it is checked when it returns.
	a.Missed = a.Missed || status.Inactive && a.hasHead() && m.upgraded()
	m.recount(a)
}

func (a *account) deletedAtHome() bool { return a.Home != 0 && a.HostStatus == model.Deleted }

// recount leaves a deleted account out of its host's count, and puts it back if it returns.
func (m *Machine) recount(a open) {
	deleted := a.deletedAtHome() && m.upgraded() || a.Home != 0 && a.HostStatus.Gone() && m.reached(model.Version3)
	if deleted == a.Uncounted {
		return
	}
	m.change(a).Uncounted = deleted
	if deleted {
		m.countAccounts(m.host(a.Home), -1)
	} else {
		m.countAccounts(m.host(a.Home), +1)
	}
}
