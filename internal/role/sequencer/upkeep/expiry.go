package upkeep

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

// MaxTick is the most by which a record's time can fall short of the truth.
const MaxTick = 2 * time.Second

// parallelUnparks lets accounts share their round trips to the directory.
const parallelUnparks = 64

// trimGrace is how long expired events stay readable for those who have begun. A
// replay from the oldest event needs that head start while its connection gathers speed.
func trimGrace(retention time.Duration) time.Duration { return min(retention/2, 30*time.Second) }

// Lifetime is the age at which an event is given up.
func Lifetime(retention time.Duration) time.Duration {
	return retention + MaxTick + trimGrace(retention)
}

// logPoint is the place just after an event.
type logPoint struct {
	seq    model.Seq
	micros int64 // the lowest time cursor that misses nothing up to here
}

// then returns a later point, whose ops end just before a time. Consumers resume at the time of their last op, or at that plus
// one. So the time of an op that is alone can only come from one who has it, and that of any other also from one who lacks it.
func (p logPoint) then(seq model.Seq, end int64, alone bool) logPoint {
	if last := end - 1; alone && p.micros < last-1 {
		return logPoint{seq, last}
	}
	return logPoint{seq, end}
}

// Free gives up all that the window does not need, and needs no room on any store to do so. Call it every second.
func (l *Leader) Free() error {
	summary, stores := l.State.Summary(), l.Stores()
	waiting, _ := l.State.Unsettled()
	l.hurry.Store(len(stores.Excess(waiting)) > 0)
	through, err := l.expire(summary)
	if err == nil {
		through, err = l.expireForRoom(summary, through)
	}
	tick := &state.Tick{Retention: l.Retention(), Trim: through.seq, TrimMicros: through.micros}
	view := summary.View
	tick.SealIdle = view.LacksStores() && slices.ContainsFunc(view.Nodes, func(n model.Node) bool { return n.Full })
	if tick.Trim > summary.Bounds.Trimmed || tick.SealIdle {
		_, failed := l.Commit(&state.Command{Tick: tick})
		err = errors.Join(err, failed)
	}
	if len(summary.OrderExtents) > 0 && l.writing.TryLock() { // a move of parked commits has failed, or a leader before Version3 left them open
		defer l.writing.Unlock()
		_, failed := l.Commit(&state.Command{SealOrder: &state.Chunk{}})
		err = errors.Join(err, failed)
	}
	return errors.Join(err, l.renewUnknown(summary))
}

// Unpark frees the extents that parked commits have kept for too long. Each account that can be relayed
// is resynced at those commits, which are signed, so it loses only what its host had left out. Call it every second.
func (l *Leader) Unpark() error {
	l.unmoved.Store(new(l.reparkForErasure()))
	l.gatherShelved()
	extents := l.State.Overstayed(l.reparkForRoom())
	if len(extents) == 0 {
		return nil
	}
	revs, err := l.State.ParkedIn(extents)
	if err != nil {
		return err
	}
	accounts, err := l.State.Accounts(slices.Sorted(maps.Keys(revs)))
	if err != nil {
		return err
	}
	var resyncs errgroup.Group
	resyncs.SetLimit(parallelUnparks)
	for _, a := range accounts {
		if a.Rereading {
			continue // its host brings them again
		}
		a.Mark = 0 // the mark stays, since its host has not been asked
		resyncs.Go(func() error {
			return l.Conclude(&model.Finding{Kind: model.Resynced, Basis: a.Basis(), Head: model.Head{Rev: revs[a.DID]}})
		})
	}
	err = resyncs.Wait()
	_, failed := l.Commit(&state.Command{Tick: &state.Tick{Retention: l.Retention(), LetGo: extents}})
	return errors.Join(err, failed)
}

// expire notes which events are older than the retention, and returns those whose grace is over too.
func (l *Leader) expire(summary *state.Summary) (logPoint, error) {
	retention, bounds := l.Retention(), &summary.Bounds
	cutoff := summary.Now - retention - MaxTick
	through, err := l.expiredThrough(logPoint{bounds.Trimmed, bounds.TrimmedMicros}, summary.Now-Lifetime(retention), bounds.Dating)
	if err != nil {
		return through, err
	}
	expired := through
	if last := l.expired.Load(); last != nil && last.seq > through.seq {
		expired = *last
	}
	expired, err = l.expiredThrough(expired, cutoff, bounds.Dating)
	l.expired.Store(&expired)
	return through, err
}

// roomPause lets the stores delete what has expired, and say whether they are still full.
const roomPause = 3 * time.Second

// expireForRoom anticipates a lower retention while a store is full, by one file of the stores at a time.
func (l *Leader) expireForRoom(summary *state.Summary, through logPoint) (logPoint, error) {
	lower, full := summary.Retention.Lower, func(n model.Node) bool { return n.Full && !n.Down }
	if lower == 0 || summary.Now < time.Duration(l.nextForRoom.Load()) || !slices.ContainsFunc(summary.View.Nodes, full) {
		return through, nil
	}
	l.nextForRoom.Store(int64(summary.Now + roomPause))
	cutoff := summary.Now - Lifetime(lower)
	for segment := range l.State.SegmentsAbove(through.seq) {
		if segment.LastTime > cutoff {
			return through, nil
		} else if !segment.Archived {
			return through.then(segment.Last, segment.EndMicros, segment.EndsAlone), nil
		}
	}
	_, records, _, err := l.State.Order(max(through.seq, summary.Bounds.Spent()), 1)
	if len(records) == 0 || records[0].Time > cutoff {
		return through, err
	}
	return l.expiredThrough(through, min(cutoff, records[0].Time+l.Span()), summary.Bounds.Dating)
}

// expiredThrough reads no store, so nothing that is lost can stop it.
func (l *Leader) expiredThrough(through logPoint, cutoff time.Duration, dating model.Dating) (logPoint, error) {
	for limit := 1; ; limit = maxOrderPage { // mostly the first record settles it
		// A segment or a chunk expires whole.
		if _, segments := l.State.Segments(through.seq, 1); len(segments) > 0 {
			if segments[0].LastTime > cutoff {
				l.oldest.Store(int64(segments[0].FirstTime))
				return through, nil
			}
			through = through.then(segments[0].Last, segments[0].EndMicros, segments[0].EndsAlone)
			continue
		}
		_, records, chunk, err := l.State.Order(through.seq, limit)
		switch {
		case chunk != nil && chunk.Time > cutoff:
			l.oldest.Store(int64(chunk.Time))
			return through, nil
		case chunk != nil:
			through = logPoint{chunk.Last, cmp.Or(chunk.EndMicros, dating.EndMicros(chunk.Last))}
		case len(records) == 0:
			return through, err
		}
		for _, r := range records {
			if r.Time > cutoff {
				l.oldest.Store(int64(r.Time))
				return through, nil
			}
			through = through.then(r.Last(), r.EndMicros(dating), r.EndsAlone(dating))
		}
	}
}

// Offered returns the bounds within which a new stream may start.
func (l *Leader) Offered(kept control.Bounds) control.Bounds {
	// Until its first Free, a new leader would offer what the last one has refused.
	l.firstOffer.Do(func() { _, _ = l.expire(l.State.Summary()) }) // Free meets the error too
	if expired := l.expired.Load(); expired != nil && expired.seq > kept.Trimmed {
		kept.Trimmed, kept.TrimmedMicros = min(expired.seq, kept.Head), expired.micros
	}
	return kept
}

// Oldest is the log time of the oldest event.
func (l *Leader) Oldest() time.Duration { return time.Duration(l.oldest.Load()) }
