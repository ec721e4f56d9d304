package legacy

import (
	"strings"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// maxTrouble bounds a note, which can quote a host.
const maxTrouble = 200

// MovedTo, followed by the new host, is the Trouble of an account that has moved.
const MovedTo = "moved to "

// open is an account that the current write may change, after a call to change.
type open struct {
	*Row
	did string
}

func (m *Machine) change(a open) open {
	m.Change(a.did)
	return a
}

func (m *Machine) setHead(a open, head model.Head) {
	m.change(a)
	a.Head, a.Refused, a.OwesSync, a.Listed = head, false, false, model.Listed{}
	m.setRewound(a, false)
	if head.Rev >= a.Returned {
		a.Returned = 0
	}
	if a.ParkedRev <= head.Rev {
		a.ParkedRev, a.Mislaid = 0, mislaid{}
	}
}

func (m *Machine) note(a open, trouble string) {
	m.change(a)
	a.Trouble, a.TroubleAt = strings.ToValidUTF8(trouble[:min(len(trouble), maxTrouble)], ""), m.At.Unix()
}

// mark asks for the account to be checked against its host.
func (m *Machine) mark(a open, trouble string) {
	m.note(a, trouble)
	switch {
	case a.Home == 0:
		return
	case a.TakenDown || a.Held:
		a.Missed = true
		return
	case a.Mark == 0:
		m.Write.Blind.Set(ledger.Marks.ByHost(a.Home, a.did), nil)
		m.hosts.CountMarked(m.hosts.ByID(a.Home), +1)
	}
	m.Totals.LastMark++
	a.Mark = m.Totals.LastMark
}

func (m *Machine) unmark(a open) {
	if a.Mark != 0 {
		m.Write.Blind.Delete(ledger.Marks.ByHost(a.Home, a.did))
		m.hosts.CountMarked(m.hosts.ByID(a.Home), -1)
		m.change(a).Mark = 0
	}
}

// moveHome counts the account under another host, or under none. What the old
// host sent and we have not relayed is dropped.
func (m *Machine) moveHome(a open, h *hosts.Row) {
	old := m.hosts.ByID(a.Home)
	defer m.recount(a)
	if old == h {
		return
	}
	wasHeld := a.Held
	if old != nil {
		m.dropParked(a)
		m.unmark(a)
		m.setHeld(a, false)
		if !a.Uncounted {
			m.hosts.CountAccounts(old, -1)
		}
		m.hosts.MoveOut(old, a.did)
	}
	m.change(a).Home, a.Uncounted = 0, false
	if h != nil {
		a.Home = h.ID
		movesIn := m.onlyListed(a) && a.Former != 0 && !wasHeld
		m.setHeld(a, h.Full() && !a.relayed() && !movesIn && m.Upgraded())
		m.hosts.CountAccounts(h, +1)
		m.hosts.MoveIn(h, a.did)
		if wasHeld && !a.Held {
			m.letListedThrough(a)
		}
	}
}

// followMove crawls the account's new host, and checks that nothing was lost on the way.
func (m *Machine) followMove(a open) {
	var h *hosts.Row
	if a.Identity.Exists() {
		h = m.hosts.Discover(a.Identity.Host)
	}
	owed := a.Mark != 0 || a.Missed && m.Upgraded()
	m.noteMove(a, h)
	m.moveHome(a, h)
	a.Rewound = a.Rewound && m.Reached(model.Version5) // until the new host has been asked
	if a.Identity.Deleted() {
		m.adoptListed(a)
	}
	if a.relayed() || m.onlyListed(a) && a.Identity.Deleted() {
		m.announce(a)
	}
	switch {
	case h == nil:
		a.Missed = a.Missed || owed && m.Upgraded()
	case a.hasHead() || a.HostStatus.Inactive || a.OwesSync || owed || m.onlyListed(a):
		m.mark(a, MovedTo+h.Name)
	}
}

// announce tells consumers of a status that no host's event has told them.
func (m *Machine) announce(a open) {
	m.tell(a)
	m.resume(a)
}

// resume catches an account up if it is active again.
func (m *Machine) resume(a open) {
	if a.status().Inactive {
		return
	}
	m.releaseParked(a)
	if a.Missed {
		m.change(a).Missed = false
		m.mark(a, "active again, and commits may have been missed")
	}
}

func (m *Machine) NoteListed(listing *control.Listing) {
	h := m.hosts.ByID(listing.Host)
	for _, entry := range listing.Accounts {
		a := m.account(entry.DID)
		m.recount(a)
		if h == nil || a.Identity.Host != h.Name || a.hasHead() {
			continue
		}
		if a.Listed.Rev != 0 && a.Mark != 0 && m.Reached(model.Version5) {
			continue // its check goes by what consumers have been shown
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
	a.Missed = a.Missed || status.Inactive && a.hasHead() && m.Upgraded()
	m.recount(a)
}

func (a *Row) deletedAtHome() bool { return a.Home != 0 && a.HostStatus == model.Deleted }

// recount leaves a deleted account out of its host's count, and puts it back if it returns.
func (m *Machine) recount(a open) {
	deleted := a.deletedAtHome() && m.Upgraded() || a.Home != 0 && a.HostStatus.Gone() && m.Reached(model.Version3)
	if deleted == a.Uncounted {
		return
	}
	m.change(a).Uncounted = deleted
	if deleted {
		m.hosts.CountAccounts(m.hosts.ByID(a.Home), -1)
	} else {
		m.hosts.CountAccounts(m.hosts.ByID(a.Home), +1)
	}
}
