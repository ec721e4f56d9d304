package accounts

import (
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// HostTakedown takes down some accounts of a host. Undo restores only those that went down that way.
type HostTakedown struct {
	DIDs []string
	Undo bool   `cbor:",omitempty"`
	Host string `cbor:",omitempty"`
}

// TakeDown is for an operator who names the account. Its reversal announces the last known status, with no wait for
// the host. If no host has shown the account there is none, so it waits after all, until it is reversed once more.
func (m *Machine) TakeDown(did string, down bool) {
	a := m.account(did)
	if a.Ban.TakenDown || down || a.Seen.StatusUnknown {
		unshown := !a.listable() && a.Seen.LastNotice.Host == 0
		m.change(a).Seen.StatusUnknown = unshown && !down && a.Ban.TakenDown && a.Told.Status.Inactive
		a.Ban.WithHost = false // so that a restore seeks its host
		m.setBan(a, ban{TakenDown: down})
	}
}

// TakeDownWithHost keeps an account down, wherever it moves, until each host that it went down with is restored.
func (m *Machine) TakeDownWithHost(t *HostTakedown) (changed int) {
	for _, did := range t.DIDs {
		a := m.account(did)
		if a.Ban.TakenDown && !a.Ban.WithHost || !a.Ban.TakenDown && t.Undo {
			continue
		}
		m.nameTakedown(a)
		names := model.Without(a.Ban.Hosts, t.Host)
		if !t.Undo {
			names = append(names, t.Host)
		}
		down := len(names) > 0
		if down != a.Ban.TakenDown {
			changed++
		}
		if down {
			m.dropParked(a)
		} else if a.Identity.Host == t.Host && m.hosts.Named(t.Host) != nil { // its backlog was dropped
			a.Seen.StatusUnknown = true
		}
		m.setBan(a, ban{TakenDown: down, WithHost: down, Hosts: names})
	}
	return changed
}

// Redact takes accounts down, and drops what they have parked.
func (m *Machine) Redact(dids []string) {
	for _, did := range dids {
		a := m.account(did)
		m.breakChain(a)
		m.dropParked(a)
		m.eraseShelved(a)
		m.setBan(a, ban{TakenDown: true})
	}
}

// RedactAgain is for a redaction from a history that was lost, and had relayed the account through a rev. One that an
// operator has restored since goes down and up again, so that a replay does not end with the notices that replace its events.
func (m *Machine) RedactAgain(did string, rev tid.TID, restored bool) {
	a := m.account(did)
	if rev > max(a.Told.Head.Rev, a.Told.Redacted) {
		m.change(a).Told.Redacted = rev
	}
	m.redactIdentities(did, rev.Time())
	was := a.Ban
	m.Redact([]string{did})
	if restored {
		m.setBan(m.account(did), was)
	}
}

func (m *Machine) setBan(a open, b ban) {
	was, withHost := a.Ban.TakenDown, a.Ban.WithHost
	if b.TakenDown {
		b.Withheld = a.Ban.Withheld
	}
	switch m.change(a).Ban = b; {
	case b.TakenDown && !was:
		m.Write.Blind.Set(ledger.Takedowns.ByName(a.did), nil)
	case was && !b.TakenDown:
		m.Write.Blind.Delete(ledger.Takedowns.ByName(a.did))
		if withHost && a.Resolved == 0 && m.Reached(model.Version9) { // it was imported, so another relay has told it
			a.Told.Status = model.Removed
		}
		if h := m.hosts.Named(a.Identity.Host); h != nil {
			m.moveHome(a, h)
		} else if a.Identity.Exists() && !withHost { // one that went down with a host has had its own sought already
			m.moveHome(a, m.hosts.Discover(a.Identity.Host))
		}
		if a.Seen.Hint.Withheld() && m.Reached(model.Version9) { // no check has run meanwhile
			a.Seen.StatusUnknown = true
		}
		m.ask(a, "its takedown was reversed") // its events were dropped meanwhile
		m.resume(a)
		m.payIdentity(a)
	}
	m.settle(a)
}
