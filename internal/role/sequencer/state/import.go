package state

import (
	"cmp"

	"driftwood.example/driftwood/internal/cluster/control"
)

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
		h.Limits.Accounts = cmp.Or(h.Limits.Accounts, imported.Limits.Accounts)
		h.Limits.EventsPerSecond = cmp.Or(h.Limits.EventsPerSecond, imported.Limits.EventsPerSecond)
		if h.Banned != before.Banned || h.Limits != before.Limits {
			m.enforceBan(h)
		}
		if isNew && !h.banned() {
			added++
		}
	}
	return added
}
