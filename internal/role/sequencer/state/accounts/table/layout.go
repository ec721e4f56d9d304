package table

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table/rowfile"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// storedRange is the DIDs from Start up to the next range's.
type storedRange struct {
	Start []byte
	// File is zero while the rows are in the store, as they are before Version6 and after a restore from a backup.
	File rowfile.Ref
	// Through is where the changes begin that those rows may lack.
	Through position
}

// keyRange is an open range.
type keyRange struct {
	storedRange
	end    []byte // nil for the last
	bytes  int64
	file   *rowfile.File
	handle vfs.File

	changed index    // of the rows that are newer in the ring
	since   position // of a record, and not after the first change
}

// change is a row that is newer than its range's.
type change struct {
	place    uint64
	key, row []byte
}

func (c change) compare(o change) int {
	if c.place != o.place {
		return cmp.Compare(c.place, o.place)
	}
	return bytes.Compare(c.key, o.key)
}

// scan visits the rows from a key on, with the changes, which must be from there on too. It reports whether visit wants more.
func (k *keyRange) scan(store kv.Reader, from []byte, changes []change, visit rowfile.Visit) (more bool, err error) {
	slices.SortFunc(changes, change.compare)
	more = true
	merge := func(key, row []byte) (_ bool, err error) {
		for len(changes) > 0 {
			c := &changes[0]
			order := bytes.Compare(c.key, key)
			if order > 0 {
				break
			}
			changes = changes[1:]
			if more, err = visit(c.key, c.row); !more || err != nil || order == 0 {
				return more, err
			}
		}
		more, err = visit(key, row)
		return more, err
	}
	if k.file != nil {
		err = k.file.Scan(from, merge)
	} else {
		err = store.Scan(ledger.Accounts.Key(), from, func(key, row []byte) (bool, error) {
			if k.end != nil && bytes.Compare(key, k.end) >= 0 {
				return false, nil
			}
			return merge(key, row)
		})
	}
	for ; len(changes) > 0 && more && err == nil; changes = changes[1:] {
		more, err = visit(changes[0].key, changes[0].row)
	}
	return more, err
}

// inStore returns the bounds of the range's keys there.
func (k *keyRange) inStore() (start, end []byte) {
	start = ledger.Accounts.ByName(string(k.Start))
	if k.end == nil {
		return start, (ledger.Accounts + 1).Key()
	}
	return start, ledger.Accounts.ByName(string(k.end))
}

// layout is all ranges, in order. A write-back makes a new one.
type layout struct {
	ranges []*keyRange
	places []uint64 // of their starts
	bytes  int64
	ring   *ring
	// users may read its files and the ring's entries.
	users sync.WaitGroup
}

func newLayout(ranges []*keyRange, r *ring) *layout {
	l := &layout{ranges: ranges, ring: r}
	for _, k := range ranges {
		l.places, l.bytes = append(l.places, rowfile.Place(k.Start)), l.bytes+k.bytes
	}
	return l
}

func (l *layout) indexOf(key []byte) int {
	place := rowfile.Place(key)
	i, _ := slices.BinarySearch(l.places, place+1)
	for i--; l.places[i] == place && bytes.Compare(l.ranges[i].Start, key) > 0; {
		i--
	}
	return i
}

// add takes the journal's next record.
func (l *layout) add(record []byte) error {
	when := l.ring.head
	if err := l.ring.add(record); err != nil {
		return err
	}
	at := l.ring.address(when)
	probes, addresses := make([]probe, 0, recordRows), make([]address, 0, recordRows)
	err := eachEntry(l.ring.memory[at:][:len(record)], func(offset int, key, _ []byte) {
		probes, addresses = append(probes, l.probe(key)), append(addresses, at+address(offset))
	})
	l.warm(probes)
	for i, p := range probes {
		l.note(p, addresses[i], when)
	}
	return err
}

// needed is where the changes begin that some range lacks.
func (l *layout) needed() position {
	first := l.ring.head
	for _, k := range l.ranges {
		if k.changed.taken > 0 {
			first = min(first, k.since)
		}
	}
	return first
}
