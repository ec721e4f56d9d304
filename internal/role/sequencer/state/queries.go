package state

import (
	"iter"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Accounts are read without the machine's lock, so these queries hold up Apply for a flush at most.

// Accounts returns accounts in the order asked. An unknown one has only its DID.
func (m *Machine) Accounts(dids []string) ([]model.Account, error) {
	progress := m.Summary().Import
	stored, err := m.readAccounts(dids)
	accounts := make([]model.Account, len(stored))
	for i := range stored {
		accounts[i] = stored[i].export(dids[i])
		accounts[i].Miscounted = stored[i].deletedAtHome() && !stored[i].Uncounted
		progress.date(&accounts[i])
	}
	return accounts, err
}

// maxSkipped bounds the work for one page when most accounts have no commit yet.
const maxSkipped = 20_000

// ListAccounts pages through the accounts that have a head, of their own or as their host lists it, by DID.
func (m *Machine) ListAccounts(page *control.Page) (reply control.AccountPage, err error) {
	if err := m.flush(); err != nil {
		return reply, err
	}
	skipped := 0
	err = m.db.Scan(accountTable.key(), justAfter(page.After), func(did, value []byte) (bool, error) {
		var a account
		if err := a.decode(value); err != nil {
			return false, err
		}
		if a.hasHead() || a.Listed.Rev != 0 {
			reply.Accounts = append(reply.Accounts, a.export(string(did)))
		} else {
			skipped++
		}
		if len(reply.Accounts) >= control.PageLimit(page.Limit) || skipped >= maxSkipped {
			reply.Next = string(did)
		}
		return reply.Next == "", nil
	})
	return reply, err
}

// Marked pages through a host's marked accounts.
func (m *Machine) Marked(r *control.AccountsOfHost) ([]model.Account, error) {
	return m.ofHost(markTable, r)
}

// Hosted pages through all the accounts that a host has spoken for.
func (m *Machine) Hosted(r *control.AccountsOfHost) ([]model.Account, error) {
	return m.ofHost(homeTable, r)
}

func (m *Machine) ofHost(index table, r *control.AccountsOfHost) ([]model.Account, error) {
	page, err := m.indexed(index.byHost(r.Host, ""), &control.Page{After: r.After, Limit: r.Limit})
	return page.Accounts, err
}

// Takedowns pages through the accounts that are taken down.
func (m *Machine) Takedowns(page *control.Page) (control.AccountPage, error) {
	return m.indexed(takedownTable.key(), page)
}

// indexed reads a page of the accounts whose DIDs follow prefix in an index.
func (m *Machine) indexed(prefix []byte, page *control.Page) (reply control.AccountPage, err error) {
	if err := m.flush(); err != nil {
		return reply, err
	}
	var dids []string
	err = m.db.Scan(prefix, justAfter(page.After), func(did, _ []byte) (bool, error) {
		dids = append(dids, string(did))
		if len(dids) >= control.PageLimit(page.Limit) {
			reply.Next = string(did)
		}
		return reply.Next == "", nil
	})
	if err == nil {
		reply.Accounts, err = m.Accounts(dids)
	}
	return reply, err
}

func justAfter(key string) []byte { return append([]byte(key), 0) }

// Host finds a host by name.
func (m *Machine) Host(name string) (model.Host, bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if h := m.admittedHost(name); h != nil {
		return h.export(m.totals.Now), true
	}
	return model.Host{}, false
}

// HostName is empty for a host that is no longer one of this relay's.
func (m *Machine) HostName(id model.HostID) string {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if h := m.host(id); h != nil && h.Admission == admitted {
		return h.Name
	}
	return ""
}

// hostsPerLock keeps a walk over all hosts from holding up Apply.
const hostsPerLock = 2048

// Hosts yields the hosts with ids above after. The loop's body must be quick, and must not call the machine.
func (m *Machine) Hosts(after model.HostID) iter.Seq[model.Host] { return m.hostsOf(admitted, after) }

func (m *Machine) hostsOf(kind admission, after model.HostID) iter.Seq[model.Host] {
	return func(yield func(model.Host) bool) {
		for next, more := int(after), true; more; {
			m.mu.RLock()
			for end := next + hostsPerLock; more && next < end; next++ {
				more = next < len(m.hosts) && (m.hosts[next].Admission != kind || yield(m.hosts[next].export(m.totals.Now)))
			}
			m.mu.RUnlock()
		}
	}
}

// Admissible tells why anyone's request to crawl a host would be refused.
func (m *Machine) Admissible(name string) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.admissible(name, false)
}

// Policy returns the operator's standing decisions.
func (m *Machine) Policy() control.Policy {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return control.Policy{CrawlClosed: m.policy.CrawlClosed, BannedDomains: m.policy.BannedDomains, Limits: m.policy.Limits, BannedConsumers: m.policy.BannedConsumers}
}
