package state

import (
	"maps"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
)

// One write gathers many entries, so that a row which each of them changes is
// stored once. It ends at either limit, or when something needs the store itself.
const (
	// maxUnflushedAccounts keeps the pause for a flush to a few milliseconds.
	maxUnflushedAccounts = 2048
	maxUnflushedBytes    = 1 << 20 // of entries
)

// dirtyRows names what the current write must store when it ends.
type dirtyRows struct {
	accounts           map[string]*account // of the current Apply alone
	settings, progress map[*hostRow]bool
	extents            map[model.ExtentID]bool
	nodes              map[model.NodeID]bool
	policy             bool
}

// unflushed holds rows that the store lacks, for those who read without the machine's lock.
type unflushed struct {
	sync.RWMutex
	rows    map[string][]byte // accounts by DID, which the cache may have let go; changed only under the machine's lock as well
	changes map[string][]byte // by key
}

func (u *unflushed) get(did string) []byte {
	u.RLock()
	defer u.RUnlock()
	return u.rows[did]
}

// flush brings the store up to date, for those who read it directly.
func (m *Machine) flush() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.endWrite()
}

func (m *Machine) endWrite() error {
	if m.write == nil || m.failure != nil {
		return m.failure
	}
	m.storeAccounts()
	m.storeDirty()
	m.check(m.write.Commit())
	if m.failure != nil {
		return m.failure
	}
	m.write, m.writeBytes = nil, 0
	m.cache.Committed()
	m.unflushed.Lock()
	defer m.unflushed.Unlock()
	m.unflushed.rows = make(map[string][]byte, len(m.unflushed.rows))
	clear(m.unflushed.changes)
	return nil
}

// storeAccounts writes in key order, which the store takes fastest.
func (m *Machine) storeAccounts() {
	var key []byte
	for _, did := range slices.Sorted(maps.Keys(m.unflushed.rows)) {
		key = accountTable.appendName(key[:0], did)
		m.write.Blind.Set(key, m.unflushed.rows[did])
	}
}

func (m *Machine) storeDirty() {
	w, dirty := m.write.Blind, &m.dirty
	w.Set(totalsTable.key(), codec.Marshal(&m.totals))
	if dirty.policy {
		w.Set(policyTable.key(), codec.Marshal(&m.policy))
	}
	for h := range dirty.settings {
		w.Set(hostTable.byNumber(uint64(h.ID)), codec.Marshal(&h.hostSettings))
	}
	for h := range dirty.progress {
		w.Set(progressTable.byNumber(uint64(h.ID)), codec.Marshal(&h.hostProgress))
	}
	storeRows(w, extentTable, m.extents, dirty.extents)
	storeRows(w, nodeTable, m.nodes, dirty.nodes)
	dirty.policy = false
	clear(dirty.settings)
	clear(dirty.progress)
}

func storeRows[ID ~uint64, Row any](w kv.Changes, t table, rows map[ID]*Row, dirty map[ID]bool) {
	for id := range dirty {
		if row := rows[id]; row != nil {
			w.Set(t.byNumber(uint64(id)), codec.Marshal(row))
		} else {
			w.Delete(t.byNumber(uint64(id)))
		}
	}
	clear(dirty)
}
