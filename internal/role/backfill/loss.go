package backfill

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// lossTime is how long every store must deny having a file, or the archive must give it damaged, before it counts as lost.
const lossTime = time.Minute

var errUntraced = errors.New("neither the window nor a digest says whose rows they were")

// loss is a file that cannot be read.
type loss struct {
	model.KeptFile
	since time.Time
	// awaited is set while it may only have yet to be put back. It is then given up only once nothing is lost with it.
	awaited bool
	// owing are its accounts that have yet to be fetched again, once they have been asked for.
	owing []string
	hole  *hole
	// crowded is set if its seqs are too few for the rows of its hole.
	crowded bool
}

// judge takes events that are missing too for gone, as long as the file is awaited, since nothing is then given up.
func (l *loss) judge(err error) error {
	if _, missing := errors.AsType[model.LostError](err); missing && l.awaited {
		return errUntraced
	}
	return err
}

// watchLosses waits for a store that is only away, however long that takes.
func (t *tidier) watchLosses(ctx context.Context, state *control.KeptList, all *tiers) error {
	lost, found := t.findLost(ctx, slices.Concat(all[:]...))
	if len(found) > 0 { // the order must not cover their next loss
		return cmp.Or(t.commit(ctx, &control.KeptChange{Epoch: state.Epoch, Found: found}), control.ErrKeepingMoved)
	}
	if len(lost) == 0 {
		t.standIns = nil
		return nil
	}
	changed, err := t.mend(ctx, state, all, lost)
	if changed {
		return cmp.Or(err, control.ErrKeepingMoved)
	}
	return err
}

func (t *tidier) importAgain(ctx context.Context, change *control.KeptChange, files int) error {
	t.Log.Error("files of kept records are lost, so all records are imported again", "files", files)
	t.metrics.losses.WithLabelValues(byImport).Add(float64(files))
	return t.commit(ctx, change)
}

// findLost gives none until all that are gone have been so for their time, since one may be needed to mend another.
// It also gives those that were given up, and are back.
func (t *tidier) findLost(ctx context.Context, files []control.PlacedFile) (lost []*loss, found []model.ExtentID) {
	earlier := t.gone
	t.gone = map[model.ExtentID]*loss{}
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	var missed []model.ExtentID
	for _, f := range files {
		l := earlier[f.ID]
		if _, suspect := t.suspect.LoadAndDelete(f.ID); !f.Unheld && !f.GivenUp && !suspect && l == nil {
			continue
		}
		_, unread := t.read(ctx, &f, 0, f.Size, records.Check)
		if unread == nil && f.GivenUp {
			found = append(found, f.ID)
		}
		if !errors.Is(unread, extent.ErrGone) && !errors.Is(unread, records.ErrDamaged) {
			continue
		}
		if _, err := control.Call(ctx, t.Control, control.FilesKnown, &control.None{}); err != nil || l == nil {
			l = &loss{since: time.Now()}
		}
		// The leader itself waits for what the archive has lacked from the start.
		if l.KeptFile, l.awaited = f.KeptFile, !f.Archived && !f.GivenUp && errors.Is(unread, extent.ErrGone); l.awaited && f.Tier == 0 {
			missed = append(missed, f.ID)
		}
		t.gone[f.ID] = l
		if time.Since(l.since) >= lossTime {
			lost = append(lost, l)
		}
	}
	if len(earlier)+len(missed) > 0 {
		givenUp, err := control.CallOrGiveUp(ctx, t.Control, control.MissKept, &missed)
		for i := 0; err == nil && i < len(*givenUp); i++ {
			t.gone[(*givenUp)[i]].awaited = false
		}
	}
	t.lacksFiles.Store(len(t.gone) > 0)
	if len(lost) < len(t.gone) {
		return nil, found
	}
	return lost, found
}

