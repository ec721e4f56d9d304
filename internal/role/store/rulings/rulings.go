// Package rulings keeps the operators' takedowns, bans and redactions where a restore does not reach: in a file on
// each store, and in objects in the archive. The state, the files and the archive each take what another has and it lacks.
// The package goes by a ruling's stamp alone, and never asks what it means.
package rulings

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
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
	// readTime is within what a leader waits for.
	readTime = 10 * time.Second
)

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
	workers.Go(func() { k.repeat(ctx, k.followState) })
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

func (k *Keeper) followState(ctx context.Context) (time.Duration, error) {
	own, kept := k.File.All()
	reply, err := k.listRulings(ctx, &control.RulingsRequest{After: kept.Last, Kept: kept})
	if err != nil {
		return 0, err
	} else if len(reply.Page) > 0 || reply.All == kept {
		return 0, k.File.Add(reply.Page)
	}
	// They differ further back, as after a restore.
	var theirs []model.Ruling
	for request := (&control.RulingsRequest{Kept: kept}); ; request.After = theirs[len(theirs)-1].Stamp {
		if reply, err = k.listRulings(ctx, request); err != nil {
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

// listRulings returns none that must stay out of branch 0 while this node would still put them there.
func (k *Keeper) listRulings(ctx context.Context, request *control.RulingsRequest) (*control.Rulings, error) {
	for {
		reply, err := control.Call(ctx, k.Control, control.ListRulings, request)
		if err != nil || !reply.Apart || k.branch() != 0 {
			return reply, err
		}
		if !wait.Sleep(ctx, savePoll) {
			return nil, ctx.Err()
		}
	}
}

func (k *Keeper) branch() uint64 {
	reply, _ := k.Control.LastReply()
	return reply.Archive.Branch
}

var errOtherCluster = errors.New("this node is not of that cluster")

// Kept answers control.KeptRulings.
func (k *Keeper) Kept(ctx context.Context, r *control.KeptRequest) (*control.KeptReply, error) {
	if r.Cluster != k.Cluster() {
		return nil, errOtherCluster
	}
	all, _ := k.File.All()
	own := slices.Clip(model.FirstRulings(following(all, r.After)))
	reply := &control.KeptReply{Rulings: own, Node: k.Self, Stores: k.Stores()}
	if k.Archive == nil {
		return reply, nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTime)
	defer cancel()
	archived, err := readPage(ctx, k.Archive, r.After, 0, r.Branch)
	if errors.Is(err, errNoListing) {
		var unread error
		archived, unread = readUnlisted(ctx, k.Archive, r.After, r.Branch)
		err = cmp.Or(unread, err)
	}
	if err == nil && len(own) == 0 && len(archived) == 0 {
		err = k.checkEnd(ctx, r)
	}
	if err != nil {
		k.Log.Warn("cannot read the takedowns, bans and redactions in the archive yet", "problem", err)
	}
	reply.Rulings, reply.WithArchive = model.FirstRulings(union(own, lacking(own, archived))), err == nil
	reply.Unread = err != nil && !errors.Is(err, bucket.ErrNotFound) // a prefix with no marker may be new
	reply.Failing = reply.Unread && k.mayHaveLater(ctx, r, err)
	return reply, nil
}

// checkEnd fails if the archive has noted a later ruling than its objects end with, as in an unfinished copy of the prefix.
func (k *Keeper) checkEnd(ctx context.Context, r *control.KeptRequest) error {
	for _, branch := range slices.Compact([]uint64{0, r.Branch}) {
		if last, err := k.Archive.LastRuling(ctx, branch); err == nil && last.Compare(r.After) > 0 {
			return errors.New("the bucket has had later rulings than it lists under _rulings/: put their objects back")
		}
	}
	return nil
}

// mayHaveLater lets a restart go on beside a bucket that only fails to list, or whose keys allow too little.
func (k *Keeper) mayHaveLater(ctx context.Context, r *control.KeptRequest, failure error) bool {
	if errors.Is(failure, errNoListing) {
		if last, err := k.Archive.LastRuling(ctx, r.Branch); err == nil {
			return last.Compare(r.After) > 0
		}
	}
	return !errors.Is(failure, bucket.ErrDenied) && !errors.Is(failure, archive.ErrNotListed)
}

// Branches answers control.ArchivedBranches.
func (k *Keeper) Branches(ctx context.Context, cluster *uint64) (*[]uint64, error) {
	if err := k.checkArchive(*cluster); err != nil {
		return nil, err
	}
	objects, err := k.Archive.ListRulings(ctx)
	var branches []uint64
	for _, o := range objects {
		branches = append(branches, o.Branch)
	}
	slices.Sort(branches)
	return new(slices.Compact(branches)), err
}

// OfBranch answers control.BranchRulings.
func (k *Keeper) OfBranch(ctx context.Context, r *control.KeptRequest) (*[]model.Ruling, error) {
	if err := k.checkArchive(r.Cluster); err != nil {
		return nil, err
	}
	page, err := readPage(ctx, k.Archive, r.After, r.Branch)
	return &page, err
}

func (k *Keeper) checkArchive(cluster uint64) error {
	switch {
	case cluster != k.Cluster():
		return errOtherCluster
	case k.Archive == nil:
		return errors.New("this node has no --archive")
	}
	return nil
}
