package backfill

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// leastStepBytes lets the files keep up with the log while their budget has next to nothing left.
const leastStepBytes = 1 << 20

var errFileFull = errors.New("the file is full")

// logReader keeps the rows of the log.
type logReader struct {
	*Keeper
	rationing *rationing
}

// follow makes a file of the events that none has yet. If some expire meanwhile, the sequencer has begun another epoch.
func (k *logReader) follow(ctx context.Context, state *control.KeptList) (more bool, err error) {
	bounds := &state.Bounds
	step := &control.Followed{SeqRange: model.SeqRange{After: state.Seq, Last: bounds.BeforeJumps(bounds.Head)}, Through: bounds.NextMicros - 1, Lacked: state.Lacking, Earlier: state.Lacked}
	if step.Last <= step.After {
		step.Last, step.Through = step.After, state.Through
		if step.Lacked != state.Lacked {
			err = k.commit(ctx, &control.KeptChange{Epoch: state.Epoch, Followed: step})
		}
		return false, err
	}
	draft := &model.Segment{After: step.After, Last: step.Last, Redactions: bounds.Redactions.Made}
	k.rationing.beginStep(state.Room, &state.Keeping)
	limit := k.FileBytes
	if room := k.rationing.eased; !room.IsFull() { // so that a backlog stops at the budget
		limit = uint32(min(int64(limit), max(room.Free(), leastStepBytes)))
	}
	rows, last, before := newLogRows(state, k.rationing), step.After, state.Through
	err = k.Source.Walk(ctx, draft, model.SeqRange{}, func(ev segment.Event) error {
		if more = rows.Full(limit) || len(k.rationing.unkept) >= stepUnkept; more {
			step.Last, step.Through, step.Lacked = last, ev.Wall-1, step.Lacked.Or(state.Lacked)
			return errFileFull
		}
		if last == step.After {
			before = ev.Wall - 1
		}
		last = ev.Seq
		return rows.add(ctx, ev)
	})
	change := &control.KeptChange{Epoch: state.Epoch, Followed: step, Owed: slices.Compact(rows.owed)}
	k.rationing.note(change)
	rows.unfit.note(change)
	switch {
	case len(draft.Lost) > 0:
		return false, k.loseEvents(ctx, state, draft.Lost[0])
	case err != nil && !more:
		return false, err
	}
	file := model.KeptFile{After: before, Last: step.Through, Events: step.SeqRange, Clean: before, Redactions: draft.Redactions, Epoch: state.Epoch}
	if err := k.write(ctx, &rows.Builder, file, change, k.seal); err != nil {
		return false, err
	}
	k.rationing.endStep(step.Last, change.Add, rows.entryBytes)
	return more, k.commit(ctx, change)
}

// loseEvents waits for events that may return, and starts over once an operator has given them up.
func (k *Keeper) loseEvents(ctx context.Context, state *control.KeptList, lost model.SeqRange) error {
	again := &model.Segment{After: lost.After, Last: lost.Last}
	if err := k.Source.Walk(ctx, again, model.SeqRange{}, func(segment.Event) error { return nil }); err != nil || len(again.Lost) == 0 {
		return err
	}
	k.Log.Error("events were lost before their records were kept, so all records are imported again", "seqs", lost)
	change := &control.KeptChange{Epoch: state.Epoch, Followed: &control.Followed{SeqRange: model.SeqRange{After: state.Seq}}, Again: true, Gap: state.Through}
	return k.commit(ctx, change)
}

// logRows gathers what the second version of the records feed shows of events.
type logRows struct {
	records.Builder
	sieve     records.Sieve
	unfit     unfit
	owed      []string
	event     jetstream.Event
	frame     []byte
	proof     proof
	rationing *rationing
	// entryBytes is the size of the rows that entries have brought.
	entryBytes int64
	// takes is set if the event's records have room.
	takes bool
	// These are the event's, if it is a piece.
	ofEntry, repeats, spares bool
}

func newLogRows(state *control.KeptList, r *rationing) *logRows {
	return &logRows{sieve: records.Sieve{Keeping: &state.Keeping}, rationing: r}
}

