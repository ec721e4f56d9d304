package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/role/backfill/index"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	indexFolder = "index"
	// indexPause is the least between two looks for new files, however many wait for one.
	indexPause = 20 * time.Millisecond
	// indexStandstill outlasts an election, and the reading of a file.
	indexStandstill = time.Minute
	// draftMemory is about what the entries of a full file of the log take. A step reads stepFiles for each that there is room for.
	draftMemory, stepFiles = 48 << 20, 4
	// readBytes of a file's pages are held at once.
	readBytes = 2 << 20
)

// view is the kept records up to the state's Through: an index that names every row of the whole scopes, and every death.
type view struct {
	state  *control.KeptList
	index  index.Snapshot
	deaths *deaths
}

// fits reports whether it can stand for the same files as a later state. It takes a nil view.
func (v *view) fits(state *control.KeptList) bool {
	if v == nil || v.state.Epoch != state.Epoch || basisOf(v.state) != basisOf(state) {
		return false
	}
	_, was := v.state.Patterns()
	_, is := state.Patterns()
	return len(was) == len(is) && v.state.Clean <= state.Clean
}

// basis changes with whatever gives the files a row at a seq that the index has passed, or leaves many of its entries needless.
type basis struct {
	History, Broken, Narrowed uint64
	Undone                    int64
}

func basisOf(state *control.KeptList) basis {
	b := basis{History: state.History, Broken: state.Broken, Narrowed: state.Narrowed}
	for _, seqs := range state.Undone {
		b.Undone = seqs.Last
	}
	return b
}

// indexStatus is never modified.
type indexStatus struct {
	view     *view // the last, or nil
	problem  error // why there is no newer one
	outdated chan struct{}
	// moved is when it last gave a view, or read a file. It is zero while nobody wants the index.
	moved time.Time
}

// indexer keeps a node's index up with the files, from the first request that needs it.
type indexer struct {
	*Server
	folder string
	wanted chan struct{}
	status atomic.Pointer[indexStatus]
	// unerased is as in control.Vitals.
	unerased atomic.Uint64
	// spoilt is set by whoever finds that the index is damaged, or cannot be rid of a redacted account.
	spoilt  atomic.Bool
	failure atomic.Pointer[error] // of the last merge

	// Only run uses the rest.
	open      *index.Index
	basis     basis
	merges    sync.WaitGroup
	merging   context.Context
	endMerges context.CancelFunc
	rowsRead  int64
}

func newIndexer(s *Server) *indexer {
	x := &indexer{Server: s, folder: filepath.Join(s.dir, indexFolder), wanted: make(chan struct{}, 1)}
	x.status.Store(&indexStatus{problem: errors.New("this node has yet to index the kept records"), outdated: make(chan struct{})})
	if _, err := os.Stat(x.folder); err == nil {
		x.unerased.Store(1)
		wait.Signal(x.wanted)
	}
	return x
}

// await returns the first view that passes a test, or why there is none.
func (x *indexer) await(ctx context.Context, suits func(*view) bool) (*view, error) {
	for {
		status := x.status.Load()
		if status.view != nil && suits(status.view) {
			return status.view, nil
		}
		wait.Signal(x.wanted)
		if _, err := wait.Receive(ctx, status.outdated); err != nil && status.problem != nil {
			return nil, status.problem
		} else if err != nil {
			return nil, errBehind
		}
	}
}

// note takes an error from a search of a view's index.
func (x *indexer) note(err error) error {
	if errors.Is(err, index.ErrDamaged) {
		x.spoilt.Store(true)
		wait.Signal(x.wanted)
	}
	return err
}

func (x *indexer) run(ctx context.Context) {
	defer x.close()
	for ctx.Err() == nil {
		if _, err := wait.Receive(ctx, x.wanted); err == nil {
			x.follow(ctx)
		}
	}
}

// follow returns once no records are kept.
func (x *indexer) follow(ctx context.Context) {
	x.unerased.Store(1)
	for moved := time.Now(); ctx.Err() == nil; {
		read := x.rowsRead
		v, err := x.step(ctx)
		if errors.Is(err, ErrOff) {
			moved = time.Time{}
		} else if v != nil || x.rowsRead > read {
			moved = time.Now()
		}
		last := x.status.Load()
		if v == nil && x.open != nil {
			v = last.view
		}
		x.status.Store(&indexStatus{v, withoutPath(err), make(chan struct{}), moved})
		close(last.outdated)
		if errors.Is(err, ErrOff) {
			x.unerased.Store(0)
			wait.Sleep(ctx, indexPause)
			return
		} else if !errors.Is(err, errIndexing) {
			rest(ctx, indexPause, x.wanted)
		}
	}
}

