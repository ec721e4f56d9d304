// Package state is the sequencer's replicated state machine. It hands each command to its
// parts: accounts, hosts, members and storage. They share a ledger, which makes one write of their changes.
//
// It is deterministic. The same entries give the same state however they are
// grouped, and it reads no clock and no network. An event's seq, its account's
// head and its host's cursor change in one entry, and entries reach the disk whole.
package state

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts"
	"driftwood.example/driftwood/internal/role/sequencer/state/aside"
	"driftwood.example/driftwood/internal/role/sequencer/state/debts"
	"driftwood.example/driftwood/internal/role/sequencer/state/grants"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/members"
	"driftwood.example/driftwood/internal/role/sequencer/state/quiet"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// One write gathers many entries, so that a row which each of them changes is
// stored once. It ends at so many bytes of them, or when something needs the store itself.
const maxUnflushedBytes = 512 << 10

type (
	accountQueries = accounts.Queries
	debtQueries    = debts.Queries
	hostQueries    = hosts.Queries
	storageQueries = storage.Queries
)

// Machine implements consensus.Machine. Its queries are safe for concurrent use.
type Machine struct {
	accountQueries
	debtQueries
	hostQueries
	storageQueries
	Quiet   *quiet.Machine
	Grants  *grants.Machine
	summary atomic.Pointer[Summary]
	// closing is held while the files are replaced or closed, and guards closed. It is taken before the ledger's Mu.
	closing sync.RWMutex
	closed  bool

	ledger     *ledger.Ledger
	accounts   *accounts.Machine
	debts      *debts.Machine
	frozen     accounts.Frozen
	rules      accounts.Rules // one of those two, for the entries being applied
	aside      *aside.Machine
	hosts      *hosts.Machine
	members    *members.Machine
	storage    *storage.Machine
	writeBytes int

	log          *slog.Logger
	logViolation sync.Once
}

// Open opens or creates the state in dir.
func Open(fs vfs.FS, dir string, log *slog.Logger) (*Machine, error) {
	db, err := kv.Open(fs, dir, log)
	if err != nil {
		return nil, err
	}
	m := &Machine{log: log}
	m.ledger = &ledger.Ledger{DB: db, Flush: m.flush}
	m.hosts, m.hostQueries = hosts.New(m.ledger)
	m.aside = aside.New(m.ledger, m.hosts)
	m.storage, m.storageQueries = storage.New(m.ledger)
	m.members = members.New(m.ledger, m.storage)
	m.storage.Node, m.storage.Members = m.members.Node, m.members.All
	m.Quiet, m.Grants = quiet.New(m.ledger), grants.New(m.ledger)
	m.accounts, m.accountQueries = accounts.New(m.ledger, m.hosts, m.storage, func() *ledger.Totals { return &m.Summary().Totals })
	m.debts, m.debtQueries = debts.New(m.ledger, m.hosts, m.storage, m.accounts.Told)
	m.accounts.Observer, m.accounts.Aside, m.aside.Changed = m.debts, m.aside, m.accounts.Unshelve
	m.frozen = m.accounts.Frozen()
	if err := m.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", dir, err), m.Close())
	}
	return m, nil
}

// load reads what is kept in memory. Of the accounts, that is only the recent changes.
func (m *Machine) load() error {
	m.accounts.Stop()
	l := m.ledger
	l.Mu.Lock()
	defer l.Mu.Unlock()
	var version model.ClusterVersion
	if err := l.DB.Get(ledger.VersionRow.Key(), ledger.Into(&version)); err != nil {
		return err
	}
	if err := checkFormat(version); err != nil {
		return err
	}
	if err := m.accounts.Load(); err != nil {
		return err
	}
	l.Totals, l.Policy = ledger.Totals{}, ledger.Policy{}
	err := errors.Join(
		l.DB.Get(ledger.TotalsRow.Key(), ledger.Into(&l.Totals)),
		l.DB.Get(ledger.PolicyRow.Key(), ledger.Into(&l.Policy)),
		m.members.Load(), m.storage.Load(), m.hosts.Load(), m.aside.Load(), m.debts.Load(), m.Quiet.Load(), m.Grants.Load(),
	)
	if err == nil {
		m.publish()
	}
	return err
}

// Close makes the state durable and releases it.
func (m *Machine) Close() error {
	m.closing.Lock()
	defer m.closing.Unlock()
	m.closed = true
	m.accounts.Stop()
	return errors.Join(m.flush(), m.accounts.Close(), m.ledger.DB.Close())
}

// WhileOpen makes queries on a node that need not lead, and whose state a snapshot may thus replace at any time.
func (m *Machine) WhileOpen(query func() error) error {
	if !m.closing.TryRLock() {
		return os.ErrClosed
	}
	defer m.closing.RUnlock()
	if m.closed {
		return os.ErrClosed
	}
	return query()
}

// Interrupt precedes Close. An Apply that has to wait for room then gives context.Canceled, and changes nothing.
func (m *Machine) Interrupt() { m.accounts.Interrupt() }

// Violation is the first of the accounts' invariants that was found broken. It must not be called during an Apply.
func (m *Machine) Violation() error { return m.accounts.Violation() }

// Short reports whether the disk is down to its reserve, or to less than a write-back takes.
func (m *Machine) Short() bool { return m.ledger.DB.Short() || m.accounts.Cramped() }

