package state

import (
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// maxTrouble bounds a note, which can quote a host.
const maxTrouble = 200

// open is an account that the current write may change, after a call to change.
type open struct {
	*account
	did string
}

func (m *Machine) change(a open) open {
	m.dirty.accounts[a.did] = a.account
	return a
}

func (a *account) hasHead() bool { return !a.Head.Commit.IsZero() }

// relayed reports whether consumers have heard of the account.
func (a *account) relayed() bool { return a.hasHead() || a.StatusSeq != 0 || a.LastNotice.Host != 0 }

// status is what consumers should have been told. A rewind is not announced:
// it ends in a #sync.
func (a *account) status() model.Status {
	return (&model.Account{Identity: a.Identity, HostStatus: a.HostStatus, TakenDown: a.TakenDown}).Status()
}

func (a *account) export(did string) model.Account {
	return model.Account{
		DID: did, Identity: a.Identity, Resolved: unixOrZero(a.Resolved), Head: a.Head,
		Relayed: model.Relayed{Host: a.LastCommit.Host, Epoch: a.LastCommit.Epoch, Seq: a.LastCommit.Seq, Rev: a.Head.Rev},
		Listed:  a.Listed, HostStatus: a.HostStatus, StatusSeq: a.StatusSeq, TakenDown: a.TakenDown, WithHost: a.WithHost, Held: a.Held, Rewound: a.Rewound, Refused: a.Refused,
		OwesSync: a.OwesSync, OwesIdentity: a.OwesIdentity,
		Mark: a.Mark, Parked: a.Parked, ParkedRev: a.ParkedRev, Trouble: a.Trouble, TroubleAt: unixOrZero(a.TroubleAt),
	}
}

func unixOrZero(seconds int64) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(seconds, 0).UTC()
}

func (m *Machine) setHead(a open, head model.Head) {
	m.change(a)
	a.Head, a.Rewound, a.Refused, a.OwesSync, a.Listed = head, false, false, false, model.Listed{}
	if a.ParkedRev <= head.Rev {
		a.ParkedRev = 0
	}
}

func (m *Machine) note(a open, trouble string) {
	m.change(a)
	a.Trouble, a.TroubleAt = strings.ToValidUTF8(trouble[:min(len(trouble), maxTrouble)], ""), m.at.Unix()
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
		m.write.Blind.Set(markTable.byHost(a.Home, a.did), nil)
		m.countMarked(m.host(a.Home), +1)
	}
	m.totals.LastMark++
	a.Mark = m.totals.LastMark
}

func (m *Machine) unmark(a open) {
	if a.Mark != 0 {
		m.write.Blind.Delete(markTable.byHost(a.Home, a.did))
		m.countMarked(m.host(a.Home), -1)
		m.change(a).Mark = 0
	}
}

// moveHome counts the account under another host, or under none. What the old
// host sent and we have not relayed is dropped.
func (m *Machine) moveHome(a open, h *hostRow) {
	old := m.host(a.Home)
	defer m.recount(a)
	if old == h {
		return
	}
	if old != nil {
		m.dropParked(a)
		m.unmark(a)
		m.setHeld(a, false)
		if !a.Uncounted {
			m.countAccounts(old, -1)
		}
		m.write.Blind.Delete(homeTable.byHost(old.ID, a.did))
	}
	m.change(a).Home, a.Uncounted = 0, false
	if h != nil {
		a.Home = h.ID
		m.setHeld(a, h.full() && !a.relayed() && m.upgraded())
		m.countAccounts(h, +1)
		m.write.Blind.Set(homeTable.byHost(h.ID, a.did), nil)
	}
}

