package backfill

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// pendingBytes is what an account takes until it is fetched, and a step begins or ends about stepAccounts at most.
	pendingBytes, stepAccounts = 256, 4096
	// copiedFiles may wait for their copies at once. Each takes up to a second, since stores ask for their work.
	copiedFiles = 12
	// stepTime is the most work that a restart repeats.
	stepTime = 2 * time.Second
	// A host is charged for what an account's records take beyond the size of its export, or beyond usualExport.
	// It may take one part in hostPart of the free room so. Accounts beyond that are left to the log, which makes a host wait.
	usualExport, hostPart = 32 << 20, 5
)

// importer fetches each account once. The log has all that follows a head from before the import
// began, so whichever later head an export has, those rows and then the log's end at the account's present.
type importer struct {
	*fetcher
	scope    model.Scope // any that is being imported; they differ only in their patterns
	pending  map[string]bool
	touched  map[string]bool  // begun or ended in this step
	final    bool             // no more pages are needed
	nextPage time.Time        // at the earliest
	idle     time.Duration    // how long it has waited for the next arrival
	free     int64            // the stores' room, as last heard; 0 if it is not known
	charged  map[string]int64 // by host

	step    control.Imported
	change  control.KeptChange
	rows    *records.Builder
	unfit   unfit
	carried []jetstream.Row
	pace    *rate.Limiter
	filed   bool // the step has a file
	// These are the accounts whose first spare row is among the carried, and the active ones whose first paused row is.
	spared, returned []string
	// saves write files, in order, while the next rows are gathered. commits wait for their copies, and then end the steps.
	saves, commits stage
	files          control.KeptChange // has those of a step; only saves use it
	// redactions had been made before any of the rows was fetched.
	redactions uint64
}

func (k *Keeper) importAll(ctx context.Context, state *control.KeptList) (more bool, err error) {
	_, patterns := state.Patterns()
	if len(patterns) == 0 {
		return false, nil
	}
	im := &importer{fetcher: k.newFetcher(patterns), pending: map[string]bool{}, touched: map[string]bool{}, charged: map[string]int64{}, rows: new(records.Builder), redactions: math.MaxUint64}
	im.scope, im.change.Epoch = *state.Scope(im.patterns[0]), state.Epoch
	im.step = control.Imported{ImportProgress: state.Import, Last: state.Imported}
	im.saves, im.commits, im.files.Epoch = make(stage, 2), make(stage, 2*copiedFiles), state.Epoch
	im.pace = rate.NewLimiter(model.ImportRate, jetstream.MaxBlockRows)
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(im.commits.run)
	stages.Go(func() error {
		defer close(im.commits)
		return im.saves.run()
	})
	stages.Go(func() (err error) {
		defer close(im.saves)
		for err = im.resume(ctx); err == nil && !im.done(); {
			if err = errors.Join(im.gather(ctx), ctx.Err()); err == nil {
				im.endStep(ctx, im.done() && len(state.Former) == 0)
			}
		}
		if err == nil && len(state.Former) > 0 {
			im.awaitCommits(ctx)
			if err = errors.Join(im.carry(ctx, state.ImportsAfterLoss()), ctx.Err()); err == nil {
				im.endStep(ctx, true)
			}
		}
		return errors.Join(err, ctx.Err())
	})
	err = stages.Wait()
	im.tasks.Wait()
	if err != nil {
		return false, err
	}
	k.Log.Info("the import of records is complete", "collections", im.patterns, "accounts", im.step.Accounts)
	return false, nil
}

func (im *importer) done() bool { return im.final && len(im.pending) == 0 }

// gather takes whole accounts, so that a step which is repeated repeats no row.
func (im *importer) gather(ctx context.Context) (err error) {
	stepping, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	for err == nil && stepping.Err() == nil && !im.filed && len(im.touched) < stepAccounts && !im.done() {
		if !im.final && len(im.pending) < int(im.FileBytes/pendingBytes) && !time.Now().Before(im.nextPage) {
			err = im.beginPage(ctx)
		} else if a := im.awaitArrival(stepping); a != nil {
			im.take(ctx, a)
		}
		if im.rows.Full(im.FileBytes - im.FileBytes/16) { // or else the next account would leave a small file
			break
		}
	}
	return err
}

func (im *importer) awaitArrival(ctx context.Context) *arrival {
	began := time.Now()
	a, over := wait.Receive(ctx, im.arrived)
	if over == nil {
		im.idle = 0
	} else if im.final {
		im.idle += time.Since(began)
		im.leaveStragglers(im.idle)
	}
	return a
}

func (im *importer) beginPage(ctx context.Context) error {
	page, err := control.CallOrGiveUp(ctx, im.Control, control.ListImports, new(im.step.Cursor))
	if err != nil {
		return err
	}
	im.step.Cursor, im.final = page.Next, page.Final
	if page.CaughtUp {
		im.nextPage = time.Now().Add(idlePause)
	}
	im.begin(ctx, page)
	return nil
}

