package backfill

import (
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// lossTime is how long every store must deny having a file before all is imported again.
	lossTime = time.Minute
	// A round rests filePause for each file that it has listed, and spends at most roundTime on files that are not merged.
	filePause, roundTime = 200 * time.Microsecond, time.Minute
)

// tidier merges small files, and writes again those with rows that are redacted, dead or no longer kept.
type tidier struct {
	*Keeper
	purge     *deaths // while those are applied to every file
	goneSince map[model.ExtentID]time.Time
}

func (t *tidier) tidy(ctx context.Context, _ *control.KeptList) (more bool, failed error) {
	placed, state, err := t.listAll(ctx)
	if err != nil {
		return false, err
	}
	files := make([]model.KeptFile, len(placed))
	for i := range placed {
		files[i] = placed[i].KeptFile
	}
	if err := t.watchLosses(ctx, state, placed); err != nil {
		return false, err
	}
	failed = t.planPurge(ctx, state, files)
	for _, run := range slices.Backward(records.Merges(files, t.FileBytes)) {
		if err := t.rewrite(ctx, state, placed[run[0]:run[1]]); err != nil {
			failed = err
		}
		placed = slices.Delete(placed, run[0], run[1])
	}
	began := time.Now()
	for _, due := range []func(*control.PlacedFile) bool{
		func(f *control.PlacedFile) bool { return f.Redactions < state.Bounds.Redactions.Made },
		func(f *control.PlacedFile) bool {
			return f.Redactions == state.Bounds.Redactions.Made && t.outdated(state, f)
		},
	} {
		for i := 0; i < len(placed) && time.Since(began) < roundTime; i++ {
			if !due(&placed[i]) || placed[i].Unheld {
				continue
			}
			if err := t.renew(ctx, state, &placed[i]); err != nil { // which must hold up no other file
				failed = err
			}
		}
	}
	wait.Sleep(ctx, time.Duration(len(files))*filePause)
	return false, failed
}

// listAll gives a state that is no older than any of the files, between which there is none that it lacks.
func (t *tidier) listAll(ctx context.Context) (files []control.PlacedFile, list *control.KeptList, err error) {
	for seqs := (model.SeqRange{Last: control.NoEnd}); seqs.After < seqs.Last; seqs.After = listedThrough(list, seqs) {
		if list, err = t.list(ctx, seqs); err != nil {
			return nil, nil, err
		}
		files = append(files, list.Files...)
	}
	return files, list, nil
}

func (t *tidier) planPurge(ctx context.Context, state *control.KeptList, files []model.KeptFile) error {
	if t.purge.fit(state) && t.purge.through > state.Clean {
		return nil
	}
	t.purge = nil
	through := records.PurgeThrough(&state.Keeping, files)
	if through == 0 {
		return nil
	}
	purge := newDeaths(state)
	err := t.extend(ctx, purge, through)
	if err == nil {
		t.purge = purge
	}
	return err
}

func (t *tidier) outdated(state *control.KeptList, f *control.PlacedFile) bool {
	return f.Epoch < state.Narrowed || t.purge != nil && f.Clean < t.purge.through
}

// renew reads only the keys of a file that a redaction does not touch.
func (t *tidier) renew(ctx context.Context, state *control.KeptList, f *control.PlacedFile) error {
	touched, err := t.mayBeRedacted(ctx, state, f)
	if err != nil {
		return err
	} else if touched || t.outdated(state, f) {
		return t.rewrite(ctx, state, []control.PlacedFile{*f})
	}
	searched := f.KeptFile
	searched.Redactions = state.Bounds.Redactions.Made
	return t.commit(ctx, &control.KeptChange{Epoch: state.Epoch, Remove: []model.KeptFile{f.KeptFile}, Add: []model.KeptFile{searched}})
}

func (t *tidier) mayBeRedacted(ctx context.Context, state *control.KeptList, f *control.PlacedFile) (bool, error) {
	redacted, err := t.redacted(ctx, state, f.Redactions)
	if len(redacted) == 0 {
		return false, err
	}
	d, err := t.directory(ctx, f)
	if err != nil {
		return false, err
	}
	keys, err := t.read(ctx, f, d.Keys, f.Size-d.Keys)
	for did, number := range redacted {
		if number > f.Redactions && records.MayHave(keys, did) {
			return true, nil
		}
	}
	return false, err
}

// rewrite makes one file of some that are adjacent.
func (t *tidier) rewrite(ctx context.Context, state *control.KeptList, files []control.PlacedFile) (err error) {
	sieve, change := &records.Sieve{Keeping: &state.Keeping}, &control.KeptChange{Epoch: state.Epoch}
	if t.purge != nil {
		sieve.Deaths, sieve.AsOf = t.purge.Deaths, t.purge.through
	}
	var rows records.Builder
	merged := files[0].KeptFile
	merged.Redactions, merged.Epoch = state.Bounds.Redactions.Made, state.Epoch
	for _, f := range files {
		if sieve.Redacted, err = t.redacted(ctx, state, f.Redactions); err != nil {
			return err
		}
		file, err := t.read(ctx, &f, 0, f.Size)
		if err != nil {
			return err
		}
		if err := sift(&rows, &f.KeptFile, file, sieve); err != nil {
			return err
		}
		merged.Last, merged.Clean, change.Remove = f.Last, min(merged.Clean, f.Clean), append(change.Remove, f.KeptFile)
	}
	if merged.Clean = max(merged.Clean, sieve.AsOf); len(files) == 1 && rows.Rows() == int64(merged.Rows) {
		change.Add = []model.KeptFile{merged}
	} else if err := t.write(ctx, &rows, merged, change); err != nil {
		return err
	}
	return t.commit(ctx, change)
}

// watchLosses waits for a store that is only away, however long that takes.
func (t *tidier) watchLosses(ctx context.Context, state *control.KeptList, files []control.PlacedFile) error {
	earlier := t.goneSince
	t.goneSince = map[model.ExtentID]time.Time{}
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	for _, f := range files {
		if !f.Unheld {
			continue
		}
		if _, err := t.read(ctx, &f, 0, f.Size); !errors.Is(err, extent.ErrGone) {
			continue
		}
		since, known := earlier[f.ID]
		if _, err := control.Call(ctx, t.Control, control.FilesKnown, &control.None{}); err != nil || !known {
			since = time.Now()
		}
		if t.goneSince[f.ID] = since; time.Since(since) < lossTime {
			return nil
		}
		t.Log.Error("a file of kept records is lost from every store, so all records are imported again", "extent", f.ID)
		return errors.Join(t.commit(ctx, &control.KeptChange{Epoch: state.Epoch, Remove: []model.KeptFile{f.KeptFile}, Lost: true}), control.ErrKeepingMoved)
	}
	return nil
}
