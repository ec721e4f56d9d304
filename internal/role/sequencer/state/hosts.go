package state

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/hostname"
)

const (
	// MaxOpenHosts is the size of the host table beyond which only an operator adds to it.
	MaxOpenHosts = 200_000
	loadHalfLife = 30 * time.Second
)

func (m *Machine) host(id model.HostID) *hostRow {
	if id == 0 || int(id) > len(m.hosts) {
		return nil
	}
	return m.hosts[id-1]
}

// assigned returns the host if the node still reads it under that assignment.
func (m *Machine) assigned(node model.NodeID, id model.HostID, assignment uint32) *hostRow {
	if h := m.host(id); h != nil && h.Node == node && h.Assignment == assignment {
		return h
	}
	return nil
}

func (m *Machine) indexHost(h *hostRow) {
	m.hosts = append(m.hosts, h)
	m.inheritLimits(h)
	m.census.add(h, +1)
	if h.Admission != vacant {
		m.byName[h.Name] = h
	}
}

// discoverHost returns the host that an account has moved to, or nil if there is no room for it.
func (m *Machine) discoverHost(name string) *hostRow {
	switch h := m.byName[name]; {
	case h != nil && (h.Admission != removed || m.census.count[candidate] >= MaxCandidates):
		return h
	case m.upgraded() && m.census.count[candidate] < MaxCandidates:
		return m.enrol(name, 0, candidate)
	case !m.upgraded() && len(m.hosts) < MaxOpenHosts:
		return m.enrol(name, 0, admitted)
	}
	return nil
}

func (m *Machine) changeHost(h *hostRow) {
	m.dirty.settings[h] = true
	m.changes.add(h, m.totals.Applied)
}

func (h *hostRow) banned() bool { return h.Banned || h.DomainBanned }

func (m *Machine) domainBanned(name string) bool {
	return slices.ContainsFunc(m.policy.BannedDomains, func(domain string) bool { return hostname.Under(name, domain) })
}

// admissible tells why a host may not be crawled.
func (m *Machine) admissible(name string, byOperator bool) error {
	h := m.byName[name]
	switch {
	case (h != nil && h.banned()) || m.domainBanned(name):
		return fmt.Errorf("%s: %w", name, control.ErrHostBanned)
	case m.admittedHost(name) != nil || byOperator:
		return nil
	case m.policy.CrawlClosed || m.census.count[admitted] >= MaxOpenHosts:
		return control.ErrCrawlClosed
	}
	return nil
}

// crawl adds the hosts that it may, and reports the first that it may not.
func (m *Machine) crawl(c *control.Crawl) (added int, refusal error) {
	for _, name := range c.Names {
		if err := m.admissible(name, c.ByOperator); err != nil {
			refusal = cmp.Or(refusal, err)
		} else if h := m.admittedHost(name); h == nil {
			m.enrol(name, c.Cursor, admitted)
			added++
		} else if c.Cursor != model.Live { // a list that is imported again is no sign that its hosts are back
			h.Crawls++
			m.changeHost(h)
		}
	}
	return added, refusal
}

func (m *Machine) assign(assignments []Assignment) {
	for _, a := range assignments {
		if h := m.host(a.Host); h != nil && !h.banned() && h.Admission == admitted {
			m.setReader(h, a.Node)
		}
	}
}

func (m *Machine) setReader(h *hostRow, node model.NodeID) {
	m.changeHost(h) // so that the node that loses it hears too
	h.Node = node
	h.Assignment++
	m.changeHost(h)
}

func (m *Machine) advance(h *hostRow, to model.StreamPosition) {
	if to.Epoch > h.Position.Epoch {
		m.changeHost(h)
	}
	if to.Epoch > h.Position.Epoch || (to.Epoch == h.Position.Epoch && to.Cursor >= h.Position.Cursor) {
		h.Position, m.dirty.progress[h] = to, true
	}
}

func (m *Machine) noteClaimed(h *hostRow, c *model.Claim) {
	if at := (model.StreamPosition{Epoch: c.Epoch, Cursor: c.HostSeq}); at.Epoch >= h.Claimed.Epoch && !h.Claimed.Covers(at) {
		h.Claimed, m.dirty.progress[h] = at, true
	}
}

func (m *Machine) noteCompared(c *control.Comparison) {
	if h := m.host(c.Host); h != nil && (c.Epoch > h.Compared || h.Swept != m.upgraded()) {
		h.Compared, h.Swept = max(h.Compared, c.Epoch), m.upgraded()
		m.changeHost(h)
	}
}

func (m *Machine) countMarked(h *hostRow, delta int64) {
	if h.Marked == 0 || h.Marked+delta == 0 {
		m.changeHost(h)
	}
	h.Marked, m.dirty.progress[h] = h.Marked+delta, true
}

func (m *Machine) countAccounts(h *hostRow, delta int64) {
	h.Accounts, m.dirty.progress[h] = h.Accounts+delta, true
}

func (m *Machine) addLoad(h *hostRow) {
	h.Load, h.LoadAt, m.dirty.progress[h] = h.load(m.totals.Now)+1, m.totals.Now, true
}

// load halves every host's count at the same moments, so that they stay comparable.
func (h *hostRow) load(now time.Duration) uint64 {
	return h.Load >> (now/loadHalfLife - h.LoadAt/loadHalfLife)
}

func (h *hostRow) export(now time.Duration) model.Host {
	return model.Host{
		ID: h.ID, Name: h.Name, Added: h.Added, Node: h.Node, Assignment: h.Assignment, Position: h.Position,
		Claimed: h.Claimed, Compared: h.Compared, Swept: h.Swept, Crawls: h.Crawls, Banned: h.banned(), Limits: h.limits(), OwnLimits: h.Limits,
		Accounts: h.Accounts, Marked: h.Marked, Load: h.load(now), DiskUse: h.DiskUse, Held: h.Held, Refused: h.Refused,
	}
}
