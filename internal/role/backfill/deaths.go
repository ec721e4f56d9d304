package backfill

import (
	"context"
	"errors"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// deaths are all above one seq, up to another. One goroutine at a time extends them.
type deaths struct {
	history, broken uint64
	room            int64
	after, through  int64

	sync.RWMutex
	*records.Deaths
}

func newDeaths(list *control.KeptList, room int64) *deaths {
	return &deaths{history: list.History, broken: list.Broken, room: room, after: list.Clean, through: list.Clean, Deaths: records.NewDeaths()}
}

// fit reports whether they can be extended to all that apply to a list's files. Those up to Clean may have left the files.
func (d *deaths) fit(list *control.KeptList) bool {
	return d != nil && d.history == list.History && d.broken == list.Broken && d.after <= list.Clean && list.Clean <= d.through
}

// serve is fit, unless purges have made half of them needless, or any while memory is short.
func (d *deaths) serve(list *control.KeptList) bool {
	return d.fit(list) && list.Clean-d.after <= (list.Through-d.after)/2 && (list.Clean == d.after || !d.full())
}

func (d *deaths) full() bool { return d.Memory() > d.room }

var errManyDeaths = errors.New("more records have been deleted since the last purge than this node has memory for: wait for the next, or raise --memory")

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
			if d.full() {
				return errManyDeaths
			}
			err := l.load(ctx, &e)
			for i := 0; i < len(e.frames) && err == nil; i++ {
				err = d.add(e.frames[i], through)
			}
			if err != nil {
				return err
			}
		}
		d.through = end
	}
	return nil
}

func (d *deaths) add(frame []byte, through int64) error {
	d.Lock()
	defer d.Unlock()
	return eachRow(frame, func(r *jetstream.Row) {
		if r.Seq > d.through && r.Seq <= through {
			d.Add(r)
			d.through = r.Seq
		}
	})
}
