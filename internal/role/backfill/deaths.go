package backfill

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/sorted"
	"driftwood.example/driftwood/internal/system/work"
)

// deaths are all above one seq, up to another. One goroutine at a time extends them.
type deaths struct {
	history, broken uint64
	after, through  int64
	stuck           bool // the disk has taken no more
	unreadable      atomic.Bool
	diskTurns       *semaphore.Weighted
	unended         records.Unended // nil but for a purge's

	sync.RWMutex
	*records.Deaths
}

func newDeaths(list *control.KeptList, empty *records.Deaths) *deaths {
	turns := semaphore.NewWeighted(int64(max(1, machine.Cores()/4)))
	return &deaths{history: list.History, broken: list.Broken, after: list.Clean, through: list.Clean, diskTurns: turns, Deaths: empty}
}

// fit reports whether they can be extended to all that apply to a list's files. Those up to Clean may have left the files.
func (d *deaths) fit(list *control.KeptList) bool {
	return d != nil && d.history == list.History && d.broken == list.Broken && d.after <= list.Clean && list.Clean <= d.through
}

// serve is fit, unless they cannot be read, or purges have made half of them needless, or any while room is short.
func (d *deaths) serve(list *control.KeptList) bool {
	return d.fit(list) && !d.unreadable.Load() && list.Clean-d.after <= (list.Through-d.after)/2 && (list.Clean == d.after || !d.stuck)
}

var errManyDeaths = errors.New("this node's disk does not take the list of the records that were deleted since the last purge")

// search holds no slot for a core while it may wait for the disk, so that one which stalls delays nothing else.
func (d *deaths) search(ctx context.Context, use func(*records.DeathSearch)) error {
	d.RLock()
	defer d.RUnlock()
	if !d.OnDisk() {
		defer work.Enter(work.Replay).Leave()
	} else if err := d.diskTurns.Acquire(ctx, 1); err != nil {
		return err
	} else {
		defer d.diskTurns.Release(1)
	}
	search := d.Search()
	use(search)
	if search.Err() != nil {
		d.unreadable.Store(true)
	}
	return withoutPath(search.Err())
}

// withoutPath is for errors that clients see.
func withoutPath(err error) error {
	if failure, hasPath := errors.AsType[*fs.PathError](err); hasPath {
		return failure.Err
	}
	return err
}

func (d *deaths) close() {
	if d != nil {
		d.Lock()
		defer d.Unlock()
		d.Close()
	}
}

// extend keeps what it has read if it fails.
func (l *library) extend(ctx context.Context, d *deaths, through int64) error {
	for d.through < through {
		seqs := model.SeqRange{After: d.through, Last: through}
		list, err := l.list(ctx, seqs)
		if err != nil {
			return err
		} else if !d.fit(list) {
			return control.ErrKeepingMoved
		}
		end := listedThrough(list, seqs)
		files := slices.DeleteFunc(list.Files, func(f control.PlacedFile) bool { return f.Deaths == 0 })
		excerpts, err := l.find(ctx, files, func(p *records.Page) bool { return p.Topic == records.DeathsTopic })
		if err != nil {
			return err
		}
		for _, e := range excerpts {
			err := l.load(ctx, &e)
			for i := 0; i < len(e.frames) && err == nil; i++ {
				if err = d.add(e.frames[i], through); errors.Is(err, jetstream.ErrBadBlock) {
					err = l.addMended(ctx, d, e.file, e.frames[i], through)
				}
			}
			if err != nil {
				return err
			}
		}
		d.through = end
	}
	return nil
}

func (l *library) addMended(ctx context.Context, d *deaths, f *control.PlacedFile, frame []byte, through int64) error {
	file, err := l.read(ctx, f, 0, f.Size, records.Check)
	if err == nil {
		frame, err = records.MendDeaths(file, frame)
	}
	if err != nil {
		return err
	}
	return d.add(frame, through)
}

func (d *deaths) add(frame []byte, through int64) error {
	var items []sorted.Item
	last := d.through
	if err := eachRow(frame, nil, func(r *jetstream.Row) {
		if r.Seq > last && r.Seq <= through {
			items, last = d.AppendItems(items, r), r.Seq
			if d.unended != nil {
				d.unended.Note(r)
			}
		}
	}); err != nil {
		return err
	}
	d.Lock()
	defer d.Unlock()
	err := d.Add(items)
	if d.stuck = err != nil; d.stuck {
		d.unreadable.Store(errors.Is(err, sorted.ErrUnreadable))
		return fmt.Errorf("%w: %w", errManyDeaths, withoutPath(err))
	}
	d.through = last
	return nil
}
