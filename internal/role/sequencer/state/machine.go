// Package state is the sequencer's replicated state machine: accounts, hosts,
// nodes, extents, segments and the order log. Claims get their verdicts and seqs in claims.go.
//
// It is deterministic. The same entries give the same state however they are
// grouped, and it reads no clock and no network. An event's seq, its account's
// head and its host's cursor change in one entry, and entries reach the disk whole.
package state

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/system/memory"
)

// Machine implements consensus.Machine. Its queries are safe for concurrent use.
type Machine struct {
	db        *kv.DB
	cache     *kv.Cache
	readers   chan struct{} // bounds the reads of accounts from the store, each of which can hold a thread
	unflushed unflushed
	catalog   cataloguer
	summary   atomic.Pointer[Summary]

	mu       sync.RWMutex
	totals   totals
	policy   policy
	nodes    map[model.NodeID]*nodeRow
	extents  map[model.ExtentID]*extentRow
	hosts    []*hostRow      // by ID - 1
	segments []model.Segment // by seq
	census   hostCensus
	byName   map[string]*hostRow
	changes  hostChanges
	tail     []model.OrderRecord // the newest records, for live readers
	verdicts map[model.Verdict]uint64
	arrivals map[model.HostID]int64

	write      *kv.Write // nil if the store is up to date
	writeBytes int
	dirty      dirtyRows
	failure    error // the first read or write that failed; it stops the node

	// The rest belongs to the goroutine that applies.
	opened     map[string]*account // by the current Apply
	preloading preloading
	at         time.Time // of the command being applied
	growing    model.OrderRecord
}

// Open opens or creates the state in dir.
func Open(fs vfs.FS, dir string, log *slog.Logger) (*Machine, error) {
	cache, err := kv.NewCache(int(memory.Shares().Accounts), placeOf)
	if err != nil {
		return nil, err
	}
	db, err := kv.Open(fs, dir, log)
	if err != nil {
		return nil, errors.Join(err, cache.Close())
	}
	m := &Machine{db: db, cache: cache, readers: make(chan struct{}, readersPerCore*runtime.GOMAXPROCS(0)), verdicts: map[model.Verdict]uint64{}}
	m.arrivals = map[model.HostID]int64{}
	m.unflushed.rows, m.unflushed.changes = map[string][]byte{}, map[string][]byte{}
	m.dirty = dirtyRows{
		settings: map[*hostRow]bool{}, progress: map[*hostRow]bool{},
		extents: map[model.ExtentID]bool{}, nodes: map[model.NodeID]bool{},
	}
	if err := m.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", dir, err), m.Close())
	}
	return m, nil
}

// Close makes the state durable and releases it.
func (m *Machine) Close() error {
	m.preloading.end()
	return errors.Join(m.flush(), m.db.Close(), m.cache.Close())
}

// Short reports whether the disk is down to its reserve.
func (m *Machine) Short() bool { return m.db.Short() }

// Applied is the index of the last entry applied.
func (m *Machine) Applied() uint64 { return m.Summary().Applied }

// Apply applies entries. An entry's Local, if set, is its *Command, and receives the Result.
func (m *Machine) Apply(entries []consensus.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	commands, err := decodeAll(entries)
	if err != nil {
		return err
	}
	if err := m.prefetch(commands); err != nil {
		return err
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	if m.failure != nil { // a query's flush has failed, and released the write
		return m.failure
	}
	if m.write == nil {
		m.write = m.db.Begin()
	}
	if m.totals.Applied == 0 {
		m.storeFormat()
	}
	for i, c := range commands {
		m.totals.Applied, m.writeBytes = entries[i].Index, m.writeBytes+len(entries[i].Data)
		if c != nil {
			c.Result = m.execute(c)
			m.endRecord()
		}
	}
	if m.failure != nil {
		return m.failure
	}
	m.shareAccounts()
	m.fileChanges()
	m.publish()
	if len(m.unflushed.rows) >= maxUnflushedAccounts || m.writeBytes >= maxUnflushedBytes {
		return m.endWrite()
	}
	return nil
}

func decodeAll(entries []consensus.Entry) ([]*Command, error) {
	commands := make([]*Command, len(entries))
	return commands, inParallel(len(entries), 4, runtime.GOMAXPROCS(0), func(from, to int) (err error) {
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

// check keeps the rules free of error paths: after a failed read the write is thrown away.
func (m *Machine) check(err error) {
	if m.failure == nil {
		m.failure = err
	}
}

// Sync makes the state durable up to the index that it returns.
func (m *Machine) Sync() (uint64, error) {
	applied := m.Applied()
	return applied, errors.Join(m.flush(), m.db.Sync())
}

type snapshot struct {
	*kv.Image
	index uint64
}

func (s snapshot) Index() uint64 { return s.index }

// Snapshot captures the state.
func (m *Machine) Snapshot() (consensus.Snapshot, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.endWrite(); err != nil {
		return nil, err
	}
	image, err := m.db.Image()
	if err != nil {
		return nil, err
	}
	return snapshot{image, m.totals.Applied}, nil
}

// Restore replaces the state with a snapshot's.
func (m *Machine) Restore(r io.Reader) error {
	if err := m.flush(); err != nil {
		return err
	}
	if err := m.db.Restore(r); err != nil {
		return err
	}
	return m.load()
}
