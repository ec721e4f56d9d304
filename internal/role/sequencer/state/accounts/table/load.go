package table

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table/rowfile"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/system/memory"
)

var errTooLong = errors.New("the journal does not fit in memory")

// Load reads the table that the store describes, and starts the write-backs. None may be running.
func (t *Table) Load() error {
	var version model.ClusterVersion
	if err := t.DB.Get(ledger.VersionRow.Key(), ledger.Into(&version)); err != nil {
		return err
	}
	l, err := t.replay()
	if errors.Is(err, errTooLong) {
		if err = t.fileJournal(); err == nil {
			l, err = t.replay()
		}
	}
	if kv.MayPass(err) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w. %s", err, kv.IfDamaged)
	}
	if err := t.replace(l, version >= model.Version6); err != nil {
		return err
	}
	_ = t.removeAllBut(l.ranges) // or the next write-back does
	ctx, stop := context.WithCancel(context.Background())
	t.stop = stop
	t.running.Go(func() { t.run(ctx, l.ranges) })
	return nil
}

// Stop ends the write-backs. The caller must not hold the ledger's lock.
func (t *Table) Stop() {
	t.stop()
	t.running.Wait()
}

// Close releases a table that has been stopped.
func (t *Table) Close() error { return t.replace(nil, false) }

func (t *Table) replace(l *layout, journaled bool) error {
	t.mu.Lock()
	old := t.layout
	t.layout, t.journaled, t.failure = l, journaled, nil
	t.mu.Unlock()
	if old == nil {
		return nil
	}
	old.users.Wait()
	return old.close()
}

func (l *layout) close() error {
	return errors.Join(closeFiles(l.ranges), memory.Release(l.ring.memory))
}

func (t *Table) replay() (*layout, error) {
	r, err := newRing(t.sizes.Memory)
	if err != nil {
		return nil, err
	}
	ranges, err := t.openRanges(t.DB.Reader)
	l := newLayout(ranges, r)
	if err == nil {
		err = t.readJournal(l)
	}
	if err != nil {
		return nil, errors.Join(err, l.close())
	}
	r.release(l.needed())
	r.tail = l.needed()
	return l, nil
}

// readJournal copies the journal to the ring and indexes it, each in parallel, since a start waits for both.
func (t *Table) readJournal(l *layout) error {
	const stretches = 64
	r, workers := l.ring, min(runtime.GOMAXPROCS(0), 8)
	for _, k := range l.ranges {
		r.tail = max(r.tail, k.Through) // if the journal is empty
	}
	err := t.DB.Scan(ledger.Journal.Key(), nil, func(key, _ []byte) (bool, error) {
		r.tail = position(binary.BigEndian.Uint64(key))
		return false, nil
	})
	t.dropped = r.tail                            // also for fileJournal, since the last position may be that of another replica's journal
	stretch := t.sizes.Memory / 8 * 9 / stretches // one Apply may have passed the limit
	if err := errors.Join(err, eachRecord(t.DB.Reader, r.tail+stretches*stretch, math.MaxInt64, func(position, []byte) error { return errTooLong })); err != nil {
		return err
	}
	type record struct {
		at     position
		length int
	}
	var found [stretches][]record
	var entries [stretches][]unindexed // by range
	var copying errgroup.Group
	copying.SetLimit(2 * workers)
	for i := range position(stretches) {
		copying.Go(func() error {
			entries[i] = make([]unindexed, len(l.ranges))
			return eachRecord(t.DB.Reader, r.tail+i*stretch, r.tail+(i+1)*stretch, func(at position, data []byte) error {
				if !r.reaches(at + position(len(data))) {
					return errTooLong
				}
				found[i] = append(found[i], record{at, copy(r.memory[r.address(at):], data)})
				return eachEntry(data, func(offset int, key, _ []byte) {
					if k := l.indexOf(key); at >= l.ranges[k].Through {
						entries[i][k].add(key, r.address(at)+address(offset), at)
					}
				})
			})
		})
	}
	if err := copying.Wait(); err != nil {
		return err
	}
	records := slices.Concat(found[:]...)
	r.head = r.tail
	for _, next := range records {
		if next.at != r.head {
			return errBadRecord
		}
		r.head += position(next.length)
	}
	if slices.ContainsFunc(l.ranges, func(k *keyRange) bool { return k.Through > r.head }) { // it would ignore the next changes
		return errBadRecord
	}
	return ledger.InParallel(len(l.ranges), 1, workers, func(from, to int) error {
		for ; from < to; from++ {
			count := 0
			for i := range entries {
				count += len(entries[i][from].slots)
			}
			l.ranges[from].changed.makeRoom(count)
			for i := range entries {
				l.index(l.ranges[from], entries[i][from])
				entries[i][from] = unindexed{}
			}
		}
		return nil
	})
}

