package state

import (
	"cmp"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
)

// changedLimits applies an operator's change to limits that were set.
func (m *Machine) changedLimits(limits model.Limits, mod *control.Moderation) model.Limits {
	var lifted int64
	if m.upgraded() {
		lifted = model.Unlimited
	}
	if mod.Undo && m.upgraded() {
		return model.Limits{}
	}
	if mod.EventsPerSecond != nil {
		limits.EventsPerSecond = cmp.Or(*mod.EventsPerSecond, float64(lifted))
	}
	if mod.Accounts != nil {
		limits.Accounts = cmp.Or(*mod.Accounts, lifted)
	}
	return limits
}

func covers(domain, host string) bool { return domain == "" || hostname.Under(host, domain) }

func (m *Machine) limitDomain(mod *control.Moderation) error {
	rules, rule := slices.Clone(m.policy.Limits), model.DomainLimits{Domain: mod.Subject}
	i, found := slices.BinarySearchFunc(rules, rule, narrowestFirst)
	if found {
		rule = rules[i]
		rules = slices.Delete(rules, i, i+1)
	}
	rule.Limits = m.changedLimits(rule.Limits, mod)
	if rule.Limits != (model.Limits{}) {
		rules = slices.Insert(rules, i, rule)
	}
	if len(rules) > control.MaxDomainLimits {
		return fmt.Errorf("%w: at most %d domains can have limits", control.ErrUnsafe, control.MaxDomainLimits)
	}
	m.policy.Limits, m.dirty.policy = rules, true
	for _, h := range m.hosts {
		if !covers(rule.Domain, h.Name) {
			continue
		}
		before := h.limits()
		m.inheritLimits(h)
		if h.limits().EventsPerSecond != before.EventsPerSecond {
			m.changes.add(h, m.totals.Applied)
		}
	}
	return nil
}

func narrowestFirst(a, b model.DomainLimits) int {
	return cmp.Or(cmp.Compare(len(b.Domain), len(a.Domain)), cmp.Compare(a.Domain, b.Domain))
}

func (m *Machine) inheritLimits(h *hostRow) {
	h.inherited = model.Limits{}
	for _, rule := range m.policy.Limits {
		if covers(rule.Domain, h.Name) {
			h.inherited = h.inherited.Or(rule.Limits)
		}
	}
}

func (h *hostRow) limits() model.Limits { return h.Limits.Or(h.inherited).InForce() }

// full reports that no further account of the host may come through.
func (h *hostRow) full() bool {
	limit := h.limits().Accounts
	return limit != 0 && h.Accounts-h.Held >= limit
}

// setHeld counts the account under its home, which it must have.
func (m *Machine) setHeld(a open, held bool) {
	if a.Held == held {
		return
	}
	h := m.host(a.Home)
	m.change(a).Held, m.dirty.settings[h] = held, true
	if held {
		h.Held++
		m.write.Blind.Set(heldTable.byHost(h.ID, a.did), nil)
	} else {
		h.Held--
		m.write.Blind.Delete(heldTable.byHost(h.ID, a.did))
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

// release lets held accounts through, as far as their hosts have room.
func (m *Machine) release(dids []string) {
	for _, did := range dids {
		if a := m.account(did); a.Held && !m.host(a.Home).full() {
			m.setHeld(a, false)
			if a.Missed {
				a.Missed = false
				m.mark(a, "it was held over its host's limit of accounts")
			}
		}
	}
}

// Held pages through a host's held accounts.
func (m *Machine) Held(r *control.AccountsOfHost) ([]model.Account, error) {
	return m.ofHost(heldTable, r)
}

// TakeArrivals counts, since the last call, the accounts that each host brought with an event.
func (m *Machine) TakeArrivals() (arrivals map[model.HostID]int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	arrivals, m.arrivals = m.arrivals, map[model.HostID]int64{}
	return arrivals
}
