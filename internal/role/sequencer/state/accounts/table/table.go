// Package table keeps the accounts' packed rows. It knows nothing of what they hold.
//
// The DIDs are divided into about a hundred ranges, each with one immutable file. A changed row goes to a journal, which is
// in the store and so commits with the rest of its entry, and which has a copy in memory. In the background each range in
// turn gets a new file, and the journal is trimmed. The store names a file only once that is durable, and after the records
// of all that it holds. So whatever prefix of its writes a crash leaves, files and journal give the rows as of that write.
//
// Locks are taken in this order: writing, the ledger's, naming, mu. journal/account-table.md has the reasons for the design.
package table

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"driftwood.example/driftwood/internal/atproto/prefetch"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table/rowfile"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

const (
	// A goroutine is worth starting for readGrain rows to read, or recordRows to pack.
	readGrain, recordRows = 64, 256
	usualEntryBytes       = 240
	// readersPerCore is above 1, because a cold read waits for the disk.
	readersPerCore = 8
)

var errClosed = errors.New("the sequencer's state is closed")

// Table may be read without the ledger's lock.
type Table struct {
	*ledger.Ledger
	sizes   Sizes
	readers chan struct{} // bounds the reads, each of which can hold a thread
	lately  lately
	records [][]byte // buffers of share

	writing sync.Mutex // is held for a write-back
	dropped position   // the store has no record before it; guarded by writing
	naming  sync.Mutex // keeps the files that the store names, or has lately named, from being removed
	grown   chan struct{}
	stop    context.CancelFunc
	running sync.WaitGroup
	cramped atomic.Bool

	mu          sync.RWMutex // guards the rest, the ring's ends and the ranges' changes
	layout      *layout      // nil unless it is loaded
	journaled   bool         // before Version6 rows go straight to the store, where older programs look for them
	importing   bool
	interrupted bool
	failure     error
	trimmed     *sync.Cond
}

// New returns a table that has yet to be loaded.
func New(l *ledger.Ledger, sizes Sizes) *Table {
	t := &Table{Ledger: l, sizes: sizes, lately: newLately(sizes), readers: make(chan struct{}, readersPerCore*runtime.GOMAXPROCS(0)), grown: make(chan struct{}, 1), stop: func() {}}
	t.trimmed = sync.NewCond(t.mu.RLocker())
	return t
}

// use keeps a layout readable during a call. Damage stops the node, whoever finds it.
func (t *Table) use(call func(*layout) error) error {
	t.mu.RLock()
	l := t.layout
	if l == nil {
		t.mu.RUnlock()
		return errClosed
	}
	l.users.Add(1)
	defer l.users.Done()
	t.mu.RUnlock()
	return t.stopIfDamaged(call(l))
}

func (t *Table) stopIfDamaged(err error) error {
	if errors.Is(err, rowfile.ErrDamaged) || kv.IsDamage(err) || kv.DiskFailed(err) && !errors.Is(err, os.ErrNotExist) {
		return t.fail(err)
	}
	return err
}

func (t *Table) fail(err error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.failure == nil {
		t.failure = fmt.Errorf("%w. %s", err, kv.IfDamaged)
	}
	t.trimmed.Broadcast()
	return t.failure
}

// Interrupt fails an Apply that waits for a write-back, now or later. On a full disk none may ever come.
func (t *Table) Interrupt() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.interrupted = true
	t.trimmed.Broadcast()
}

// awaitRoom holds an Apply back while the journal takes all its memory.
func (t *Table) awaitRoom() error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for t.failure == nil && t.layout != nil && t.layout.ring.head-t.layout.ring.tail > t.sizes.Memory {
		if t.interrupted {
			return context.Canceled
		}
		t.trimmed.Wait()
	}
	return t.failure
}

// Read decodes, in parallel, the rows of those DIDs that have one.
func (t *Table) Read(dids []string, decode func(i int, row []byte) error) error {
	return t.read(dids, t.query, func(i int, row []byte) error {
		if row == nil {
			return nil
		}
		return decode(i, row)
	})
}

// reader has one goroutine's buffers.
type reader struct {
	rowfile.Reader
	keys     []byte
	recalled [latelyBytes]byte
	probes   [readGrain]probe
	rows     [readGrain][]byte
}

var idleReaders = sync.Pool{New: func() any { return new(reader) }}

// fromFile gives a row of the probe's file, or nil.
type fromFile func(*reader, probe) ([]byte, error)

func (t *Table) query(r *reader, p probe) ([]byte, error) {
	row, err := r.Get(p.in.file, p.key)
	if row != nil {
		t.lately.keep(p, row)
	}
	return row, err
}

