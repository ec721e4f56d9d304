// Package rulings keeps the operators' takedowns, bans and redactions where a restore does not reach: in a file on
// each store, and in an object in the archive. The state, the files and the object each take what another has and it lacks.
package rulings

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	retryPause = 500 * time.Millisecond
	// recheckInterval mends the object after a slow store has written fewer over it.
	recheckInterval = 10 * time.Minute
	// The object is written whole, so a store rests for so many times as long as that took.
	restFactor = 10
	// readTime is within what a leader waits for.
	readTime = 10 * time.Second
)

// Keeper does that for one node.
type Keeper struct {
	File    *File
	Cluster func() uint64
	Control *control.Client
	Archive *archive.Archive // may be nil
	Log     *slog.Logger
}

// Run is for a store, and works until ctx ends.
func (k *Keeper) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	workers.Go(func() { k.repeat(ctx, k.followState) })
	if k.Archive != nil {
		workers.Go(func() { k.repeat(ctx, k.followArchive()) })
	}
	workers.Wait()
	return nil
}

func (k *Keeper) repeat(ctx context.Context, step func(context.Context) (pause time.Duration, _ error)) {
	complaints := rate.Sometimes{Interval: time.Minute}
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		var err error
		if pause = retryPause / 5; k.Control.View().Reached(model.Version6) {
			pause, err = step(ctx)
		}
		if err != nil && ctx.Err() == nil {
			pause = max(pause, retryPause)
			complaints.Do(func() { k.Log.Warn("cannot keep a copy of the takedowns, bans and redactions", "problem", err) })
		}
	}
}

func (k *Keeper) followState(ctx context.Context) (time.Duration, error) {
	own, kept := k.File.All()
	reply, err := control.Call(ctx, k.Control, control.ListRulings, &control.RulingsRequest{After: kept.Last, Kept: kept})
	if err != nil {
		return 0, err
	} else if len(reply.Page) > 0 || reply.All == kept {
		return 0, k.File.Add(reply.Page)
	}
	// They differ further back, as after a restore.
	var theirs []model.Ruling
	for request := (&control.RulingsRequest{Kept: kept}); ; request.After = theirs[len(theirs)-1].Stamp {
		if reply, err = control.Call(ctx, k.Control, control.ListRulings, request); err != nil {
			return 0, err
		} else if theirs = append(theirs, reply.Page...); len(reply.Page) == 0 {
			break
		}
	}
	for rest := lacking(theirs, own); len(rest) > 0 && err == nil; {
		page := model.FirstRulings(rest)
		_, err = control.Call(ctx, k.Control, control.OfferRulings, &page)
		rest = rest[len(page):]
	}
	return 0, errors.Join(err, k.File.Add(theirs))
}

// followArchive works only while the lease is held, so that a copy of a data folder passes no ruling to its original.
// It also reads a bucket that takes no lease, to which no copy can have written one.
func (k *Keeper) followArchive() func(context.Context) (time.Duration, error) {
	var compared model.RulingSet
	var at time.Time
	var unwritten bool
	return func(ctx context.Context) (time.Duration, error) {
		_, kept := k.File.All()
		held := k.Archive.Lease.IsHeld()
		due := kept != compared || time.Since(at) >= recheckInterval || held && unwritten
		if !due || !held && !k.Archive.Lease.IsOutOfReach() {
			return retryPause / 5, nil
		}
		began := time.Now()
		archived, err := k.readArchive(ctx)
		if err == nil {
			err = k.File.Add(archived)
		}
		own, kept := k.File.All()
		if err == nil && len(archived) < len(own) && held {
			err = k.Archive.WriteRulings(ctx, appendRulings(slices.Clone(header), own))
		}
		if err == nil {
			compared, at, unwritten = kept, began, !held
		}
		return min(restFactor*time.Since(began), time.Minute), err
	}
}

// readArchive believes damage only if it is the same twice, and the bucket still shows its marker.
func (k *Keeper) readArchive(ctx context.Context) ([]model.Ruling, error) {
	data, err := k.Archive.ReadRulings(ctx)
	if err != nil || data == nil {
		return nil, err
	}
	rulings, _, err := decode(data)
	if errors.Is(err, errDamaged) {
		if again, _ := k.Archive.ReadRulings(ctx); bytes.Equal(data, again) {
			err = k.Archive.Answers(ctx)
		}
	}
	return rulings, err
}

// Kept answers control.KeptRulings.
func (k *Keeper) Kept(ctx context.Context, r *control.KeptRequest) (*control.KeptReply, error) {
	if r.Cluster != k.Cluster() {
		return nil, errors.New("this node is not of that cluster")
	}
	var reply control.KeptReply
	all, _ := k.File.All()
	if k.Archive != nil {
		ctx, cancel := context.WithTimeout(ctx, readTime)
		defer cancel()
		archived, err := k.readArchive(ctx)
		if err != nil {
			k.Log.Warn("cannot read the takedowns, bans and redactions in the archive yet", "problem", err)
		}
		all, reply.WithArchive = union(all, lacking(all, archived)), err == nil
		reply.Unread = err != nil && !errors.Is(err, bucket.ErrNotFound) // a prefix with no marker may be new
	}
	first, found := slices.BinarySearchFunc(all, model.Ruling{Stamp: r.After}, byStamp)
	if found {
		first++
	}
	reply.Rulings = model.FirstRulings(all[first:])
	return &reply, nil
}
