package state

import (
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// MaxCandidates bounds the hosts that await admission. The leader lets the oldest go long before.
const MaxCandidates = 100_000

// admission says whether a row of the host table is a host of this relay. Only admitted ones are read or listed.
type admission uint8

const (
	admitted admission = iota
	// A candidate is named by an account that moved, and has yet to pass the checks of a request to crawl it.
	candidate
	// A removed host keeps its row, since accounts refer to it, and resumes there if it is added again.
	removed
	// A vacant row is given to the next new host.
	vacant
	admissions
)

// hostCensus follows from the host table.
type hostCensus struct {
	count  [admissions]int
	vacant []model.HostID // sorted
}

func (c *hostCensus) add(h *hostRow, delta int) {
	c.count[h.Admission] += delta
	if h.Admission != vacant {
		return
	}
	if i, found := slices.BinarySearch(c.vacant, h.ID); found {
		c.vacant = slices.Delete(c.vacant, i, i+1)
	} else {
		c.vacant = slices.Insert(c.vacant, i, h.ID)
	}
}

// HostChanges are the leader's upkeep of the host table.
type HostChanges struct {
	Stored  []HostStored  `cbor:",omitempty"`
	Expire  []HostExpiry  `cbor:",omitempty"`
	Refused []HostRefused `cbor:",omitempty"`
	Release []string      `cbor:",omitempty"` // held accounts
}

// HostRefused is a host's last refusal.
type HostRefused struct {
	Host    model.HostID
	Refusal model.Refusal
}

// HostStored is how much a host has on the stores.
type HostStored struct {
	Host   model.HostID
	Bytes  int64
	Recent int64 `cbor:",omitempty"`
}

// HostExpiry forgets a host that has never sent an event. A candidate first loses the accounts named.
type HostExpiry struct {
	Name string
	DIDs []string `cbor:",omitempty"`
}

func (m *Machine) changeHosts(changes *HostChanges) {
	for _, stored := range changes.Stored {
		if h := m.host(stored.Host); h != nil {
			h.DiskUse, m.dirty.settings[h] = model.DiskUse{Bytes: stored.Bytes, Recent: stored.Recent, At: m.at.UTC()}, true
		}
	}
	for _, refused := range changes.Refused {
		if h := m.host(refused.Host); h != nil {
			h.Refused, m.dirty.settings[h] = refused.Refusal, true
		}
	}
	m.release(changes.Release)
	for _, expiry := range changes.Expire {
		if h := m.byName[expiry.Name]; h != nil {
			m.expire(h, expiry.DIDs)
		}
	}
}

func (m *Machine) expire(h *hostRow, dids []string) {
	for _, did := range dids {
		if a := m.account(did); h.Admission == candidate && a.Home == h.ID {
			m.moveHome(a, nil)
		}
	}
	if h.Accounts == 0 && !h.Banned && (h.Admission != admitted || h.silent()) {
		m.removeHost(h)
	}
}

// silent reports that no event of the host was ever judged, so that no account remembers its id.
func (h *hostRow) silent() bool { return h.Claimed == model.StreamPosition{} }

func (m *Machine) setAdmission(h *hostRow, next admission) {
	m.census.add(h, -1)
	h.Admission = next
	m.census.add(h, +1)
	m.changeHost(h)
}

// admittedHost finds a host of this relay by name.
func (m *Machine) admittedHost(name string) *hostRow {
	if h := m.byName[name]; h != nil && h.Admission == admitted {
		return h
	}
	return nil
}

// enrol gives a name a row, or a new standing to the row that it has.
func (m *Machine) enrol(name string, cursor int64, as admission) *hostRow {
	h := m.byName[name]
	switch {
	case h != nil:
	case len(m.census.vacant) > 0:
		h = m.host(m.census.vacant[0])
		*h = hostRow{hostSettings: hostSettings{ID: h.ID, Assignment: h.Assignment, Admission: vacant}}
	default:
		h = &hostRow{hostSettings: hostSettings{ID: model.HostID(len(m.hosts) + 1), Name: name}}
		m.indexHost(h)
	}
	h.Name, h.Added, h.DomainBanned = name, m.at.UTC(), m.domainBanned(name)
	m.inheritLimits(h)
	m.byName[name] = h
	if h.silent() {
		h.Position.Cursor, m.dirty.progress[h] = cursor, true
	}
	m.setAdmission(h, as)
	return h
}

func (m *Machine) removeHost(h *hostRow) {
	if h.Node != 0 {
		m.setReader(h, 0)
	}
	if h.Accounts > 0 || !h.silent() {
		m.setAdmission(h, removed)
		return
	}
	delete(m.byName, h.Name)
	h.Name = "(vacant)" // which no identity can name
	m.setAdmission(h, vacant)
}

func (m *Machine) removeForOperator(name string) error {
	h := m.admittedHost(name)
	switch {
	case h == nil:
		return fmt.Errorf("host %s: %w", name, control.ErrNotFound)
	case h.Banned:
		return fmt.Errorf("%w: removing %s would lift its ban; unban it first", control.ErrUnsafe, name)
	}
	m.removeHost(h)
	return nil
}

// Candidates returns the hosts that await admission.
func (m *Machine) Candidates() []model.Host {
	m.mu.RLock()
	none := m.census.count[candidate] == 0
	m.mu.RUnlock()
	if none {
		return nil
	}
	return slices.Collect(m.hostsOf(candidate, 0))
}