// Applied is the index of the last entry applied.
func (m *Machine) Applied() uint64 { return m.Summary().Applied }

// Apply applies entries. An entry's Local, if set, is its *Command, and receives the Result.
func (m *Machine) Apply(entries []consensus.Entry) error {
	commands, err := decodeAll(entries)
	if err != nil {
		return err
	}
	// An upgrade may read whole tables, so the store must have all that came before it. Other rules may apply after it.
	from := 0
	for i, c := range commands {
		if c == nil || c.Upgrade == 0 {
			continue
		}
		if err := m.apply(entries[from:i], commands[from:i]); err != nil {
			return err
		}
		if err := m.flush(); err != nil {
			return err
		}
		if err := m.apply(entries[i:i+1], commands[i:i+1]); err != nil {
			return err
		}
		from = i + 1
	}
	return m.apply(entries[from:], commands[from:])
}

func (m *Machine) apply(entries []consensus.Entry, commands []*Command) error {
	if len(entries) == 0 {
		return nil
	}
	var dids []string
	for _, c := range commands {
		if c != nil {
			dids = c.appendDIDs(dids)
		}
	}
	if m.rules = m.accounts; !m.Summary().View.Reached(model.Version6) {
		m.rules = m.frozen
	}
	if err := m.rules.Prefetch(dids); err != nil {
		return err
	}

	m.ledger.Mu.Lock()
	defer m.ledger.Mu.Unlock()
	if m.ledger.Failure != nil { // a query's flush has failed, and released the write
		return m.ledger.Failure
	}
	if m.ledger.Write == nil {
		m.ledger.Write = m.ledger.DB.Begin()
	}
	if m.ledger.Totals.Applied == 0 {
		m.storeFormat()
	}
	for i, c := range commands {
		m.ledger.Totals.Applied, m.writeBytes = entries[i].Index, m.writeBytes+len(entries[i].Data)
		if c != nil {
			c.Result = m.execute(c)
			m.storage.EndEntry()
		}
	}
	if m.ledger.Failure != nil {
		return m.ledger.Failure
	}
	if m.rules.Share(); m.ledger.Failure != nil {
		return m.ledger.Failure
	}
	if err := m.accounts.Violation(); err != nil {
		m.logViolation.Do(func() {
			m.log.Error("an account is in a state that no rule should leave: please report this", "problem", err)
		})
	}
	m.storage.FileChanges()
	m.publish()
	if m.writeBytes >= maxUnflushedBytes {
		return m.endWrite()
	}
	return nil
}

func decodeAll(entries []consensus.Entry) ([]*Command, error) {
	commands := make([]*Command, len(entries))
	return commands, ledger.InParallel(len(entries), 4, runtime.GOMAXPROCS(0), func(from, to int) (err error) {
		for i := from; i < to && err == nil; i++ {
			if local, ok := entries[i].Local.(*Command); ok {
				commands[i] = local
			} else if len(entries[i].Data) > 0 {
				commands[i], err = decodeCommand(entries[i].Data)
			}
		}
		return err
	})
}

func (m *Machine) flush() error {
	m.ledger.Mu.Lock()
	defer m.ledger.Mu.Unlock()
	return m.endWrite()
}

func (m *Machine) endWrite() error {
	l := m.ledger
	if l.Write == nil || l.Failure != nil {
		return l.Failure
	}
	m.hosts.Store()
	m.members.Store()
	m.storage.Store()
	l.Write.Blind.Set(ledger.TotalsRow.Key(), codec.Marshal(&l.Totals))
	if l.PolicyChanged {
		l.Write.Blind.Set(ledger.PolicyRow.Key(), codec.Marshal(&l.Policy))
	}
	if l.Failure = l.Write.Commit(); l.Failure == nil {
		l.Write, l.PolicyChanged, m.writeBytes = nil, false, 0
		m.accounts.Committed()
	}
	return l.Failure
}

// Sync makes the state durable up to the index that it returns.
func (m *Machine) Sync() (uint64, error) {
	applied := m.Applied()
	return applied, errors.Join(m.flush(), m.ledger.DB.Sync())
}

// WriteBack does at once what the accounts' table does in the background once it has grown. It is for simulations.
func (m *Machine) WriteBack() error { return m.accounts.WriteBack() }

// Assignments tells a node what has changed among its hosts.
func (m *Machine) Assignments(r *control.AssignmentsRequest) (*control.AssignmentsReply, error) {
	m.ledger.Mu.RLock()
	defer m.ledger.Mu.RUnlock()
	if m.members.InSession(r.Node, r.Session) == nil {
		return nil, control.ErrSessionOver
	}
	reply := m.hosts.Assignments(r)
	for i := range reply.Hosts {
		reply.Hosts[i].SetAside = m.aside.Of(&reply.Hosts[i])
	}
	reply.Redactions = m.ledger.Totals.Redactions.Made
	return reply, nil
}

// SetAside returns what a host has set aside, by DID.
func (m *Machine) SetAside(host *model.Host) []model.SetAside {
	m.ledger.Mu.RLock()
	defer m.ledger.Mu.RUnlock()
	return m.aside.Of(host)
}

// SetAsideEditions has a number above 0 for each host that has set something aside, which changes whenever that does.
func (m *Machine) SetAsideEditions() map[model.HostID]uint64 {
	m.ledger.Mu.RLock()
	defer m.ledger.Mu.RUnlock()
	return m.aside.Editions()
}
