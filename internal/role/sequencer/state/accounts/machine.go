// Package accounts is the part of the sequencer's state that holds the accounts, and decides what consumers hear of each.
//
// An account has what consumers were told, and what its host has shown. A command records the latter, and then calls
// settle, which compares the two: it announces a status that differs, and keeps the account due for a check while anything else does.
package accounts

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table"
	"driftwood.example/driftwood/internal/role/sequencer/state/aside"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Machine holds the accounts. Its caller holds the ledger's lock.
type Machine struct {
	*table.Table
	table.Opened[account]
	// Observer, if set, is shown every event of an account as it gets its seq.
	Observer Observer
	// Aside is set before any command.
	Aside *aside.Machine

	hosts     *hosts.Machine
	storage   *storage.Machine
	published func() *ledger.Totals // for queries, which take no lock
	changes   unflushedChanges
	telling   Telling
	released  released // by the present command

	verdicts  map[model.Verdict]uint64
	arrivals  map[model.HostID]int64
	violation error
}

// New returns a machine that reads accounts as they are needed.
func New(l *ledger.Ledger, h *hosts.Machine, s *storage.Machine, published func() *ledger.Totals) (*Machine, Queries) {
	_, disk := l.DB.Disk()
	m := &Machine{Table: table.New(l, table.SizesFor(disk)), hosts: h, storage: s, published: published}
	m.Opened = table.Opened[account]{Table: m.Table, Decode: (*account).decode, AppendTo: (*account).appendTo}
	m.verdicts, m.arrivals, m.changes.rows = map[model.Verdict]uint64{}, map[model.HostID]int64{}, map[string][]byte{}
	return m, Queries{m}
}

// Committed says that the store has the write.
func (m *Machine) Committed() { m.changes.clear() }

// open is an account that the current write may change, after a call to change.
type open struct {
	*account
	did string
}

func (m *Machine) account(did string) open { return open{m.Get(did), did} }

func (m *Machine) change(a open) open {
	m.Change(a.did)
	return a
}
