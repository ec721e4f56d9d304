package hosts

import (
	"cmp"
	"fmt"
	"slices"
	"time"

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
	// A vacant row is given to the next new host, so no account may refer to it.
	vacant
	admissions
)

// hostCensus follows from the host table.
type hostCensus struct {
	count  [admissions]int
	vacant []model.HostID // sorted
}

func (c *hostCensus) add(h *Row, delta int) {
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

// HostLag is how late a host's stream runs. It needs Version5.
type HostLag struct {
	Host model.HostID
	Lag  time.Duration
}

func (m *Machine) NoteLags(lags []HostLag) {
	for _, l := range lags {
		if h := m.ByID(l.Host); h != nil {
			h.Lag, m.dirty.settings[h] = l.Lag, true
		}
	}
}

// Note stores what the leader has heard from the hosts' readers.
func (m *Machine) Note(stored []HostStored, refused []HostRefused) {
	for _, s := range stored {
		if h := m.ByID(s.Host); h != nil {
			m.setDiskUse(h, s.Bytes, s.Recent)
		}
	}
	for _, r := range refused {
		if h := m.ByID(r.Host); h != nil {
			h.Refused, m.dirty.settings[h] = new(r.Refusal), true
		}
	}
}

// NoteCharges stores what a batch says of the disk that its hosts have used.
func (m *Machine) NoteCharges(b *model.Batch) {
	for _, c := range b.Charges {
		if h := m.Assigned(b.Node, c.Host, c.Assignment); h != nil {
			m.setDiskUse(h, c.Bytes, c.Recent)
		}
	}
}

func (m *Machine) setDiskUse(h *Row, bytes, recent int64) {
	h.DiskUse, m.dirty.settings[h] = &model.DiskUse{Bytes: bytes, Recent: recent, At: m.At.UTC()}, true
}

// Expire forgets a host, unless it is in use.
func (m *Machine) Expire(h *Row) {
	if h.Admission != vacant && !h.Banned && (h.Admission != admitted || h.silent()) && !m.inhabited(h) {
		m.removeHost(h)
	}
}

// IsCandidate reports whether the host awaits admission.
func (h *Row) IsCandidate() bool { return h.Admission == candidate }

// silent reports that no event of the host was ever judged, so that no account remembers its id.
func (h *Row) silent() bool { return h.Claimed == model.StreamPosition{} }

func (m *Machine) setAdmission(h *Row, next admission) {
	m.setDormant(h, false)
	m.census.add(h, -1)
	h.Admission = next
	m.census.add(h, +1)
	m.changeHost(h)
}

// admittedHost finds a host of this relay by name.
func (m *Machine) admittedHost(name string) *Row {
	if h := m.byName[name]; h != nil && h.Admission == admitted {
		return h
	}
	return nil
}

// enrol gives a name a row, or new terms to the row that it has.
func (m *Machine) enrol(name string, cursor int64, as admission) *Row {
	h := m.byName[name]
	switch {
	case h != nil:
	case len(m.census.vacant) > 0:
		h = m.ByID(m.census.vacant[0])
		*h = Row{hostSettings: hostSettings{ID: h.ID, Assignment: h.Assignment, Admission: vacant}}
	default:
		h = &Row{hostSettings: hostSettings{ID: model.HostID(len(m.hosts) + 1), Name: name}}
		m.indexHost(h)
	}
	h.Name, h.Added, h.DomainBanned = name, m.At.UTC(), m.domainBanned(name)
	m.inheritLimits(h)
	m.byName[name] = h
	if h.silent() {
		h.Position.Cursor, m.dirty.progress[h] = cursor, true
		if m.Reached(model.Version5) {
			h.Position.Digest = 0 // it belongs to the old cursor
		}
	}
	m.setAdmission(h, as)
	return h
}

func (m *Machine) removeHost(h *Row) {
	if h.Node != 0 {
		m.setReader(h, 0)
	}
	if !h.silent() || h.Shelf.Frames > 0 || m.inhabited(h) {
		m.setAdmission(h, removed)
		return
	}
	delete(m.byName, h.Name)
	h.Name = "(vacant)" // which no identity can name
	m.setAdmission(h, vacant)
}

func (m *Machine) RemoveForOperator(name string) error {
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

// Discover returns the host that an account has moved to, or nil if there is no room for it.
func (m *Machine) Discover(name string) *Row {
	switch h := m.byName[name]; {
	case h != nil && (h.Admission != removed || m.census.count[candidate] >= MaxCandidates):
		return h
	case m.Upgraded() && m.census.count[candidate] < MaxCandidates:
		return m.enrol(name, 0, candidate)
	case !m.Upgraded() && len(m.hosts) < MaxOpenHosts:
		return m.enrol(name, 0, admitted)
	}
	return nil
}

// admissible tells why a host may not be crawled.
func (m *Machine) admissible(name string, byOperator bool) error {
	h := m.byName[name]
	switch {
	case (h != nil && h.banned()) || m.domainBanned(name):
		return fmt.Errorf("%s: %w", name, control.ErrHostBanned)
	case m.admittedHost(name) != nil || byOperator:
		return nil
	case m.Policy.CrawlClosed || m.census.count[admitted] >= MaxOpenHosts:
		return control.ErrCrawlClosed
	}
	return nil
}

// Crawl adds the hosts that it may, and reports the first that it may not.
func (m *Machine) Crawl(c *control.Crawl) (added int, refusal error) {
	for _, name := range c.Names {
		if c.ByOperator || !m.Policy.CrawlClosed {
			m.keep(name)
		}
		if err := m.admissible(name, c.ByOperator); err != nil {
			refusal = cmp.Or(refusal, err)
			continue
		}
		h := m.admittedHost(name)
		if h == nil {
			m.enrol(name, c.Cursor, admitted)
			added++
		} else if c.Cursor != model.Live { // a list that is imported again is no sign that its hosts are back
			h.Crawls++
			m.setDormant(h, false)
			m.changeHost(h)
		}
		if h == nil || c.Vouches() {
			m.SetStranger(name, !c.Vouches())
		}
	}
	return added, refusal
}