func (l *logRows) add(ctx context.Context, ev segment.Event) error {
	count, err := l.load(ctx, ev)
	if err != nil {
		return fmt.Errorf("the event of seq %d: %w", ev.Seq, err)
	}
	l.proof.loaded = false
	for i := range count {
		r := l.event.Row(i, ev.Wall+int64(i)*model.OpSpacing)
		if !l.sieve.Keeps(&model.KeptFile{}, &r) {
			continue
		}
		leaves, fits := r.Kind == jetstream.DeleteRow && !l.proof.shows(l.event.Blocks(), r.Collection), r.Fits()
		if !fits {
			records.Shorten(&r)
		}
		switch {
		case leaves:
			l.AddLeaving(&r)
		case l.event.Deletes():
			l.AddEnd(&r)
		case l.repeats && !l.takes: // the row that it repeats stays
		case l.repeats:
			l.AddDeath(&jetstream.Row{Seq: r.Seq, Kind: jetstream.UpdateRow, DID: r.DID, Collection: r.Collection, Rkey: r.Rkey})
		case r.Kind == jetstream.SyncRow:
			l.addSync(&r)
		case r.Kind == jetstream.UpdateRow || r.Kind == jetstream.DeleteRow || l.event.Deactivates():
			l.AddDeath(&r)
		case r.Kind == jetstream.AccountRow:
			l.AddReturn(string(r.DID), r.Seq)
		}
		switch {
		case r.HasRecord() && !l.takes:
			l.rationing.leaveOut(string(r.DID), l.ofEntry, l.repeats)
		case fits && r.HasRecord() && len(r.Payload) == 0 && l.event.Overflows() && !event.IsPiece(ev.Before):
			l.owed = append(l.owed, string(r.DID))
		case fits || r.HasRecord():
			l.unfit.add(&l.Builder, r)
			if l.ofEntry || l.repeats {
				l.entryBytes += int64(r.Size())
			}
		}
	}
	return nil
}

func (l *logRows) addSync(r *jetstream.Row) {
	if l.spares {
		l.AddSparing(r)
	} else {
		l.AddDeath(r)
	}
}

// load leaves out a #sync of the whole feed: only an entry's opening means that records follow.
func (l *logRows) load(ctx context.Context, ev segment.Event) (count int, err error) {
	l.takes = !l.rationing.eased.IsFull()
	l.ofEntry, l.repeats, l.spares = false, false, false
	if !event.IsPiece(ev.Before) {
		var aside []byte
		l.frame, aside = appendFrame(l.frame[:0], ev)
		if count, err = l.event.Load(l.frame, aside, ev.Seq); count > 0 && l.event.Kind(count-1) == event.Sync {
			count--
		}
		return count, err
	}
	piece, err := event.ParsePiece(ev.After)
	if err != nil || piece.Part == event.Owing {
		return 0, err
	}
	l.spares = piece.Spares || piece.Part == event.Opening // the budget may yet cut the entry short
	if piece.Outdates {
		l.addSync(&jetstream.Row{Seq: ev.Wall, Kind: jetstream.SyncRow, DID: []byte(piece.DID)})
	}
	if piece.Unproved {
		l.AddUnproved(piece.DID, ev.Wall)
	}
	var whole bool
	if l.takes, whole, err = l.rationing.takesPiece(ctx, piece, ev.Seq); err != nil {
		return 0, err
	}
	l.repeats, l.ofEntry = piece.Repeats, !piece.Repeats
	lacksRoom := !l.takes && slices.ContainsFunc(piece.Rows, func(row event.Row) bool { return l.sieve.Keeping.FirstScope(path.Dir(row.Path)) != nil })
	// A seq has at most one death. An entry that is cut short never ends, so the rows from before it stay as spare ones.
	if l.ofEntry && !lacksRoom && (whole || l.takes) {
		l.notePiece(piece, ev.Wall, whole && piece.Part == event.LastRows)
	}
	l.frame = piece.AppendFrame(l.frame[:0], ev.Seq, time.UnixMicro(ev.Wall))
	return l.event.Load(l.frame, nil, ev.Seq)
}

// notePiece marks the last row of each collection.
func (l *logRows) notePiece(p *event.Piece, first int64, endsEntry bool) {
	if len(p.Rows) == 0 && endsEntry {
		l.AddPiece(p.DID, "", first, true)
	}
	for i, row := range p.Rows {
		if end := i == len(p.Rows)-1; end || path.Dir(row.Path) != path.Dir(p.Rows[i+1].Path) {
			l.AddPiece(p.DID, path.Dir(row.Path), first+int64(i)*model.OpSpacing, end && endsEntry)
		}
	}
}
