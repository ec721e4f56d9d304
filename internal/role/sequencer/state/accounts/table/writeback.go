package table

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// calmRate, in bytes a second, is over twice what 20,000 commits/s need. At full speed, the log's syncs wait behind a write-back.
	calmRate = 64 * memory.MiB
	// The journal is looked at once in lookEvery at most, and a disk that is full once in retryEvery.
	lookEvery, retryEvery = 20 * time.Millisecond, time.Second
)

// run writes back what is due. In between it has the kernel read the files, since a backlog follows each start.
func (t *Table) run(ctx context.Context, cold []*keyRange) {
	for room := memory.Shares().Total / 4 * 3; ctx.Err() == nil; {
		wrote, err := t.writeBack(ctx, false)
		t.cramped.Store(volume.IsFull(err))
		switch {
		case ctx.Err() != nil:
		case kv.MayPass(err):
			wait.Sleep(ctx, retryEvery)
		case err != nil:
			_ = t.fail(err) // the next Apply returns it
			return
		case wrote:
		case len(cold) > 0:
			if room -= cold[0].bytes; room > 0 {
				t.warm(ctx, cold[0])
			}
			cold = cold[1:]
		default:
			wait.Sleep(ctx, lookEvery)
			_, _ = wait.Receive(ctx, t.grown)
		}
	}
}

// Cramped reports that a write-back is due and has no room, which in a large table is more than the disk's reserve.
// Changes must then stop, or the journal fills its memory and holds back even the entries that would free some.
func (t *Table) Cramped() bool { return t.cramped.Load() }

// warm ignores errors: they come again when a row is needed.
func (t *Table) warm(ctx context.Context, k *keyRange) {
	const step = 128 << 10 // Linux reads no more at a time by default
	_ = t.use(func(l *layout) error {
		if !slices.Contains(l.ranges, k) {
			return nil
		}
		for at := int64(0); at < k.File.Bytes() && ctx.Err() == nil; at += step {
			_ = k.handle.Prefetch(at, step)
			_, _ = k.handle.ReadAt(make([]byte, 1), max(0, at-8*step)) // so that few are in the disk's queue
		}
		return nil
	})
}

// WriteBack gives the range with the oldest change a new file, though that is not due.
func (t *Table) WriteBack() error {
	_, err := t.writeBack(context.Background(), true)
	return err
}

func (t *Table) writeBack(ctx context.Context, now bool) (wrote bool, err error) {
	t.writing.Lock()
	defer t.writing.Unlock()
	t.mu.RLock()
	old, journaled := t.layout, t.journaled
	p, through := t.sizes.next(old, journaled, t.importing), old.ring.head
	t.mu.RUnlock()
	if p.from == p.to || !p.due && !now {
		return false, nil
	}

	replaced := old.ranges[p.from:p.to]
	k := replaced[0]
	made := []*keyRange{{storedRange: storedRange{Start: k.Start, Through: through}, end: k.end, bytes: k.bytes}}
	if journaled {
		// The old files go only once the store has been synced, so the new ones must leave room for that.
		changes, room := make([][]change, len(replaced)), 4*t.sizes.Step
		for i, k := range replaced {
			changes[i] = t.changesOf(old, k, nil)
			room += k.bytes + int64(len(changes[i]))*usualEntryBytes
		}
		if free, _ := t.DB.Disk(); free < room {
			return false, syscall.ENOSPC
		}
		made, err = t.rewrite(replaced, changes, through, t.sizes.fileBytes(old), func(bytes int) error {
			if !now && !t.urgent() {
				wait.Sleep(ctx, time.Duration(bytes)*time.Second/calmRate)
			}
			return ctx.Err()
		})
		if err != nil {
			return false, err
		}
	}
	if err := t.Flush(); err != nil {
		return false, errors.Join(err, closeFiles(made))
	}
	next, needed := t.install(old, p, made)
	if !journaled {
		return true, nil
	}
	return true, errors.Join(closeFiles(replaced), t.name(next.ranges, replaced, needed))
}

func (t *Table) urgent() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.sizes.urgent(t.layout)
}

// install puts new ranges in the place of a plan's, and returns once nobody reads those.
func (t *Table) install(old *layout, p plan, made []*keyRange) (next *layout, needed position) {
	r := old.ring
	next = newLayout(slices.Concat(old.ranges[:p.from], made, old.ranges[p.to:]), r)
	t.mu.Lock()
	var meanwhile []address
	for _, k := range old.ranges[p.from:p.to] {
		for at := range k.changed.addresses() {
			if r.position(at) >= made[0].Through {
				meanwhile = append(meanwhile, at)
			}
		}
	}
	slices.Sort(meanwhile) // in the order of their hashes, they would crowd one end of a growing index
	for _, at := range meanwhile {
		key, _ := r.entry(at)
		next.note(next.probe(key), at, made[0].Through)
	}
	t.layout, needed = next, next.needed()
	t.mu.Unlock()

	old.users.Wait()
	r.release(needed)
	t.mu.Lock()
	defer t.mu.Unlock()
	r.tail = needed
	t.trimmed.Broadcast()
	return next, needed
}

// name stores the list of ranges, and then removes what that has made needless.
func (t *Table) name(ranges, replaced []*keyRange, needed position) error {
	stored := make([]storedRange, len(ranges))
	for i, k := range ranges {
		stored[i] = k.storedRange
	}
	w := t.DB.Begin()
	w.Blind.Set(ledger.RangesRow.Key(), codec.Marshal(stored))
	if needed > t.dropped {
		w.Blind.DeleteRange(ledger.Journal.ByNumber(uint64(t.dropped)), ledger.Journal.ByNumber(uint64(needed)))
		t.dropped = needed
	}
	for _, k := range replaced {
		if k.file == nil {
			w.Blind.DeleteRange(k.inStore())
		}
	}
	if err := w.Commit(); err != nil {
		return err
	}
	if needed > 0 {
		defer t.DB.FreeQueue(uint64(needed))
	}
	return t.removeAllBut(ranges)
}
