package backfill

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// A round rests filePause for each file that it has listed, and spends at most roundTime on files that are not merged.
	filePause, roundTime = 200 * time.Microsecond, time.Minute
	// searchedFiles are noted in one entry of the log.
	searchedFiles = 128
)

// tidier merges small files, makes digests, mends losses, and writes again those with rows that are redacted, dead or no longer kept.
type tidier struct {
	*Keeper
	purgeBegan time.Time
	forRoom    records.RoomPurges
	gone       map[model.ExtentID]*loss
	standIns   map[model.ExtentID]*standIn // nil for a file that is none
}

func (t *tidier) tidy(ctx context.Context, before *control.KeptList) (more bool, failed error) {
	var unknown error
	if len(before.Undone) > 0 { // asked first, so that the lists show every file that is missing
		_, unknown = control.CallOrGiveUp(ctx, t.Control, control.FilesKnown, &control.None{})
	}
	var tiers tiers
	var state *control.KeptList
	for tier := range tiers {
		if tiers[tier], state, failed = t.listAll(ctx, uint8(tier)); failed != nil {
			return false, failed
		}
	}
	if err := t.watchLosses(ctx, state, &tiers); err != nil {
		return false, err
	}
	state.Room = before.Room.Of(state.Size, state.DigestSize) // a purge may have ended since
	if state.Room.DropsDigests() && len(t.gone) == 0 {        // a digest says whose rows a lost file had
		return true, t.dropDigests(ctx, state, &tiers)
	}
	files, placed := unplaced(tiers[0]), slices.Concat(tiers[:]...)
	more, failed = t.digestNext(ctx, state, &tiers)
	mayImport := unknown != nil || len(state.Undone) > 0 && slices.ContainsFunc(placed, func(f control.PlacedFile) bool { return f.Unheld })
	failed = errors.Join(failed, t.planPurge(ctx, state, files, mayImport))
	for _, run := range slices.Backward(records.Merges(files, t.FileBytes)) {
		if state.DividesImports(files[run[0]].Last, files[run[1]-1].Last) {
			continue
		}
		if err := t.rewrite(ctx, state, placed[run[0]:run[1]], nil, t.seal); err != nil {
			failed = err
			continue // a purge may yet make the room for it
		}
		placed = slices.Delete(placed, run[0], run[1])
	}
	placed = slices.DeleteFunc(placed, func(f control.PlacedFile) bool { return f.Unheld })
	due, err := t.search(ctx, state, placed)
	for _, f := range placed {
		if f.Redactions == state.Bounds.Redactions.Made && (f.Epoch < state.Narrowed || f.Clean < state.Purging) {
			due = append(due, f)
		}
	}
	failed = errors.Join(failed, err, t.renewAll(ctx, *state, due))
	if !more {
		wait.Sleep(ctx, time.Duration(len(files))*filePause)
	}
	return more, failed
}

// tiers are all the files.
type tiers [model.TopTier + 1][]control.PlacedFile

func unplaced(placed []control.PlacedFile) []model.KeptFile {
	files := make([]model.KeptFile, len(placed))
	for i := range placed {
		files[i] = placed[i].KeptFile
	}
	return files
}

// listAll gives a state that is no older than any of the files, between which there is none that it lacks.
func (l *library) listAll(ctx context.Context, tier uint8) (files []control.PlacedFile, list *control.KeptList, err error) {
	for seqs := (model.SeqRange{Last: control.NoEnd}); seqs.After < seqs.Last; seqs.After = listedThrough(list, seqs) {
		if list, err = l.query(ctx, control.KeptQuery{SeqRange: seqs, Tier: tier, Only: true}); err != nil {
			return nil, nil, err
		}
		files = append(files, list.Files...)
	}
	return files, list, nil
}

// search returns the files that a new redaction may touch. It reads only the keys of the others, and notes that they are free of it.
func (t *tidier) search(ctx context.Context, state *control.KeptList, files []control.PlacedFile) (touched []control.PlacedFile, failed error) {
	made, began := state.Bounds.Redactions.Made, time.Now()
	var unsearched []excerpt
	for i := range files {
		if files[i].Redactions < made {
			unsearched = append(unsearched, excerpt{file: &files[i]})
		}
	}
	for some := range slices.Chunk(unsearched, searchedFiles) {
		var mu sync.Mutex
		change := &control.KeptChange{Epoch: state.Epoch}
		failed = cmp.Or(failed, inParallel(some, func(e *excerpt) error {
			may, err := t.mayBeRedacted(ctx, state, e.file)
			mu.Lock()
			defer mu.Unlock()
			if searched := e.file.KeptFile; may {
				touched = append(touched, *e.file)
			} else if searched.Redactions = made; err == nil {
				change.Remove, change.Add = append(change.Remove, e.file.KeptFile), append(change.Add, searched)
			}
			return err
		}))
		if len(change.Add) > 0 {
			failed = cmp.Or(failed, t.commit(ctx, change))
		}
		if time.Since(began) > roundTime {
			break
		}
	}
	return touched, failed
}

func (t *tidier) mayBeRedacted(ctx context.Context, state *control.KeptList, f *control.PlacedFile) (bool, error) {
	redacted, err := t.redacted(ctx, state, f.Redactions)
	if len(redacted) == 0 {
		return false, err
	}
	keys, err := t.keys(ctx, f)
	for did, number := range redacted {
		if number > f.Redactions && keys.Has(model.ShardKey(did)) {
			return true, nil
		}
	}
	return false, err
}

// rewrite makes one file of some that are adjacent. It applies the deaths of a purge, unless those are nil.
func (k *Keeper) rewrite(ctx context.Context, state *control.KeptList, files []control.PlacedFile, purge *deaths, seal sealer) (err error) {
	sieve, change := &records.Sieve{Keeping: &state.Keeping}, &control.KeptChange{Epoch: state.Epoch}
	if purge != nil {
		sieve.Deaths, sieve.AsOf = purge.Search(), purge.through
		sieve.Deaths.Pauses = state.Pauses
	}
	var rows records.Builder
	var changed bool
	merged := files[0].KeptFile
	merged.Redactions, merged.Epoch = state.Bounds.Redactions.Made, state.Epoch
	for _, f := range files {
		if sieve.Redacted, err = k.redacted(ctx, state, f.Redactions); err != nil {
			return err
		}
		file, err := k.read(ctx, &f, 0, f.Size, records.Check)
		if err != nil {
			return err
		}
		if changed, err = sift(&rows, &f.KeptFile, file, sieve); err != nil {
			return err
		}
		merged.Last, merged.Events.Last, merged.Clean, change.Remove = f.Last, f.Events.Last, min(merged.Clean, f.Clean), append(change.Remove, f.KeptFile)
	}
	merged.Clean = max(merged.Clean, sieve.AsOf)
	if len(files) == 1 && !changed && rows.Rows() == int64(merged.Rows) {
		change.Add = []model.KeptFile{merged}
	} else if err := k.write(ctx, &rows, merged, change, seal); err != nil {
		return err
	}
	return k.commit(ctx, change)
}
