package hosts

import (
	"iter"
	"math"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Queries read a machine. They are safe for concurrent use.
type Queries struct{ m *Machine }

// Host finds a host by name.
func (q Queries) Host(name string) (model.Host, bool) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	if h := q.m.admittedHost(name); h != nil {
		return h.export(q.m.Totals.Now), true
	}
	return model.Host{}, false
}

// HostName is empty for a host that is no longer one of this relay's.
func (q Queries) HostName(id model.HostID) string {
	name, _ := q.HostNameAndDormancy(id)
	return name
}

// HostNameAndDormancy is HostName, and whether the host is dormant.
func (q Queries) HostNameAndDormancy(id model.HostID) (string, bool) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	if h := q.m.ByID(id); h != nil && h.Admission == admitted {
		return h.Name, h.Dormant
	}
	return "", false
}

// hostsPerLock keeps a walk over all hosts from holding up Apply.
const hostsPerLock = 2048

// Hosts yields the hosts with ids above after. The loop's body must be quick, and must not call the machine.
func (q Queries) Hosts(after model.HostID) iter.Seq[model.Host] {
	return q.m.hostsOf(admitted, after, 1, noEnd)
}

const noEnd model.HostID = math.MaxUint32

func (m *Machine) hostsOf(kind admission, after, page, pageEnd model.HostID) iter.Seq[model.Host] {
	return func(yield func(model.Host) bool) {
		m.rows(after, page, pageEnd)(func(h *Row) bool { return h.Admission != kind || yield(h.export(m.Totals.Now)) })
	}
}

// rows takes the lock, and yields what nextRow finds.
func (m *Machine) rows(after, page, pageEnd model.HostID) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		for last, more := after, true; more; {
			m.Mu.RLock()
			for left := hostsPerLock; more && left > 0; left-- {
				h := m.nextRow(last+1, page, pageEnd)
				if more = h != nil && h.ID > last && yield(h); more {
					last = h.ID
				}
			}
			m.Mu.RUnlock()
		}
	}
}

// KnownHosts is how many are admitted.
func (q Queries) KnownHosts() int {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	return q.m.census.count[admitted]
}

// Admissible tells why anyone's request to crawl a host would be refused.
func (q Queries) Admissible(name string) error {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	return q.m.admissible(name, false)
}

// Policy returns the operator's standing decisions.
func (q Queries) Policy() control.Policy {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	return control.Policy{CrawlClosed: q.m.Policy.CrawlClosed, BannedDomains: q.m.Policy.BannedDomains, Limits: q.m.Policy.Limits, BannedConsumers: q.m.Policy.BannedConsumers, Dropping: q.m.Policy.Dropping}
}

// Candidates returns the hosts that await admission.
func (q Queries) Candidates() []model.Host {
	q.m.Mu.RLock()
	none := q.m.census.count[candidate] == 0
	q.m.Mu.RUnlock()
	if none {
		return nil
	}
	return slices.Collect(q.m.hostsOf(candidate, 0, 0, 0))
}
