package table

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table/rowfile"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/system/memory"
)

// position counts the bytes that the journal has ever had. It differs between replicas.
type position = int64

// address is where a ring has an entry.
type address = uint32

const (
	// slack is far more than one Apply adds, and largestRecord than a row takes. Neither takes memory unless it is used.
	slack         = 256 * memory.MiB
	largestRecord = 64 * memory.MiB
	hugePage      = 2 * memory.MiB
)

var errBadRecord = errors.New("the journal of accounts has a record that cannot be read")

// eachEntry visits a record's entries, each of which is a key and a row.
func eachEntry(record []byte, visit func(offset int, key, row []byte)) error {
	for rest := record; len(rest) > 0; {
		key, row, after, ok := cutEntry(rest)
		if !ok {
			return errBadRecord
		}
		visit(len(record)-len(rest), key, row)
		rest = after
	}
	return nil
}

func cutEntry(data []byte) (key, row, rest []byte, ok bool) {
	key, rest, _ = rowfile.CutField(data)
	row, rest, ok = rowfile.CutField(rest)
	return key, row, rest, ok
}

// eachRecord visits those that begin from one position up to another.
func eachRecord(store kv.Reader, from, to position, visit func(at position, record []byte) error) error {
	return store.Scan(ledger.Journal.Key(), ledger.Number(uint64(from)), func(key, record []byte) (bool, error) {
		if at := position(binary.BigEndian.Uint64(key)); at < to {
			return true, visit(at, record)
		}
		return false, nil
	})
}

// ring is the journal's copy in memory, outside the collector's heap. Only what lies between its tail and its head takes any.
type ring struct {
	// memory goes on beyond size, so that no record is in two pieces.
	memory     []byte
	size       int64
	tail, head position
}

func newRing(bytes int64) (*ring, error) {
	size := (bytes + slack) / hugePage * hugePage
	reserved, err := memory.Reserve(int(size + largestRecord))
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes for changed accounts: %w", size, err)
	}
	_ = unix.Madvise(reserved[hugePage:size], unix.MADV_HUGEPAGE) // only advice, which a kernel may refuse
	return &ring{memory: reserved, size: size}, nil
}

func (r *ring) add(record []byte) error {
	if len(record) > largestRecord || !r.reaches(r.head+int64(len(record))) {
		return fmt.Errorf("one step of the log changes over %d MiB of accounts", largestRecord/memory.MiB)
	}
	r.head += int64(copy(r.memory[r.address(r.head):], record))
	return nil
}

// reaches reports whether the journal may end at a position. Its two ends must never share a page, since the tail's is released whole.
func (r *ring) reaches(end position) bool { return end-r.tail <= r.size-hugePage }

// address is that of the record at a position.
func (r *ring) address(record position) address { return address(record % r.size) }

func (r *ring) entry(at address) (key, row []byte) {
	key, row, _, _ = cutEntry(r.memory[at:])
	return key, row
}

func (r *ring) key(at address) []byte {
	key, _, _ := rowfile.CutField(r.memory[at:])
	return key
}

func (r *ring) position(at address) position {
	return r.tail + (int64(at)+r.size-r.tail%r.size)%r.size
}

// release gives back the memory before a position, which may then become the tail.
func (r *ring) release(before position) {
	for page := r.tail / hugePage; page < before/hugePage; page++ {
		_ = unix.Madvise(r.memory[page*hugePage%r.size:][:hugePage], unix.MADV_DONTNEED) // it fails only for memory that is not ours
	}
}
