package backfill

import (
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/wait"
	"golang.org/x/sync/errgroup"
)

const (
	// A round rests filePause for each file that it has listed, and spends at most roundTime on files that are not merged.
	filePause, roundTime = 200 * time.Microsecond, time.Minute
	// mostRenewals run at once, where memory allows.
	mostRenewals = 4
)

// tidier merges small files, makes digests, mends losses, and writes again those with rows that are redacted, dead or no longer kept.
type tidier struct {
	*Keeper
	purge      *deaths // while those are applied to every file
	purgeBegan time.Time
	goneSince  map[model.ExtentID]time.Time
}

func (t *tidier) tidy(ctx context.Context, _ *control.KeptList) (more bool, failed error) {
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
	files, placed := unplaced(tiers[0]), slices.Concat(tiers[:]...)
	more, failed = t.digestNext(ctx, state, &tiers)
	failed = errors.Join(failed, t.planPurge(ctx, state, files))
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
		var renewals errgroup.Group // one that fails holds up no other
		renewals.SetLimit(min(mostRenewals, max(1, int(t.Server.maxMemory/2/int64(t.FileBytes)))))
		for i := 0; i < len(placed) && time.Since(began) < roundTime; i++ {
			if due(&placed[i]) && !placed[i].Unheld {
				renewals.Go(func() error { return t.renew(ctx, state, &placed[i]) })
			}
		}
		failed = errors.Join(failed, renewals.Wait())
	}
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
func (t *tidier) listAll(ctx context.Context, tier uint8) (files []control.PlacedFile, list *control.KeptList, err error) {
	for seqs := (model.SeqRange{Last: control.NoEnd}); seqs.After < seqs.Last; seqs.After = listedThrough(list, seqs) {
		if list, err = t.query(ctx, control.KeptQuery{SeqRange: seqs, Tier: tier, Only: true}); err != nil {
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
	if t.purge.fit(state) {
		t.Log.Info("dead records have left the kept files", "took", time.Since(t.purgeBegan).Round(time.Millisecond), "rows", state.Rows)
	}
	t.purge, t.purgeBegan = nil, time.Now()
	through := records.PurgeThrough(&state.Keeping, files, t.Server.maxMemory/records.DeathBytes)
	if through == 0 {
		return nil
	}
	purge := newDeaths(state, records.NewDeaths("", 0))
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
	keys, err := t.keys(ctx, f)
	for did, number := range redacted {
		if number > f.Redactions && keys.Has(model.ShardKey(did)) {
			return true, nil
		}
	}
	return false, err
}

// rewrite makes one file of some that are adjacent.
func (t *tidier) rewrite(ctx context.Context, state *control.KeptList, files []control.PlacedFile) (err error) {
	sieve, change := &records.Sieve{Keeping: &state.Keeping}, &control.KeptChange{Epoch: state.Epoch}
	if t.purge != nil {
		sieve.Deaths, sieve.AsOf = t.purge.Search(), t.purge.through
	}
	var rows records.Builder
	var newStubs bool
	merged := files[0].KeptFile
	merged.Redactions, merged.Epoch = state.Bounds.Redactions.Made, state.Epoch
	for _, f := range files {
		if sieve.Redacted, err = t.redacted(ctx, state, f.Redactions); err != nil {
			return err
		}
		file, err := t.read(ctx, &f, 0, f.Size, records.Check)
		if err != nil {
			return err
		}
		if newStubs, err = sift(&rows, &f.KeptFile, file, sieve); err != nil {
			return err
		}
		merged.Last, merged.Events.Last, merged.Clean, change.Remove = f.Last, f.Events.Last, min(merged.Clean, f.Clean), append(change.Remove, f.KeptFile)
	}
	if merged.Clean = max(merged.Clean, sieve.AsOf); len(files) == 1 && !newStubs && rows.Rows() == int64(merged.Rows) {
		change.Add = []model.KeptFile{merged}
	} else if err := t.write(ctx, &rows, merged, change); err != nil {
		return err
	}
	return t.commit(ctx, change)
}
