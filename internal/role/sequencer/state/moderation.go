package state

import (
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
)

func (m *Machine) moderate(mod *control.Moderation) error {
	switch mod.Action {
	case control.TakeDownAccount:
		m.takeDown(mod.Subject, !mod.Undo)
	case control.CloseCrawl:
		m.policy.CrawlClosed, m.dirty.policy = !mod.Undo, true
	case control.BanDomain:
		m.banDomain(mod.Subject, !mod.Undo)
	case control.BanHost, control.LimitHost:
		return m.moderateHost(mod)
	}
	if !m.upgraded() {
		return nil
	}
	switch mod.Action {
	case control.RemoveHost:
		return m.removeForOperator(mod.Subject)
	case control.LimitDomain:
		return m.limitDomain(mod)
	case control.DropBacklog:
		return m.dropBacklog(mod.Subject)
	case control.BanConsumer:
		return m.banConsumer(mod.Subject, !mod.Undo)
	}
	return nil
}

func (m *Machine) moderateHost(mod *control.Moderation) error {
	h := m.admittedHost(mod.Subject)
	if h == nil && mod.Action == control.BanHost && !mod.Undo {
		h = m.enrol(mod.Subject, 0, admitted)
		h.AddedByBan = m.reached(model.Version3)
	}
	if h == nil {
		return fmt.Errorf("host %s: %w", mod.Subject, control.ErrNotFound)
	}
	if mod.Action == control.BanHost {
		h.Banned = !mod.Undo
	}
	if mod.Action == control.LimitHost {
		h.Limits = m.changedLimits(h.Limits, mod)
	}
	m.enforceBan(h)
	if h.AddedByBan && !h.Banned {
		h.AddedByBan = false
		m.removeHost(h)
		if h.Accounts > 0 { // they moved to it during the ban
			m.discoverHost(h.Name)
		}
	}
	return nil
}

func (m *Machine) banDomain(domain string, banned bool) {
	domains := without(m.policy.BannedDomains, domain)
	if banned {
		domains = append(domains, domain)
		slices.Sort(domains)
	}
	m.policy.BannedDomains, m.dirty.policy = domains, true
	for _, h := range m.hosts {
		if hostname.Under(h.Name, domain) {
			h.DomainBanned = m.domainBanned(h.Name)
			m.enforceBan(h)
		}
	}
}

// enforceBan takes a banned host from its node, which voids its claims in flight.
func (m *Machine) enforceBan(h *hostRow) {
	if h.banned() && h.Node != 0 {
		m.setReader(h, 0)
	}
	m.changeHost(h)
}

// importSettings returns how many new hosts will be read.
func (m *Machine) importSettings(c *control.Import) (added int) {
	for _, domain := range c.BannedDomains {
		m.banDomain(domain, true)
	}
	for _, did := range c.Takedowns {
		m.takeDown(did, true)
	}
	for _, imported := range c.Hosts {
		h := m.admittedHost(imported.Name)
		isNew := h == nil
		if isNew {
			h = m.enrol(imported.Name, imported.Cursor, admitted)
		}
		before := h.hostSettings
		h.Banned = h.Banned || imported.Banned
		h.Limits = h.Limits.Or(imported.Limits)
		if h.Banned != before.Banned || h.Limits != before.Limits {
			m.enforceBan(h)
		}
		if isNew && !h.banned() {
			added++
		}
	}
	return added
}