func (t *Table) recall(r *reader, p probe) ([]byte, error) {
	if row := t.lately.find(p, &r.recalled); row != nil {
		return row, nil
	}
	return r.Get(p.in.file, p.key)
}

// read gives nil for a DID that has no row.
func (t *Table) read(dids []string, get fromFile, take func(i int, row []byte) error) error {
	return t.use(func(l *layout) error {
		return ledger.InParallel(len(dids), readGrain, cap(t.readers), func(from, to int) (err error) {
			t.readers <- struct{}{}
			r := idleReaders.Get().(*reader)
			defer func() { clear(r.probes[:]); idleReaders.Put(r); <-t.readers }()
			for ; from < to && err == nil; from += readGrain {
				err = t.readSome(l, r, dids[from:min(from+readGrain, to)], get, func(i int, row []byte) error { return take(from+i, row) })
			}
			return err
		})
	})
}

func (t *Table) readSome(l *layout, r *reader, dids []string, get fromFile, take func(i int, row []byte) error) (err error) {
	r.keys = r.keys[:0]
	probes := r.probes[:len(dids)]
	for i, did := range dids {
		r.keys = append(r.keys, did...)
		probes[i] = l.probe(r.keys[len(r.keys)-len(did):])
	}
	t.mu.RLock()
	l.warm(probes)
	for i, p := range probes {
		r.rows[i] = l.changedRow(p)
	}
	t.mu.RUnlock()
	for i, p := range probes {
		if r.rows[i] == nil {
			prefetch.Value(t.lately.slot(p))
		}
	}
	var keys [][]byte
	var stored []int
	for i, did := range dids {
		row, file := r.rows[i], probes[i].in.file
		if row == nil && file == nil {
			keys, stored = append(keys, ledger.Accounts.ByName(did)), append(stored, i)
			continue
		}
		if row == nil {
			if row, err = get(r, probes[i]); err != nil {
				return err
			}
		}
		if err := take(i, row); err != nil {
			return err
		}
	}
	return t.DB.GetEach(keys, func(k int, row []byte) error { return take(stored[k], row) })
}

// Scan visits the rows from a DID on, in order. It sorts the changes of each range that it enters, so it is not for a few rows.
func (t *Table) Scan(from []byte, visit rowfile.Visit) error {
	return t.use(func(l *layout) error {
		for _, k := range l.ranges[l.indexOf(from):] {
			if more, err := k.scan(t.DB.Reader, from, t.changesOf(l, k, from), visit); !more || err != nil {
				return err
			}
			from = k.end
		}
		return nil
	})
}

func (t *Table) changesOf(l *layout, k *keyRange, from []byte) []change {
	t.mu.RLock()
	addresses := slices.AppendSeq(make([]address, 0, k.changed.taken), k.changed.addresses())
	t.mu.RUnlock()
	changes := make([]change, 0, len(addresses))
	for _, at := range addresses {
		if key, row := l.ring.entry(at); bytes.Compare(key, from) >= 0 {
			changes = append(changes, change{rowfile.Place(key), key, row})
		}
	}
	return changes
}

// share packs n rows in parallel, and adds them to the journal. The caller holds the ledger's lock.
func (t *Table) share(n int, pack func(i int, dst []byte) (did string, row []byte)) {
	if n == 0 {
		return
	}
	count := (n + recordRows - 1) / recordRows
	t.records = slices.Grow(t.records[:0], count)[:count]
	_ = ledger.InParallel(count, 2, runtime.GOMAXPROCS(0), func(from, to int) error {
		var did string
		row := make([]byte, 0, usualEntryBytes)
		for ; from < to; from++ {
			record := t.records[from][:0]
			for i := from * recordRows; i < min((from+1)*recordRows, n); i++ {
				did, row = pack(i, row[:0])
				record = rowfile.AppendField(rowfile.AppendField(record, did), row)
			}
			t.records[from] = record
		}
		return nil
	})
	for _, record := range t.records {
		t.Check(t.add(record))
	}
	select {
	case t.grown <- struct{}{}:
	default:
	}
}

func (t *Table) add(record []byte) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.importing = t.Totals.Import.UnderWay()
	if t.journaled = t.Reached(model.Version6); t.journaled {
		t.Write.Blind.Set(ledger.Journal.ByNumber(uint64(t.layout.ring.head)), record)
	} else {
		t.Check(eachEntry(record, func(_ int, key, row []byte) { t.Write.Blind.Set(ledger.Accounts.ByName(string(key)), row) }))
	}
	return t.layout.add(record)
}
