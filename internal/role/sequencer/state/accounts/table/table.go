// Package table keeps the accounts' packed rows, in a cache, in the write in progress and in the store. It knows nothing of what they hold.
package table

import (
	"bytes"
	"context"
	"hash/crc32"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

const (
	cacheGrain    = 256
	usualRowBytes = 208
	usualKeyBytes = 33
	warmKeys      = 32
	// readersPerCore is above 1, because a cold read waits for the disk.
	readersPerCore = 8
)

// Table may be read without the ledger's lock.
type Table struct {
	*ledger.Ledger
	readers chan struct{} // bounds the reads from the store, each of which can hold a thread

	mu        sync.RWMutex
	unflushed map[string][]byte // rows that the store lacks, and the cache may have let go; changed only under the ledger's lock as well
}

func New(l *ledger.Ledger) *Table {
	return &Table{Ledger: l, readers: make(chan struct{}, readersPerCore*runtime.GOMAXPROCS(0)), unflushed: map[string][]byte{}}
}

// Store writes in key order, which the store takes fastest.
func (t *Table) Store() {
	var key []byte
	for _, did := range slices.Sorted(maps.Keys(t.unflushed)) {
		key = ledger.Accounts.AppendName(key[:0], did)
		t.Write.Blind.Set(key, t.unflushed[did])
	}
}

// Committed says that the store has the write.
func (t *Table) Committed() {
	t.Cache.Committed()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unflushed = make(map[string][]byte, len(t.unflushed))
}

func (t *Table) unflushedRow(did string) []byte {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.unflushed[did]
}

// Read decodes, in parallel, the rows of those DIDs that have one. It adds what it reads from the store to
// the cache, since ingest asks for an account just before it claims for it. An empty row there means that the store has none.
func (t *Table) Read(dids []string, decode func(i int, row []byte) error) error {
	cached := make([]bool, len(dids))
	err := ledger.InParallel(len(dids), cacheGrain, runtime.GOMAXPROCS(0), func(from, to int) (err error) {
		var row []byte
		t.eachWarmKey(dids, from, to, func(i int, key []byte) {
			row, cached[i] = t.Cache.Get(row[:0], key)
			if len(row) > 0 && err == nil {
				err = decode(i, row)
			}
		})
		return err
	})
	if err != nil {
		return err
	}
	var missing []int
	for i := range dids {
		if !cached[i] {
			missing = append(missing, i)
		}
	}
	return ledger.InParallel(len(missing), 8, cap(t.readers), func(from, to int) error {
		t.readers <- struct{}{}
		defer func() { <-t.readers }()
		return t.readStored(dids, missing[from:to], decode)
	})
}

func (t *Table) readStored(dids []string, wanted []int, decode func(i int, row []byte) error) error {
	var keys [][]byte
	var indexes []int
	moment := t.Cache.Moment()
	for _, i := range wanted {
		if row := t.unflushedRow(dids[i]); row == nil {
			keys, indexes = append(keys, ledger.Accounts.ByName(dids[i])), append(indexes, i)
		} else if err := decode(i, row); err != nil {
			return err
		}
	}
	found := make([]bool, len(keys))
	err := t.DB.GetEach(keys, func(k int, row []byte) error {
		t.Cache.Offer(keys[k], row, moment)
		found[k] = true
		return decode(indexes[k], row)
	})
	for k, key := range keys {
		if err == nil && !found[k] {
			t.Cache.Offer(key, nil, moment)
		}
	}
	return err
}

// share packs rows for queries, the next Apply and the next flush. It returns how many await that.
func (t *Table) share(dids []string, appendRow func(dst []byte, did string) []byte) int {
	rows := make([][]byte, len(dids))
	_ = ledger.InParallel(len(dids), cacheGrain, runtime.GOMAXPROCS(0), func(from, to int) error {
		buffer := make([]byte, 0, (to-from)*usualRowBytes)
		t.eachWarmKey(dids, from, to, func(i int, key []byte) {
			buffer = appendRow(buffer[len(buffer):], dids[i])
			t.Cache.Set(key, buffer)
			rows[i] = buffer
		})
		return nil
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, did := range dids {
		t.unflushed[did] = rows[i]
	}
	return len(t.unflushed)
}

// eachWarmKey visits the keys of a run of DIDs, a few at a time, once the cache has begun to fetch their rows.
func (t *Table) eachWarmKey(dids []string, from, to int, visit func(i int, key []byte)) {
	keys, memory := make([][]byte, 0, warmKeys), make([]byte, 0, warmKeys*usualKeyBytes)
	for some := range slices.Chunk(dids[from:to], warmKeys) {
		keys, memory = keys[:0], memory[:0]
		for _, did := range some {
			start := len(memory)
			memory = ledger.Accounts.AppendName(memory, did)
			keys = append(keys, memory[start:])
		}
		t.Cache.Warm(keys)
		for _, key := range keys {
			visit(from, key)
			from++
		}
	}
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
func (t *Table) Preload(ctx context.Context) {
	// A read that fails here fails again, and is reported, when its account is needed.
	_ = ledger.InParallel(len(plcAlphabet), 1, runtime.GOMAXPROCS(0), func(from, to int) (err error) {
		for ; from < to && err == nil; from++ {
			err = t.preloadPart(ctx, append(slices.Clip(plcPrefix), plcAlphabet[from]))
		}
		return err
	})
}

// preloadPart gives up when the part's share of the cache is full, as more would only evict.
func (t *Table) preloadPart(ctx context.Context, prefix []byte) error {
	key, moment, room := slices.Clone(prefix), t.Cache.Moment(), t.Cache.Capacity()/len(plcAlphabet)
	return t.DB.Scan(prefix, nil, func(rest, row []byte) (bool, error) {
		key, room = append(key[:len(prefix)], rest...), room-1
		t.Cache.Offer(key, row, moment)
		return room > 0, ctx.Err()
	})
}
