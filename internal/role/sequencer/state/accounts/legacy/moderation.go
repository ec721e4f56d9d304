package legacy

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

func (m *Machine) TakeDown(did string, down bool) {
	a := m.account(did)
	if a.WithHost {
		m.change(a).WithHost, a.DownWith = false, nil
	}
	if a.TakenDown == down {
		m.endWait(a) // an operator who names the account need not wait for its host
		return
	}
	m.change(a).TakenDown = down
	if down {
		m.adoptListed(a)
		m.Write.Blind.Set(ledger.Takedowns.ByName(did), nil)
		a.Missed, a.Unasked = a.Missed || a.Mark != 0, false
		m.unmark(a)
	} else {
		m.Write.Blind.Delete(ledger.Takedowns.ByName(did))
	}
	// A DID that was never resolved may be mistyped. It is announced if it turns up.
	if a.Resolved != 0 {
		m.announce(a)
	}
	// Nothing was checked meanwhile, and lists were compared without it.
	if h := m.hosts.Named(a.Identity.Host); !down && a.Mark == 0 && h != nil && m.Upgraded() {
		m.moveHome(a, h)
		m.mark(a, "its takedown was reversed")
	}
}

// TakeDownWithHost keeps an account down, wherever it moves, until each host that it went down with is restored.
func (m *Machine) TakeDownWithHost(dids []string, host string, undo bool) (changed int) {
	for _, did := range dids {
		a := m.account(did)
		if a.TakenDown && !a.WithHost || !a.TakenDown && undo {
			continue
		}
		var downWith []string
		if host != "" {
			m.nameTakedown(a)
			if downWith = model.Without(a.DownWith, host); !undo {
				downWith = append(downWith, host)
			}
		}
		if a.TakenDown && (!undo || len(downWith) > 0) {
			m.change(a).DownWith = downWith
			continue
		}
		if undo && host != "" && a.Identity.Host == host {
			m.awaitHost(a)
		}
		m.TakeDown(did, !undo)
		a.WithHost, a.DownWith = !undo, downWith
		if a.WithHost && a.Parked > 0 {
			m.dropParked(a)
		}
		changed++
	}
	return changed
}

// Redact takes accounts down, and drops what they have parked.
func (m *Machine) Redact(dids []string) {
	for _, did := range dids {
		m.TakeDown(did, true)
		a := m.account(did)
		m.oweSync(a)
		if a.Parked > 0 {
			m.dropParked(a)
		}
	}
}

// Evict stops counting accounts under a host that has not passed its admission.
func (m *Machine) Evict(h *hosts.Row, dids []string) {
	for _, did := range dids {
		if a := m.account(did); h.IsCandidate() && a.Home == h.ID {
			m.moveHome(a, nil)
		}
	}
}

// setHeld counts the account under its home, which it must have.
func (m *Machine) setHeld(a open, held bool) {
	if a.Held == held {
		return
	}
	h := m.hosts.ByID(a.Home)
	m.change(a).Held = held
	if held {
		m.hosts.CountHeld(h, +1)
		m.Write.Blind.Set(ledger.Held.ByHost(h.ID, a.did), nil)
	} else {
		m.hosts.CountHeld(h, -1)
		m.Write.Blind.Delete(ledger.Held.ByHost(h.ID, a.did))
	}
}

// judgeHeld drops an event, and notes that the account must be checked once it is released.
func (m *Machine) judgeHeld(a open, c *model.Claim) model.Verdict {
	skipped := a.OwesSync || c.Kind == model.ClaimCommit || c.Kind == model.ClaimSync
	if !a.Missed || skipped != a.OwesSync {
		m.change(a).Missed, a.OwesSync = true, skipped
	}
	if c.Kind == model.ClaimRefusal {
		return model.Noted
	}
	return model.OverLimit
}

// Release lets held accounts through, as far as their hosts have room.
func (m *Machine) Release(dids []string) {
	for _, did := range dids {
		if a := m.account(did); a.Held && !m.hosts.ByID(a.Home).Full() {
			m.setHeld(a, false)
			m.letListedThrough(a)
			if a.Missed {
				a.Missed = false
				m.mark(a, "it was held over its host's limit of accounts")
			}
		}
	}
}
