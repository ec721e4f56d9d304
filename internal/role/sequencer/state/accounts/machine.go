// Package accounts is the part of the sequencer's state that holds the accounts, and
// decides what consumers hear of each. Claims get their verdicts in claims.go.
package accounts

import (
	"bytes"
	"context"
	"hash/crc32"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

const (
	cacheGrain    = 256
	usualRowBytes = 208
	usualKeyBytes = 33
	warmKeys      = 32
	// readersPerCore is above 1, because a cold read waits for the disk.
	readersPerCore = 8
)

// Machine holds the accounts. Its caller holds the ledger's lock.
type Machine struct {
	*ledger.Ledger
	hosts     *hosts.Machine
	storage   *storage.Machine
	published func() *ledger.Totals // for queries, which take no lock
	readers   chan struct{}         // bounds the reads of accounts from the store, each of which can hold a thread
	unflushed unflushed

	opened, dirty map[string]*account // by the current Apply
	verdicts      map[model.Verdict]uint64
	arrivals      map[model.HostID]int64
}

// New returns a machine that reads accounts as they are needed.
func New(l *ledger.Ledger, h *hosts.Machine, s *storage.Machine, published func() *ledger.Totals) (*Machine, Queries) {
	m := &Machine{Ledger: l, hosts: h, storage: s, published: published, readers: make(chan struct{}, readersPerCore*runtime.GOMAXPROCS(0))}
	m.verdicts, m.arrivals = map[model.Verdict]uint64{}, map[model.HostID]int64{}
	m.unflushed.rows, m.unflushed.changes = map[string][]byte{}, map[string][]byte{}
	return m, Queries{m}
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

// Store writes in key order, which the store takes fastest.
func (m *Machine) Store() {
	var key []byte
	for _, did := range slices.Sorted(maps.Keys(m.unflushed.rows)) {
		key = ledger.Accounts.AppendName(key[:0], did)
		m.Write.Blind.Set(key, m.unflushed.rows[did])
	}
}

// Committed says that the store has the write.
func (m *Machine) Committed() {
	m.Cache.Committed()
	m.unflushed.Lock()
	defer m.unflushed.Unlock()
	m.unflushed.rows = make(map[string][]byte, len(m.unflushed.rows))
	clear(m.unflushed.changes)
}

// readAccounts reads from the cache, and the rest from the store. It adds those to
// the cache, since ingest asks for an account just before it claims for it.
// An empty row there means that the store has none.
func (m *Machine) readAccounts(dids []string) ([]account, error) {
	accounts, cached := make([]account, len(dids)), make([]bool, len(dids))
	err := ledger.InParallel(len(dids), cacheGrain, runtime.GOMAXPROCS(0), func(from, to int) (err error) {
		var row []byte
		m.eachWarmKey(dids, from, to, func(i int, key []byte) {
			row, cached[i] = m.Cache.Get(row[:0], key)
			if len(row) > 0 && err == nil {
				err = accounts[i].decode(row)
			}
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	var missing []int
	for i := range dids {
		if !cached[i] {
			missing = append(missing, i)
		}
	}
	return accounts, ledger.InParallel(len(missing), 8, cap(m.readers), func(from, to int) error {
		m.readers <- struct{}{}
		defer func() { <-m.readers }()
		return m.readStored(dids, accounts, missing[from:to])
	})
}

// eachWarmKey visits the keys of a run of DIDs, a few at a time, once the cache has begun to fetch their rows.
func (m *Machine) eachWarmKey(dids []string, from, to int, visit func(i int, key []byte)) {
	keys, memory := make([][]byte, 0, warmKeys), make([]byte, 0, warmKeys*usualKeyBytes)
	for some := range slices.Chunk(dids[from:to], warmKeys) {
		keys, memory = keys[:0], memory[:0]
		for _, did := range some {
			start := len(memory)
			memory = ledger.Accounts.AppendName(memory, did)
			keys = append(keys, memory[start:])
		}
		m.Cache.Warm(keys)
		for _, key := range keys {
			visit(from, key)
			from++
		}
	}
}

// readStored fills in the accounts at the wanted indexes.
func (m *Machine) readStored(dids []string, accounts []account, wanted []int) error {
	var keys [][]byte
	var into []*account
	moment := m.Cache.Moment()
	for _, i := range wanted {
		if row := m.unflushed.get(dids[i]); row == nil {
			keys, into = append(keys, ledger.Accounts.ByName(dids[i])), append(into, &accounts[i])
		} else if err := accounts[i].decode(row); err != nil {
			return err
		}
	}
	found := make([]bool, len(keys))
	err := m.DB.GetEach(keys, func(k int, row []byte) error {
		m.Cache.Offer(keys[k], row, moment)
		found[k] = true
		return into[k].decode(row)
	})
	for k, key := range keys {
		if err == nil && !found[k] {
			m.Cache.Offer(key, nil, moment)
		}
	}
	return err
}

// Prefetch begins an Apply by opening the accounts that it will need, unknown ones included. It needs no lock.
func (m *Machine) Prefetch(dids []string) error {
	slices.Sort(dids)
	m.opened, m.dirty = make(map[string]*account, len(dids)), make(map[string]*account, len(dids))
	return m.openAccounts(slices.Compact(dids))
}

func (m *Machine) openAccounts(dids []string) error {
	accounts, err := m.readAccounts(dids)
	for i := range accounts {
		m.opened[dids[i]] = &accounts[i]
	}
	return err
}

func (m *Machine) account(did string) open {
	if m.opened[did] == nil {
		m.opened[did] = new(account)
		m.Check(m.openAccounts([]string{did}))
	}
	return open{m.opened[did], did}
}

// Share encodes the changed accounts for queries, the next Apply and the next flush. It returns how many await that.
func (m *Machine) Share() int {
	dids := slices.AppendSeq(make([]string, 0, len(m.dirty)), maps.Keys(m.dirty))
	rows := make([][]byte, len(dids))
	_ = ledger.InParallel(len(dids), cacheGrain, runtime.GOMAXPROCS(0), func(from, to int) error {
		buffer := make([]byte, 0, (to-from)*usualRowBytes)
		m.eachWarmKey(dids, from, to, func(i int, key []byte) {
			buffer = m.dirty[dids[i]].appendTo(buffer[len(buffer):])
			m.Cache.Set(key, buffer)
			rows[i] = buffer
		})
		return nil
	})
	m.unflushed.Lock()
	defer m.unflushed.Unlock()
	for i, did := range dids {
		m.unflushed.rows[did] = rows[i]
	}
	return len(m.unflushed.rows)
}

// plcAlphabet is in key order.
const plcAlphabet = "234567abcdefghijklmnopqrstuvwxyz"

var plcPrefix = ledger.Accounts.ByName("did:plc:")

// PlaceOf keeps the order of did:plc keys, which are hashes already. A crowded place costs only cache misses.
func PlaceOf(key []byte) (place uint32) {
	id, ok := bytes.CutPrefix(key, plcPrefix)
	if !ok || len(id) < 6 {
		return crc32.ChecksumIEEE(key)
	}
	for _, digit := range id[:6] {
		place = place<<5 | uint32(strings.IndexByte(plcAlphabet, digit)&31)
	}
	return place << 2
}

// Preload fills the cache, and needs no lock. A backlog follows each start, and reading
// every account in order costs about as much as reading a tenth of them at random.
func (m *Machine) Preload(ctx context.Context) {
	// A read that fails here fails again, and is reported, when its account is needed.
	_ = ledger.InParallel(len(plcAlphabet), 1, runtime.GOMAXPROCS(0), func(from, to int) (err error) {
		for ; from < to && err == nil; from++ {
			err = m.preloadPart(ctx, append(slices.Clip(plcPrefix), plcAlphabet[from]))
		}
		return err
	})
}

// preloadPart gives up when the part's share of the cache is full, as more would only evict.
func (m *Machine) preloadPart(ctx context.Context, prefix []byte) error {
	key, moment, room := slices.Clone(prefix), m.Cache.Moment(), m.Cache.Capacity()/len(plcAlphabet)
	return m.DB.Scan(prefix, nil, func(rest, row []byte) (bool, error) {
		key, room = append(key[:len(prefix)], rest...), room-1
		m.Cache.Offer(key, row, moment)
		return room > 0, ctx.Err()
	})
}
