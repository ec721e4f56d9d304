package sequencer

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// maxTick is the most by which a record's time can fall short of the truth.
const maxTick = 2 * tickInterval

// parallelUnparks lets accounts share their round trips to the directory.
const parallelUnparks = 64

// trimGrace is how long expired events stay readable for those who have begun. A
// replay from the oldest event needs that head start while its connection gathers speed.
func trimGrace(retention time.Duration) time.Duration { return min(retention/2, 30*time.Second) }

// logPoint is the place just after an event.
type logPoint struct {
	seq    model.Seq
	micros int64 // just above the time of its last op
}

// Free gives up all that the window does not need, and needs no room on any store to do so. Call it every second.
func (u *Upkeep) Free() error {
	summary, stores := u.State.Summary(), u.Stores()
	waiting, _ := u.State.Unsettled()
	u.hurry.Store(len(stores.Excess(waiting)) > 0)
	through, err := u.expire(summary)
	tick := &state.Tick{Retention: u.Retention(), Trim: through.seq, TrimMicros: through.micros}
	view := summary.View
	tick.SealIdle = view.Reached(model.Version3) && view.LacksStores() && slices.ContainsFunc(view.Nodes, func(n model.Node) bool { return n.Full })
	if tick.Trim > summary.Bounds.Trimmed || tick.SealIdle {
		_, failed := u.Commit(&state.Command{Tick: tick})
		err = errors.Join(err, failed)
	}
	if summary.Sealing {
		_, failed := u.Commit(&state.Command{SealOrder: &state.Chunk{}})
		err = errors.Join(err, failed)
	}
	return err
}

// Unpark frees the extents that parked commits have kept for too long. Each account that can be relayed
// is resynced at those commits, which are signed, so it loses only what its host had left out. Call it every second.
func (u *Upkeep) Unpark() error {
	if !u.State.Summary().View.Reached(model.Version3) {
		return nil
	}
	_, parked := u.State.Unsettled()
	extents := u.State.Overstayed(u.Stores().Excess(parked))
	if len(extents) == 0 {
		return nil
	}
	revs, err := u.State.ParkedIn(extents)
	if err != nil {
		return err
	}
	accounts, err := u.State.Accounts(slices.Sorted(maps.Keys(revs)))
	if err != nil {
		return err
	}
	var resyncs errgroup.Group
	resyncs.SetLimit(parallelUnparks)
	for _, a := range accounts {
		a.Mark = 0 // the mark stays, since its host has not been asked
		resyncs.Go(func() error {
			return u.Conclude(&model.Finding{Kind: model.Resynced, Basis: a, Head: model.Head{Rev: revs[a.DID]}})
		})
	}
	err = resyncs.Wait()
	_, failed := u.Commit(&state.Command{Tick: &state.Tick{Retention: u.Retention(), LetGo: extents}})
	return errors.Join(err, failed)
}

// expire notes which events are older than the retention, and returns those whose grace is over too.
func (u *Upkeep) expire(summary *state.Summary) (logPoint, error) {
	retention, bounds := u.Retention(), &summary.Bounds
	cutoff := summary.Now - retention - maxTick
	through, err := u.expiredThrough(logPoint{bounds.Trimmed, bounds.TrimmedMicros}, cutoff-trimGrace(retention), bounds.Untimed)
	if err != nil {
		return through, err
	}
	expired := through
	if last := u.expired.Load(); last != nil && last.seq > through.seq {
		expired = *last
	}
	expired, err = u.expiredThrough(expired, cutoff, bounds.Untimed)
	u.expired.Store(&expired)
	return through, err
}

// expiredThrough reads no store, so nothing that is lost can stop it.
func (u *Upkeep) expiredThrough(through logPoint, cutoff time.Duration, untimed model.Untimed) (logPoint, error) {
	for limit := 1; ; limit = maxOrderPage { // mostly the first record settles it
		// A segment or a chunk expires whole.
		if _, segments := u.State.Segments(through.seq, 1); len(segments) > 0 {
			if segments[0].LastTime > cutoff {
				u.oldest.Store(int64(segments[0].FirstTime))
				return through, nil
			}
			through = logPoint{segments[0].Last, segments[0].EndMicros}
			continue
		}
		_, records, chunk, err := u.State.Order(through.seq, limit)
		switch {
		case chunk != nil && chunk.Time > cutoff:
			u.oldest.Store(int64(chunk.Time))
			return through, nil
		case chunk != nil:
			through = logPoint{chunk.Last, cmp.Or(chunk.EndMicros, untimed.EndMicros(chunk.Last))}
		case len(records) == 0:
			return through, err
		}
		for _, r := range records {
			if r.Time > cutoff {
				u.oldest.Store(int64(r.Time))
				return through, nil
			}
			through = logPoint{r.Last(), r.EndMicros(untimed)}
		}
	}
}

// offered returns the bounds within which a new stream may start.
func (u *Upkeep) offered(held control.Bounds) control.Bounds {
	if expired := u.expired.Load(); expired != nil && expired.seq > held.Trimmed {
		held.Trimmed, held.TrimmedMicros = min(expired.seq, held.Head), expired.micros
	}
	return held
}