// followMove crawls the account's new host, and checks that nothing was lost on the way.
func (m *Machine) followMove(a open) {
	var h *hostRow
	if a.Identity.Exists() {
		h = m.discoverHost(a.Identity.Host)
	}
	owed := a.Mark != 0 || a.Missed && m.upgraded()
	m.moveHome(a, h)
	a.Rewound = false
	if a.relayed() {
		m.announce(a)
	}
	switch {
	case h == nil:
		a.Missed = a.Missed || owed && m.upgraded()
	case a.hasHead() || a.HostStatus.Inactive || a.OwesSync || owed:
		m.mark(a, model.MovedTo+h.Name)
	}
}

// announce tells consumers of a status that no host's event has told them.
func (m *Machine) announce(a open) {
	if status := a.status(); status != a.Announced {
		m.setAnnounced(a, status)
		a.StatusSeq = m.sequenceOwn(model.Payload(nil).Append(event.NewAccount(a.did, !status.Inactive, status.Reason), m.at))
	}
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

func (m *Machine) takeDown(did string, down bool) {
	a := m.account(did)
	if a.WithHost {
		m.change(a).WithHost = false
	}
	if a.TakenDown == down {
		return
	}
	m.change(a).TakenDown = down
	if down {
		m.write.Blind.Set(takedownTable.byName(did), nil)
		a.Missed = a.Missed || a.Mark != 0
		m.unmark(a)
	} else {
		m.write.Blind.Delete(takedownTable.byName(did))
	}
	// A DID that was never resolved may be mistyped. It is announced if it turns up.
	if a.Resolved != 0 {
		m.announce(a)
	}
	// Nothing was checked meanwhile, and lists were compared without it.
	if h := m.byName[a.Identity.Host]; !down && a.Mark == 0 && h != nil && m.upgraded() {
		m.moveHome(a, h)
		m.mark(a, "its takedown was reversed")
	}
}

func (m *Machine) suspect(s *control.Suspicion) {
	h := m.host(s.Host)
	for _, did := range s.DIDs {
		if a := m.account(did); h != nil && a.Identity.Host == h.Name {
			m.moveHome(a, h)
			m.mark(a, s.Reason)
		}
	}
}

// conclude reports whether parked commits are left that the same finding would release.
func (m *Machine) conclude(f *model.Finding) (_ model.Account, more bool) {
	a, basis := m.account(f.Basis.DID), &f.Basis
	if !a.Identity.Exists() || a.Identity != basis.Identity || a.TakenDown || a.Held {
		return a.export(a.did), false
	}
	m.payIdentity(a)
	sameMark := a.Mark != 0 && a.Mark == basis.Mark
	switch {
	case f.Kind == model.Resynced && m.reached(model.Version3):
		more = m.resync(a, f, sameMark)
	case f.Kind == model.InStep && sameMark && a.StatusSeq == basis.StatusSeq:
		m.unmark(a)
		a.Rewound, a.Refused = false, a.Refused && !a.hasHead()
		// An inactive account's head cannot be compared, so that waits for its return.
		// One with no head may be inactive too, since that is not announced.
		a.Missed = a.HostStatus.Inactive || !a.hasHead() && m.upgraded()
		if !a.HostStatus.Inactive {
			m.dropParked(a)
		}
	case f.Kind == model.StatusDiffers && a.StatusSeq == basis.StatusSeq:
		m.setHostStatus(a, f.Status)
		m.announce(a)
	case f.Kind == model.HostRewound && sameMark && a.Head == basis.Head:
		m.unmark(a)
		m.dropParked(a)
		a.Rewound = true
	case f.Kind == model.Resynced && a.Head == basis.Head && f.Head.Rev > a.Head.Rev && !a.HostStatus.Inactive:
		m.sequenceOwn(f.Frame)
		m.setHead(a, f.Head)
		more = m.releaseAfterResync(a, sameMark)
	case f.Kind == model.Resynced && m.upgraded() && a.Head.Rev >= f.Head.Rev && a.Parked > 0 && !a.HostStatus.Inactive:
		more = m.releaseAfterResync(a, sameMark)
	}
	return a.export(a.did), more
}