// Warning is "" unless this node's index has stood still for a while.
func (s *Server) Warning() string {
	status := s.indexer.status.Load()
	if status.moved.IsZero() || time.Since(status.moved) < indexStandstill {
		return ""
	}
	return fmt.Sprint("this node's index of the kept records stands still, so lookups and plans by account fail here: ", cmp.Or(status.problem, errBehind))
}

var errIndexing = errors.New("this node is indexing the kept records")

// step reads some of the files that the index lacks. It gives a view if those were the last.
func (x *indexer) step(ctx context.Context) (*view, error) {
	state, err := x.list(ctx, model.SeqRange{})
	if err != nil {
		return nil, err
	}
	if err := x.reopen(ctx, state); err != nil {
		return nil, err
	}
	if err := x.merge(ctx, state); err != nil {
		return nil, err
	}
	now := x.open.Snapshot()
	size, inMemory := now.Size()
	x.indexBytes.Set(float64(size))
	if failure := *x.failure.Load(); inMemory > x.maxMemory/4 && failure != nil {
		return nil, fmt.Errorf("this node's disk does not take its index of the kept records: %w", failure)
	} else if inMemory > x.maxMemory/4 {
		return nil, errors.New("this node is writing its index of the kept records")
	}
	nextImported, err := x.extend(ctx, model.SeqRange{After: now.Imported(), Last: model.FirstLogRow - 1})
	if err != nil {
		return nil, err
	}
	nextLogged, err := x.extend(ctx, model.SeqRange{After: now.Logged(), Last: state.Through})
	if err != nil {
		return nil, err
	}
	if nextLogged != control.NoEnd || nextImported < importedWhole(state) {
		return nil, fmt.Errorf("%w, and has read %d of about %d rows", errIndexing, x.rowsRead, state.Rows)
	}
	v := &view{state: state, index: x.open.Snapshot()}
	if v.deaths, err = x.deathsFor(ctx, state); err != nil {
		return nil, err
	}
	return v, nil
}

// importedWhole is above the imported rows of the whole scopes.
func importedWhole(state *control.KeptList) int64 {
	for _, scope := range state.Scopes {
		if !scope.Whole {
			return scope.Floor
		}
	}
	return control.NoEnd
}

// reopen makes the index that of a state's basis, and removes any other.
func (x *indexer) reopen(ctx context.Context, state *control.KeptList) (err error) {
	spoilt := x.spoilt.Swap(false) || x.open != nil && x.open.Snapshot().Logged() > max(state.Through, model.FirstLogRow)
	if x.open != nil && x.basis == basisOf(state) && !spoilt && len(state.Scopes) > 0 {
		return nil
	}
	x.close()
	x.basis, x.rowsRead = basisOf(state), 0
	own := fmt.Sprintf("%d-%016x", index.Format, xxhash.Sum64(codec.Marshal(x.basis)))
	if len(state.Scopes) == 0 {
		if err = os.RemoveAll(x.folder); err != nil {
			return err
		}
		return ErrOff
	}
	others, _ := os.ReadDir(x.folder) // there is none at first
	for _, other := range others {
		if spoilt || other.Name() != own {
			err = errors.Join(err, os.RemoveAll(filepath.Join(x.folder, other.Name())))
		}
	}
	if err != nil {
		x.spoilt.Store(spoilt)
		return err
	}
	x.merging, x.endMerges = context.WithCancel(ctx)
	x.failure.Store(new(error))
	x.open, err = index.Open(filepath.Join(x.folder, own), x.maxMemory/256)
	return err
}

func (x *indexer) close() {
	if x.open != nil {
		x.endMerges()
		x.merges.Wait()
		x.open.Close()
		x.open = nil
	}
	if last := x.status.Load(); last.view != nil {
		x.status.Store(&indexStatus{problem: errIndexing, outdated: last.outdated, moved: last.moved})
	}
}

