// Package rulings keeps the operators' takedowns, bans and redactions where a restore does not reach: in a file on
// each store, and in objects in the archive. The state, the files and the archive each take what another has and it lacks.
// The package goes by a ruling's stamp alone, and never asks what it means.
package rulings

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/system/wait"
)

const retryPause = 500 * time.Millisecond

// Keeper does that for one node.
type Keeper struct {
	Self    model.NodeID
	File    *File
	Cluster func() uint64
	Stores  func() []model.NodeID
	Control *control.Client
	Archive *archive.Archive // may be nil
	Log     *slog.Logger

	archived atomic.Pointer[archived]
	waiting  atomic.Int32 // commands
}

// Run is for a store, and works until ctx ends.
func (k *Keeper) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	workers.Go(func() { k.repeat(ctx, k.followState()) })
	if k.Archive != nil {
		workers.Go(func() { k.repeat(ctx, k.followArchive()) })
		workers.Go(func() { k.repeat(ctx, k.mergeObjects()) })
	}
	workers.Wait()
	return nil
}

// step does one piece of a store's work, and says how long to pause before the next.
type step func(context.Context) (pause time.Duration, _ error)

func (k *Keeper) repeat(ctx context.Context, step step) {
	complaints := rate.Sometimes{Interval: time.Minute}
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		var err error
		pause, err = step(ctx)
		if err != nil && ctx.Err() == nil {
			pause = max(pause, retryPause)
			complaints.Do(func() { k.Log.Warn("cannot keep a copy of the takedowns, bans and redactions", "problem", err) })
		}
	}
}

// followState returns a step that keeps the file and the state alike, but for the file's other branches.
func (k *Keeper) followState() step {
	var inherited uint64
	return func(ctx context.Context) (time.Duration, error) {
		reply, _ := k.Control.LastReply()
		if from := reply.Archive.Inherited; from != inherited { // the leader may have begun to serve without this store
			if err := k.File.Add(reply.Archive.Branch, k.File.Of(from)); err != nil {
				return 0, err
			}
			inherited = from
		}
		err := k.compare(ctx, reply.Archive.Branch)
		if errors.Is(err, errOtherBranch) {
			return savePoll, nil
		}
		return 0, err
	}
}

func (k *Keeper) compare(ctx context.Context, branch uint64) error {
	own, kept := k.File.Line(branch)
	reply, err := k.listRulings(ctx, branch, &control.RulingsRequest{After: kept.Last, Kept: kept})
	if err != nil {
		return err
	} else if len(reply.Page) > 0 || reply.All == kept {
		return k.File.Add(branch, reply.Page)
	}
	// They differ further back, as after a restore.
	var theirs []model.Ruling
	for request := (&control.RulingsRequest{Kept: kept}); ; request.After = theirs[len(theirs)-1].Stamp {
		if reply, err = k.listRulings(ctx, branch, request); err != nil {
			return err
		} else if theirs = append(theirs, reply.Page...); len(reply.Page) == 0 {
			break
		}
	}
	for rest := lacking(theirs, own); len(rest) > 0 && err == nil; {
		page := model.FirstRulings(rest)
		_, err = control.Call(ctx, k.Control, control.OfferRulings, &page)
		rest = rest[len(page):]
	}
	return errors.Join(err, k.File.Add(branch, theirs))
}

var errOtherBranch = errors.New("the relay's branch is not the one that this node had heard of")

// listRulings returns none that would be filed under a wrong branch, which a heartbeat may tell later.
func (k *Keeper) listRulings(ctx context.Context, branch uint64, request *control.RulingsRequest) (*control.Rulings, error) {
	reply, err := control.Call(ctx, k.Control, control.ListRulings, request)
	if err == nil && (reply.Apart && branch == 0 || branch != k.branch()) {
		return nil, errOtherBranch
	}
	return reply, err
}

func (k *Keeper) branch() uint64 {
	reply, _ := k.Control.LastReply()
	return reply.Archive.Branch
}

func (k *Keeper) kept() model.RulingSet {
	_, kept := k.File.Line(k.branch())
	return kept
}
