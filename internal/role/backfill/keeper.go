package backfill

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/system/backoff"
	"driftwood.example/driftwood/internal/system/wait"
)

// A job that has nothing to do rests idlePause. The log's next file is written after hurriedPause already, if a request waits for it.
const idlePause, hurriedPause = time.Second, 100 * time.Millisecond

// hurryKeeper says that a request by account waits for the log's next file. It needs Version8.
var hurryKeeper = rpc.Method[control.None, control.None]{Name: "backfill.Hurry", Lane: rpc.Bulk}

var failurePauses = backoff.Doubling{First: idlePause / 4, Most: 4 * time.Second}

// Source reads the sequenced log, as rewrite.Source does.
type Source interface {
	Files
	ReadScattered(ctx context.Context, id model.ExtentID, stores []model.NodeID, spans []segment.Span) ([][]byte, error)
	Walk(ctx context.Context, draft *model.Segment, skip model.SeqRange, visit func(segment.Event) error) error
}

// Keeper runs on every store, and works on the first that is up. It keeps nothing that must last.
type Keeper struct {
	Self    model.NodeID
	Net     *rpc.Network
	Control *control.Client
	Source  Source
	// Keep makes a file durable in a new extent on this store.
	Keep func(id model.ExtentID, file []byte, urgent bool) error
	// FileBytes is about the most that the rows of a file take in memory.
	FileBytes uint32
	Log       *slog.Logger
	Metrics   prometheus.Registerer
	// Server is the node's. What it would send is checked against the accounts' heads.
	Server *Server

	*library
	lacksFiles  atomic.Bool
	importWaits atomic.Int64 // the size of an import's files that wait for room
	metrics     *metrics
	unreached   sync.Map // by store: when a file last failed to get there
	suspect     sync.Map // the ids of the files in which a reader has met damage
}

// job does one step, and reports whether the next is due at once.
type job func(ctx context.Context, state *control.KeptList) (more bool, err error)

// Run works until ctx ends.
func (k *Keeper) Run(ctx context.Context) error {
	k.library, k.metrics = newLibrary(k.Control, k.Net, k.Source, int64(k.FileBytes/4)), newMetrics(k.Metrics)
	suspectFile.Handle(k.Net, k.noteSuspect)
	renewFile.Handle(k.Net, k.newRenewer().renew)
	putFile.Handle(k.Net, k.receive)
	hurried := make(chan struct{}, 1)
	hurryKeeper.Handle(k.Net, func(_ context.Context, none *control.None) (*control.None, error) {
		wait.Signal(hurried)
		return none, nil
	})
	for k.await(ctx, true) {
		term, end := context.WithCancel(ctx)
		var jobs sync.WaitGroup
		jobs.Go(func() { k.repeat(term, "following the log", (&logReader{k, newRationing(k.Control)}).follow, hurried) })
		jobs.Go(func() { k.repeat(term, "importing", k.importAll, nil) })
		jobs.Go(func() { k.repeat(term, "merging", (&tidier{Keeper: k}).tidy, nil) })
		jobs.Go(func() { k.repeat(term, "checking", (&checker{Keeper: k}).check, nil) })
		k.await(ctx, false)
		end()
		jobs.Wait()
		k.metrics.hide()
	}
	return nil
}

// await returns once it is this node's turn, or no longer is. It reports false if ctx ends first.
func (k *Keeper) await(ctx context.Context, turn bool) bool {
	for ctx.Err() == nil {
		changed, view := k.Control.Changed(), k.Control.View()
		if turn == (keeperOf(view).ID == k.Self) {
			return true
		}
		_, _ = wait.Receive(ctx, changed)
	}
	return false
}

func (k *Keeper) repeat(ctx context.Context, name string, step job, hurried <-chan struct{}) {
	complaints := rate.Sometimes{Interval: time.Minute}
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		var more bool
		state, err := k.list(ctx, model.SeqRange{})
		if err != nil || len(state.Scopes) == 0 { // others report that there is no leader
			k.metrics.hide()
			pause = idlePause
			continue
		}
		k.metrics.show(state)
		switch more, err = step(ctx, state); {
		case err != nil:
			pause = failurePauses.Next(pause)
			if ctx.Err() == nil && !errors.Is(err, control.ErrKeepingMoved) {
				complaints.Do(func() { k.Log.Warn("keeping records: "+name+" failed, and will be tried again", "problem", err) })
			}
		case more:
			pause = 0
		default:
			pause = 0
			rest(ctx, hurriedPause, hurried)
		}
	}
}

// rest lasts for idlePause, or until there is a signal and the least has passed.
func rest(ctx context.Context, least time.Duration, signal <-chan struct{}) {
	ctx, cancel := context.WithTimeout(ctx, idlePause)
	defer cancel()
	if wait.Sleep(ctx, least) {
		_, _ = wait.Receive(ctx, signal)
	}
}

func (k *Keeper) commit(ctx context.Context, change *control.KeptChange) error {
	_, err := control.CallOrGiveUp(ctx, k.Control, control.ChangeKept, change)
	return err
}