// merge begins those that are due, and waits for the quick ones.
func (x *indexer) merge(ctx context.Context, state *control.KeptList) error {
	const mostAtOnce = 32 // since one that fails is due again
	redactions := index.Redactions{Made: state.Bounds.Redactions.Made, Accounts: map[index.Account]uint64{}}
	defer func() { x.unerased.Store(min(x.open.Snapshot().Redactions(), redactions.Made) + 1) }()
	redacted, err := x.redacted(ctx, state, x.open.Snapshot().Redactions())
	for did, number := range redacted {
		redactions.Accounts[index.AccountOf([]byte(did))] = number
	}
	for i := 0; i < mostAtOnce && err == nil; i++ {
		m := x.open.NextMerge(redactions)
		if m == nil {
			break
		}
		run := func() {
			err := withoutPath(x.note(m.Run(x.merging)))
			x.failure.Store(&err)
			if err != nil && m.Erases && x.merging.Err() == nil {
				x.spoilt.Store(true)
			}
		}
		if m.IsQuick() {
			run()
		} else {
			x.merges.Go(run)
		}
	}
	return err
}

// extend adds the first files of some seqs, which begin where a series ends. It returns the seq after which the rest begin, or NoEnd.
func (x *indexer) extend(ctx context.Context, seqs model.SeqRange) (next int64, _ error) {
	if seqs.After >= seqs.Last {
		return control.NoEnd, nil
	}
	list, err := x.list(ctx, seqs)
	if err != nil {
		return 0, err
	} else if basisOf(list) != x.basis {
		return 0, control.ErrKeepingMoved
	}
	atOnce := max(min(machine.Cores(), int(x.maxMemory/draftMemory)), 1)
	runs := make([]*index.Run, min(len(list.Files), stepFiles*atOnce))
	var reads errgroup.Group
	reads.SetLimit(atOnce)
	for i := range runs {
		f := &list.Files[i]
		own := model.SeqRange{After: seqs.After, Last: f.Share.Last}
		seqs.After = own.Last
		reads.Go(func() (err error) {
			runs[i], err = x.runOf(ctx, list, f, own)
			return err
		})
	}
	err = reads.Wait()
	for i := 0; i < len(runs) && runs[i] != nil; i++ {
		x.open.Add(runs[i])
		x.rowsRead += int64(list.Files[i].Rows - list.Files[i].Deaths)
	}
	if len(runs) == len(list.Files) {
		return control.NoEnd, err
	}
	return list.Files[len(runs)].After, err
}

func isIndexed(p *records.Page) bool {
	return p.Topic != records.DeathsTopic && p.Topic != records.PausedTopic
}

func (x *indexer) runOf(ctx context.Context, list *control.KeptList, f *control.PlacedFile, seqs model.SeqRange) (*index.Run, error) {
	d, err := x.directory(ctx, f)
	if err != nil {
		return nil, err
	}
	sieve := records.Sieve{Keeping: &list.Keeping}
	if sieve.Redacted, err = x.redacted(ctx, list, f.Redactions); err != nil {
		return nil, err
	}
	var draft index.Draft
	for _, e := range readsOf(f, d.Select(f.Share, isIndexed)) {
		err := x.load(ctx, &e)
		for i := 0; i < len(e.frames) && err == nil; i++ {
			err = skim(e.frames[i], func(r *jetstream.Row) {
				if !e.shares(r) {
					return
				}
				if sieve.Keeps(&f.KeptFile, r) {
					draft.Add(r)
				} else if takedown, needed := sieve.Takedown(&f.KeptFile, r); needed {
					draft.Add(&takedown)
				}
			})
			draft.EndPage()
		}
		if err != nil {
			return nil, err
		}
	}
	turn := work.Enter(work.Replay)
	defer func() { turn.Leave() }()
	return draft.Finish(seqs, list.Bounds.Redactions.Made, func() { turn = turn.Renew() }), nil
}

// readsOf divides some pages into those that are read together.
func readsOf(f *control.PlacedFile, pages []records.Page) (reads []excerpt) {
	for len(pages) > 0 {
		count, end := 1, pages[0].Offset+pages[0].Length
		for ; count < len(pages) && pages[count].Offset == end && end-pages[0].Offset < readBytes; count++ {
			end += pages[count].Length
		}
		reads, pages = append(reads, excerpt{file: f, pages: pages[:count]}), pages[count:]
	}
	return reads
}
