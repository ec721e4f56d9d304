package accounts

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// moveHome counts the account under another host, or under none. What the old host has shown and we have not relayed is dropped.
func (m *Machine) moveHome(a open, h *hosts.Row) {
	old, wasHeld := m.hosts.ByID(a.Place.Home), a.Place.Held
	if old == h {
		return
	}
	if old != nil {
		m.finishRelease(a)
		m.keepAhead(a)
		m.leaveUnread(a)
		m.dropParked(a)
		a.Seen.Refused, a.Seen.ListedAt = 0, 0
		m.setDue(a, false)
		m.setHeld(a, false)
		m.setSilent(a, false)
		if !a.Place.Uncounted {
			m.hosts.CountAccounts(old, -1)
		}
		m.hosts.MoveOut(old, a.did)
	}
	m.change(a).Place.Home, a.Place.Uncounted = 0, false
	if h == nil {
		return
	}
	a.Place.Home = h.ID
	movesIn := (a.onlyListed() && a.Move.Former != 0 || a.Established && len(a.Earlier) > 0) && !wasHeld
	m.setHeld(a, h.Full() && !a.relayed() && !movesIn)
	m.setSilent(a, m.Reached(model.Version7) && h.LimitsAccounts() && !a.Place.Held && a.onlyListed() && !a.relayed())
	m.hosts.CountAccounts(h, +1)
	m.hosts.MoveIn(h, a.did)
	if !a.Place.Held && a.Told.Status == model.Throttled && a.onlyListed() {
		m.letThrough(a)
	}
}

// discoverHost has the host that the directory names crawled. It is nil if there is none, or no room for it.
func (m *Machine) discoverHost(a open) *hosts.Row {
	if !a.Identity.Exists() {
		return nil
	}
	return m.hosts.Discover(a.Identity.Host)
}

// followMove takes a change in the directory. A move must be noted only once, since that erases its date.
func (m *Machine) followMove(a open) {
	h := m.discoverHost(a)
	if h != m.hosts.ByID(a.Place.Home) || h == nil && a.Identity.Exists() {
		m.noteMove(a, h)
	}
	m.arrive(a, h)
}

// arrive gives the account its home after a move, and checks that nothing was lost on the way.
func (m *Machine) arrive(a open, h *hosts.Row) {
	m.moveHome(a, h)
	seen := &a.Seen
	if h != nil && (a.listable() || seen.Status.Inactive || a.Told.Broken || seen.Question != 0 || seen.HeadHidden || seen.Rev != 0) {
		m.ask(a, "moved to "+h.Name)
		a.Move.Settling, seen.Hint = true, hintOfActivity(seen.Status)
	}
}

func (a *account) gone() bool { return a.Place.Home != 0 && a.Seen.Status.Gone() }

// recount leaves an account that is gone out of its host's count, and puts it back if it returns.
func (m *Machine) recount(a open) {
	m.setSilent(a, a.Place.Silent && !a.relayed() && !a.gone())
	if a.gone() == a.Place.Uncounted {
		return
	}
	m.change(a).Place.Uncounted = a.gone()
	if a.gone() {
		m.hosts.CountAccounts(m.hosts.ByID(a.Place.Home), -1)
	} else {
		m.hosts.CountAccounts(m.hosts.ByID(a.Place.Home), +1)
	}
}

// setHeld counts the account under its home, which it must have.
func (m *Machine) setHeld(a open, held bool) {
	if a.Place.Held == held {
		return
	}
	m.change(a).Place.Held = held
	if key, h := ledger.Held.ByHost(a.Place.Home, a.did), m.hosts.ByID(a.Place.Home); held {
		m.hosts.CountHeld(h, +1)
		m.Write.Blind.Set(key, nil)
	} else {
		m.hosts.CountHeld(h, -1)
		m.Write.Blind.Delete(key)
	}
}

func (m *Machine) setSilent(a open, silent bool) {
	if a.Place.Silent == silent {
		return
	}
	m.change(a).Place.Silent = silent
	if silent {
		m.hosts.CountSilent(m.hosts.ByID(a.Place.Home), +1)
	} else {
		m.hosts.CountSilent(m.hosts.ByID(a.Place.Home), -1)
	}
}

// admitWriter lets a held account in for its event, if only accounts that have never had one keep it out.
func (m *Machine) admitWriter(a open, h *hosts.Row) {
	if !a.Place.Held || !h.FullForSilence() {
		return
	}
	m.setHeld(a, false)
	if a.Seen.Question != 0 { // otherwise none of its events has been dropped
		m.letThrough(a)
	}
	m.tell(a)
}

// judgeHeld drops an event. A flood of them changes the row once.
func (m *Machine) judgeHeld(a open, c *model.Claim) model.Verdict {
	if a.Seen.Question == 0 {
		m.ask(a, "it was held over its host's limit of accounts")
	}
	if (c.Kind == model.ClaimCommit || c.Kind == model.ClaimSync) && !a.Told.Broken {
		m.change(a).Told.Broken = true
	}
	if c.Kind == model.ClaimRefusal {
		return model.Noted
	}
	return model.OverLimit
}

// Release lets held accounts through, as far as their hosts have room.
func (m *Machine) Release(dids []string) {
	for _, did := range dids {
		if a := m.account(did); a.Place.Held && !m.hosts.ByID(a.Place.Home).Full() {
			m.setHeld(a, false)
			m.letThrough(a)
			m.settle(a)
		}
	}
}

// letThrough follows the end of a hold, in which the account's events were dropped, and consumers could not fetch it.
func (m *Machine) letThrough(a open) {
	if a.known() {
		m.breakChain(a)
		m.ask(a, "it was held over its host's limit of accounts")
		a.Seen.StatusUnknown = true
		m.payIdentity(a)
	}
}
