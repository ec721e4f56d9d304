package backfill

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// Another page of accounts is begun while fewer than fewPending are being fetched.
	fewPending = 1024
	// stepTime is the most work that a restart repeats.
	stepTime = 2 * time.Second
	// An account is left to the log once its host has failed hostTries times, no node has asked that for readerTime, or it has taken fetchTime.
	hostTries, readerTime, fetchTime = 3, 30 * time.Second, 15 * time.Minute
)

// importer fetches each account once. The log has all that follows a head from before the import
// began, so whichever later head an export has, those rows and then the log's end at the account's present.
type importer struct {
	*Keeper
	scope    model.Scope // any that is being imported; they differ only in their patterns
	patterns model.Patterns
	tasks    sync.WaitGroup
	arrived  chan *arrival
	pending  map[string]bool
	final    bool      // no more pages are needed
	nextPage time.Time // at the earliest

	step   control.Imported
	change control.KeptChange
	rows   *records.Builder
	filed  bool // the step has a file
	// saves write files and commit steps, in order, while the next rows are gathered.
	saves chan func(*control.KeptChange) error
	// redactions had been made before any of the rows was fetched.
	redactions uint64
}

// arrival is an account whose export has been verified, or that has failed.
type arrival struct {
	did        string
	redactions uint64
	part       *control.ImportPart // the first, or nil
	rest       *rpc.Pipe[control.ImportRequest, control.ImportPart]
	taken      chan struct{}
}

func (k *Keeper) importAll(ctx context.Context, state *control.KeptList) (more bool, err error) {
	im := &importer{Keeper: k, arrived: make(chan *arrival), pending: map[string]bool{}, rows: new(records.Builder), redactions: math.MaxUint64}
	if _, im.patterns = state.Patterns(); len(im.patterns) == 0 {
		return false, nil
	}
	im.scope, im.change.Epoch = *state.Scope(im.patterns[0]), state.Epoch
	im.step = control.Imported{ImportProgress: state.Import, Last: state.Imported}
	pending, err := control.CallOrGiveUp(ctx, k.Control, control.PendingImports, &control.None{})
	if err != nil {
		return false, err
	}
	im.saves = make(chan func(*control.KeptChange) error, 2)
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() error { return im.save(state.Epoch) })
	stages.Go(func() (err error) {
		defer close(im.saves)
		im.begin(ctx, *pending, state.Bounds.Redactions.Made)
		for err == nil && !im.step.Done {
			if err = errors.Join(im.gather(ctx), ctx.Err()); err == nil {
				im.endStep(ctx)
			}
		}
		return errors.Join(err, ctx.Err())
	})
	err = stages.Wait()
	if im.tasks.Wait(); err != nil {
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
	for err == nil && stepping.Err() == nil && !im.filed && !im.done() {
		if !im.final && len(im.pending) < fewPending && !time.Now().Before(im.nextPage) {
			err = im.beginPage(ctx)
		} else if a, over := wait.Receive(stepping, im.arrived); over == nil {
			im.take(ctx, a)
		}
		if im.rows.Full(im.FileBytes - im.FileBytes/16) { // or else the next account would leave a small file
			break
		}
	}
	return err
}

func (im *importer) beginPage(ctx context.Context) error {
	page, err := control.CallOrGiveUp(ctx, im.Control, control.ListImports, new(im.step.Cursor))
	if err != nil {
		return err
	}
	if im.step.Cursor, im.final = page.Next, page.Final; page.CaughtUp {
		im.nextPage = time.Now().Add(idlePause)
	}
	im.begin(ctx, page.DIDs, page.Redactions)
	return nil
}

func (im *importer) begin(ctx context.Context, dids []string, redactions uint64) {
	for _, did := range dids {
		if !im.pending[did] {
			im.pending[did] = true
			im.tasks.Go(func() { im.fetch(ctx, &arrival{did: did, redactions: redactions, taken: make(chan struct{})}) })
		}
	}
}

func (im *importer) fetch(ctx context.Context, a *arrival) {
	fetching, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	failures, unasked := 0, time.Duration(0)
	for pause := time.Duration(0); failures < hostTries && unasked < readerTime && wait.Sleep(fetching, pause); pause = failurePauses.Next(max(pause, idlePause)) {
		err := im.ask(fetching, a, im.patterns)
		if err == nil {
			break
		} else if errors.Is(err, control.ErrHostFailed) {
			failures++
		} else {
			unasked += pause
		}
		im.Log.Debug("an account was not imported", "did", a.did, "error", err)
	}
	if wait.Send(ctx, im.arrived, a) {
		_, _ = wait.Receive(ctx, a.taken)
	}
}

