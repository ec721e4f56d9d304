package accounts

import (
	"bytes"
	"cmp"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// Before Version5 a host's row could go to another host with accounts in it, which also spoiled
// its tally, and a takedown did not say which host it went with. This file mends such states.

// Recount has each host's tally follow from the tables, and mends the marked accounts
// at once, since the wrong host would be asked about them. The store must be up to date.
func (m *Machine) Recount() {
	tallies, marked := map[model.HostID]*hosts.Tally{}, &Mending{}
	of := func(host model.HostID) *hosts.Tally {
		tallies[host] = cmp.Or(tallies[host], new(hosts.Tally))
		return tallies[host]
	}
	each := func(table ledger.Table, visit func(key []byte)) {
		m.Check(m.DB.Scan(table.Key(), nil, func(key, _ []byte) (bool, error) { visit(key); return true, nil }))
	}
	each(ledger.Marks, func(key []byte) {
		host, did := ledger.CutHost(key)
		of(host).Marked++
		marked.DIDs = append(marked.DIDs, did)
	})
	each(ledger.Held, func(key []byte) {
		host, _ := ledger.CutHost(key)
		of(host).Held++
	})
	each(ledger.Parked, func(key []byte) {
		did, _, _ := bytes.Cut(key, []byte{0})
		of(m.account(string(did)).Home).Parked++
	})
	m.hosts.Recount(func(host model.HostID) hosts.Tally { return *of(host) })
	m.Mend(marked)
}

// Mending is a page of the accounts that Unmended found.
type Mending struct {
	DIDs []string `cbor:",omitempty"`
	Last bool     `cbor:",omitempty"`
}

// Mend takes each account to the host that its identity names.
func (m *Machine) Mend(page *Mending) {
	for _, did := range page.DIDs {
		a := m.account(did)
		m.nameTakedown(a)
		if m.astray(a.account) {
			m.followMove(a)
		}
	}
	m.Totals.HomesMended = m.Totals.HomesMended || page.Last
}

func (m *Machine) astray(a *account) bool {
	return a.Home != 0 && m.hosts.ByID(a.Home).Name != a.Identity.Host
}

// nameTakedown prefers a host that is still banned: that of the account's row, or else that of its
// last commit, since none is relayed after a takedown.
func (m *Machine) nameTakedown(a open) {
	if !a.WithHost || len(a.DownWith) > 0 {
		return
	}
	name := a.Identity.Host
	for _, id := range []model.HostID{a.LastCommit.Host, a.Home} {
		if h := m.hosts.ByID(id); h != nil && (h.Banned || name == "") {
			name = h.Name
		}
	}
	if name != "" {
		m.change(a).DownWith = []string{name}
	}
}

// Unmended looks through the accounts after a DID, and returns where to go on from.
func (q Queries) Unmended(after string) (page Mending, next string, err error) {
	if err := q.m.Flush(); err != nil {
		return page, after, err
	}
	seen := 0
	err = q.m.DB.Scan(ledger.Accounts.Key(), justAfter(after), func(did, value []byte) (bool, error) {
		var a account
		if err := a.decode(value); err != nil {
			return false, err
		}
		q.m.Mu.RLock()
		defer q.m.Mu.RUnlock()
		if q.m.astray(&a) || a.WithHost && len(a.DownWith) == 0 {
			page.DIDs = append(page.DIDs, string(did))
		}
		if seen++; seen >= maxSkipped || len(page.DIDs) >= control.MaxPage {
			next = string(did)
		}
		return next == "", nil
	})
	page.Last = next == ""
	return page, next, err
}