// fileJournal empties a journal that was written with more memory than this process has.
func (t *Table) fileJournal() error {
	ranges, err := t.openRanges(t.DB.Reader)
	if err != nil {
		return err
	}
	defer func() { _ = closeFiles(ranges) }() // they were only read
	l := newLayout(ranges, nil)
	end, err := t.eachWithChanges(t.DB.Reader, l, func(k *keyRange, changes []change, end position) error {
		if len(changes) == 0 {
			return nil
		}
		replaced, i := []*keyRange{k}, slices.Index(ranges, k)
		made, err := t.rewrite(replaced, [][]change{changes}, end, t.sizes.fileBytes(l), func(int) error { return nil })
		if err != nil {
			return err
		}
		ranges = slices.Concat(ranges[:i], made, ranges[i+1:])
		return errors.Join(closeFiles(replaced), t.name(ranges, replaced, 0))
	})
	if err != nil {
		return err
	}
	return t.name(ranges, nil, end)
}

// eachWithChanges visits the ranges in order, with their changes as a store's journal has them, and returns that journal's end.
// It reads it once for as many ranges as have their changes in a small part of the table's memory.
func (t *Table) eachWithChanges(store kv.Reader, l *layout, visit func(k *keyRange, changes []change, end position) error) (end position, err error) {
	eachChange := func(take func(i int, key, row []byte)) error {
		return eachRecord(store, 0, math.MaxInt64, func(at position, record []byte) error {
			end = at + position(len(record))
			return eachEntry(record, func(_ int, key, row []byte) {
				if i := l.indexOf(key); at >= l.ranges[i].Through {
					take(i, key, row)
				}
			})
		})
	}
	const overhead = 128 // of a change in memory
	sizes := make([]int64, len(l.ranges))
	err = eachChange(func(i int, key, row []byte) { sizes[i] += int64(len(key) + len(row) + overhead) })
	for from, to := 0, 0; from < len(sizes) && err == nil; from = to {
		for room := t.sizes.Memory / 4; to < len(sizes) && (to == from || sizes[to] <= room); to++ {
			room -= sizes[to]
		}
		changes := make([][]change, len(sizes))
		err = eachChange(func(i int, key, row []byte) {
			if from <= i && i < to {
				both := slices.Concat(key, row)
				changes[i] = append(changes[i], change{rowfile.Place(key), both[:len(key)], both[len(key):]})
				if n := len(changes[i]); n >= 1024 && n == cap(changes[i]) && sizes[i] > t.sizes.Memory/4 { // a few accounts fill the journal
					changes[i] = slices.Grow(newest(changes[i]), n/2)
				}
			}
		})
		for i := from; i < to && err == nil; i++ {
			err = visit(l.ranges[i], newest(changes[i]), end)
		}
	}
	return end, err
}

// newest keeps each key's last change.
func newest(changes []change) []change {
	slices.Reverse(changes)
	slices.SortStableFunc(changes, change.compare)
	return slices.CompactFunc(changes, func(a, b change) bool { return bytes.Equal(a.key, b.key) })
}