// ask has an account fetched by the node that reads its host, which alone knows that host's limits. The rest can be read until ctx ends.
func (k *Keeper) ask(ctx context.Context, a *arrival, patterns model.Patterns) error {
	reader, err := control.Call(ctx, k.Control, control.FindReader, &a.did)
	if err != nil {
		return err
	}
	node, member := k.Control.View().Node(reader.Node)
	if !member {
		return errors.New("no node reads its host")
	}
	ctx, cancel := context.WithCancel(ctx)
	go k.cancelWhenDown(ctx, node.ID, cancel)
	if a.rest, err = control.FetchImport.Open(ctx, k.Net, node.Addr); err == nil {
		err = a.rest.Send(&control.ImportRequest{Host: reader.Host, DID: a.did, Patterns: patterns})
	}
	if err == nil {
		a.part, err = a.rest.Recv()
	}
	if err != nil {
		a.part = nil
		cancel()
	}
	return err
}

// each visits the records as creates, until visit returns false, and reports whether those were all.
func (a *arrival) each(micros int64, visit func(*jetstream.Row) bool) (whole bool) {
	row := jetstream.Row{Micros: micros, Kind: jetstream.CreateRow, DID: []byte(a.did)}
	for part, err := a.part, error(nil); part != nil && err == nil; part, err = a.rest.Recv() {
		row.Rev = []byte(part.Rev.String())
		for path, record := range part.Records.All {
			row.Collection, row.Rkey, _ = bytes.Cut(path, []byte("/"))
			if row.Payload = record; !visit(&row) {
				return false
			}
		}
		if part.Last {
			return true
		}
	}
	return false
}

// take leaves an account that fails to the log, whose sync also ends any rows that it has got here.
func (im *importer) take(ctx context.Context, a *arrival) {
	defer close(a.taken)
	delete(im.pending, a.did)
	im.step.Accounts, im.redactions = im.step.Accounts+1, min(im.redactions, a.redactions)
	if !a.each(im.Control.Now().UnixMicro(), func(r *jetstream.Row) bool {
		if im.change.Unfit += addIfFit(im.rows, r); im.rows.Full(im.FileBytes) {
			im.endFile(ctx)
		}
		return true
	}) {
		im.change.Owed = append(im.change.Owed, a.did)
	}
}

func (im *importer) endFile(ctx context.Context) {
	rows, finished := im.rows, make(chan []byte, 1)
	if rows.Rows() == 0 {
		return
	}
	f := model.KeptFile{After: im.step.Last, Last: im.step.Last + rows.Rows(), Clean: im.scope.Since, Redactions: im.redactions, Epoch: im.change.Epoch}
	im.rows, im.step.Last, im.filed = new(records.Builder), f.Last, true
	im.tasks.Go(func() {
		rows.Number(f.After)
		finished <- rows.Finish(&f)
	})
	im.enqueue(ctx, func(change *control.KeptChange) error {
		file := <-finished
		return im.writeFinished(ctx, file, f, change)
	})
}

func (im *importer) endStep(ctx context.Context) {
	im.endFile(ctx)
	im.step.Step, im.step.Pending, im.step.Done = im.step.Step+1, slices.Sorted(maps.Keys(im.pending)), im.done()
	step := im.change
	step.Imported = new(im.step)
	im.change, im.filed, im.redactions = control.KeptChange{Epoch: step.Epoch}, false, math.MaxUint64
	im.enqueue(ctx, func(files *control.KeptChange) error {
		step.Add, files.Add = files.Add, nil
		return im.commit(ctx, &step)
	})
}

// enqueue lets nothing follow a save that was left out.
func (im *importer) enqueue(ctx context.Context, save func(*control.KeptChange) error) {
	if ctx.Err() == nil {
		wait.Send(ctx, im.saves, save)
	}
}

func (im *importer) save(epoch uint64) error {
	files := &control.KeptChange{Epoch: epoch}
	for save := range im.saves {
		if err := save(files); err != nil {
			return err
		}
	}
	return nil
}