// resume takes up the accounts that an earlier keeper had begun.
func (im *importer) resume(ctx context.Context) error {
	for page := new(control.ImportPage); !page.Final; {
		var err error
		if page, err = control.CallOrGiveUp(ctx, im.Control, control.PendingImports, &page.Next); err != nil {
			return err
		}
		im.begin(ctx, page)
	}
	clear(im.touched)
	return nil
}

func (im *importer) begin(ctx context.Context, page *control.ImportPage) {
	im.redactionsMade.Store(page.Redactions)
	im.free = page.Free
	for _, account := range page.Accounts {
		if !im.pending[account.DID] {
			im.pending[account.DID], im.touched[account.DID] = true, true
			im.add(ctx, account)
		}
	}
}

// take leaves an account that fails to the log, whose sync also ends any rows that it has got here.
func (im *importer) take(ctx context.Context, a *arrival) {
	defer close(a.taken)
	delete(im.pending, a.did)
	im.touched[a.did] = true
	var uncharged int64
	im.step.Accounts++
	if a.part != nil {
		im.redactions, uncharged = min(im.redactions, a.redactions), min(cmp.Or(a.part.Exported, usualExport), usualExport)
	}
	whole := a.each(im.Control.Now().UnixMicro(), func(r *jetstream.Row) bool {
		if uncharged -= int64(len(r.Payload)); uncharged < 0 && im.free > 0 {
			if im.charged[a.host] += int64(len(r.Payload)); im.charged[a.host] > im.free/hostPart {
				return false
			}
		}
		im.addRow(ctx, r)
		return true
	})
	switch {
	case !whole:
		im.change.Owed = append(im.change.Owed, a.did)
	case a.part.Ahead:
		im.step.Ahead = append(im.step.Ahead, control.ImportedHead{DID: a.did, Head: *a.part.Head})
	case a.part.Listed:
		im.step.Listed = append(im.step.Listed, control.ImportedHead{DID: a.did, Head: *a.part.Head})
	}
}

func (im *importer) addRow(ctx context.Context, r *jetstream.Row) {
	im.unfit.add(im.rows, *r)
	if im.rows.Full(im.FileBytes) {
		im.endFile(ctx)
	}
}

func (im *importer) endFile(ctx context.Context) {
	rows, finished := im.rows, make(chan []byte, 1)
	if rows.Rows() == 0 {
		return
	}
	f := model.KeptFile{After: im.step.Last, Last: im.step.Last + rows.Rows(), Clean: im.scope.Since, Redactions: im.redactions, Epoch: im.change.Epoch}
	im.rows, im.step.Last, im.filed = new(records.Builder), f.Last, true
	rows.Labelled = true
	_ = im.pace.WaitN(ctx, int(rows.Rows())) // once ctx has ended, nothing is saved
	im.tasks.Go(func() {
		rows.Number(f.After)
		finished <- rows.Finish(&f)
	})
	im.saves.add(ctx, func() error {
		file := <-finished
		return im.writeFinished(ctx, file, f, &im.files, im.sealLater)
	})
}

func (im *importer) sealLater(ctx context.Context, id model.ExtentID) error {
	sealed := make(chan error, 1)
	im.tasks.Go(func() { sealed <- im.seal(ctx, id) })
	im.commits.add(ctx, func() error { return <-sealed })
	return nil
}

func (im *importer) commitInTurn(ctx context.Context, commit func() error) {
	im.saves.add(ctx, func() error {
		im.commits.add(ctx, commit)
		return nil
	})
}

func (im *importer) awaitCommits(ctx context.Context) {
	committed := make(chan struct{})
	im.commitInTurn(ctx, func() error { close(committed); return nil })
	_, _ = wait.Receive(ctx, committed)
}

func (im *importer) endStep(ctx context.Context, last bool) {
	im.endFile(ctx)
	im.step.Step, im.step.Done = im.step.Step+1, last
	step := im.change
	im.unfit.note(&step)
	step.Imported, im.step.Ahead, im.step.Listed = new(im.step), nil, nil
	for _, did := range slices.Sorted(maps.Keys(im.touched)) {
		if im.pending[did] {
			step.Imported.Begun = append(step.Imported.Begun, did)
		} else {
			step.Imported.Ended = append(step.Imported.Ended, did)
		}
	}
	clear(im.touched)
	im.change, im.filed, im.redactions = control.KeptChange{Epoch: step.Epoch}, false, math.MaxUint64
	im.saves.add(ctx, func() error {
		step.Add, im.files.Add = im.files.Add, nil
		im.commits.add(ctx, func() error { return im.commit(ctx, &step) })
		return nil
	})
}

// stage does its work in order, up to the first failure.
type stage chan func() error

// add lets nothing follow work that was left out.
func (s stage) add(ctx context.Context, work func() error) {
	if ctx.Err() == nil {
		wait.Send(ctx, s, work)
	}
}

func (s stage) run() error {
	for work := range s {
		if err := work(); err != nil {
			return err
		}
	}
	return nil
}
