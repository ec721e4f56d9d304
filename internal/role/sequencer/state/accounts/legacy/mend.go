package legacy

import (
	"bytes"
	"cmp"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// Before Version5 a host's row could go to another host with accounts in it, which also spoiled
// its tally, and a takedown did not say which host it went with. This file mends such states.

// Recount has each host's tally follow from the tables, and mends the marked accounts
// at once, since the wrong host would be asked about them. The store must be up to date.
func (m *Machine) Recount() {
	tallies, marked := map[model.HostID]*hosts.Tally{}, []string(nil)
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
		marked = append(marked, did)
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

// Mend takes each account to the host that its identity names.
func (m *Machine) Mend(dids []string) {
	for _, did := range dids {
		a := m.account(did)
		m.nameTakedown(a)
		if m.misfiled(a.Row) {
			m.followMove(a)
		}
	}
}

func (m *Machine) misfiled(a *Row) bool {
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