// mend has three answers, and takes for each file the first that it can:
//
//  1. The file is written again, from the window or from another history's files. Nothing is lost.
//  2. A digest or the window says whose rows it had. A hole takes its place, and those accounts owe their records.
//  3. All is imported again, and an account whose host fails keeps the rows that the file cannot have ended.
func (t *tidier) mend(ctx context.Context, state *control.KeptList, all *tiers, lost []*loss) (changed bool, err error) {
	if changed, err = t.replace(ctx, state, lost); changed || err != nil {
		return changed, err
	}
	change, holes := &control.KeptChange{Epoch: state.Epoch}, []*loss(nil)
	digests := slices.DeleteFunc(slices.Clone(all[1]), func(d control.PlacedFile) bool { return t.gone[d.ID] != nil })
	for _, l := range lost {
		if l.Tier > 0 || !state.Needs(&l.KeptFile) && (len(state.Former) == 0 || l.Imported() && !l.awaited) {
			change.Remove = append(change.Remove, l.KeptFile)
			continue
		}
		switch err := t.traceOnce(ctx, state, l, digests); {
		case err == nil:
			holes = append(holes, l)
		case !errors.Is(err, errUntraced):
			return false, err
		case state.Needs(&l.KeptFile):
			return true, t.importAgain(ctx, &control.KeptChange{Epoch: state.Epoch, Again: true}, len(lost))
		case !l.awaited: // the import that is under way has to do without it
			change.Remove, change.Gap = append(change.Remove, l.KeptFile), cmp.Or(change.Gap, l.After)
		}
	}
	if holes, err = t.dispensable(ctx, state, holes); err != nil {
		return false, err
	}
	if change.Broken = len(holes) > 0; change.Broken {
		err = t.fill(ctx, state, all, holes, change)
	}
	if err != nil || len(change.Remove) == 0 {
		return false, err
	}
	return true, t.commit(ctx, change)
}

// replace writes again those that the window or another history's files have the rows of.
func (t *tidier) replace(ctx context.Context, state *control.KeptList, lost []*loss) (changed bool, _ error) {
	for _, l := range lost {
		if l.Tier > 0 || l.hole != nil {
			continue
		}
		err := l.judge(t.remake(ctx, state, l.KeptFile))
		if errors.Is(err, errUntraced) {
			err = t.adopt(ctx, state, l.KeptFile)
		}
		changed = changed || err == nil
		if err != nil && !errors.Is(err, errUntraced) {
			return changed, err
		}
	}
	return changed, nil
}

// replay visits events of the window, all or none, and returns how many redactions they are free of.
func (t *tidier) replay(ctx context.Context, state *control.KeptList, events model.SeqRange, visit func(segment.Event) error) (redactions uint64, err error) {
	if events.After < state.Bounds.Trimmed || events.After >= events.Last {
		return 0, errUntraced
	}
	draft := &model.Segment{After: events.After, Last: events.Last, Redactions: state.Bounds.Redactions.Made}
	if err = t.Source.Walk(ctx, draft, model.SeqRange{}, visit); err == nil && len(draft.Lost) > 0 {
		err = errUntraced
	}
	return draft.Redactions, err
}

// remake writes a file of the log again, with the same seqs.
func (t *tidier) remake(ctx context.Context, state *control.KeptList, f model.KeptFile) (err error) {
	if !f.InWindow(&state.Keeping, state.Bounds.Trimmed) {
		return errUntraced
	}
	rows, change := newLogRows(state, newRationing(t.Control)), &control.KeptChange{Epoch: state.Epoch, Remove: []model.KeptFile{f}}
	f.Clean = min(f.Clean, f.After)
	if f.Redactions, err = t.replay(ctx, state, f.Events, func(ev segment.Event) error { return rows.add(ctx, ev) }); err != nil {
		return err
	}
	if err := t.write(ctx, &rows.Builder, f, change, t.seal); err != nil {
		return err
	}
	t.Log.Warn("a file of kept records is lost, and is made again from the window", "extent", f.ID)
	t.metrics.losses.WithLabelValues(byWindow).Inc()
	return t.commit(ctx, change)
}
