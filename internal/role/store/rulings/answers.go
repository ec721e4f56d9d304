package rulings

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
)

// This file answers a leader that looks for the rulings which its state lacks.

// readTime is within what a leader waits for.
const readTime = 10 * time.Second

var errOtherCluster = errors.New("this node is not of that cluster")

func (k *Keeper) filedPage(branch uint64, after model.RulingStamp) []model.Ruling {
	return slices.Clip(model.FirstRulings(following(k.File.Of(branch), after)))
}

// joinPages returns a page of the rulings of two.
func joinPages(a, b []model.Ruling) []model.Ruling {
	return slices.Clip(model.FirstRulings(union(a, lacking(a, b))))
}

// Kept answers control.KeptRulings.
func (k *Keeper) Kept(ctx context.Context, r *control.KeptRequest) (*control.KeptReply, error) {
	if r.Cluster != k.Cluster() {
		return nil, errOtherCluster
	}
	own := joinPages(k.filedPage(0, r.After), k.filedPage(r.Branch, r.After))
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
	reply.Rulings, reply.WithArchive = joinPages(own, archived), err == nil
	reply.Unread = err != nil && !errors.Is(err, bucket.ErrNotFound) // a prefix with no marker may be new
	reply.Failing = reply.Unread && !k.hasNeverTakenAny(ctx, r, err)
	return reply, nil
}

// checkEnd fails if the archive has noted a later ruling than its objects end with, as in an unfinished copy of the prefix.
func (k *Keeper) checkEnd(ctx context.Context, r *control.KeptRequest) error {
	for _, branch := range slices.Compact([]uint64{0, r.Branch}) {
		if last, _, err := k.Archive.LastRuling(ctx, branch); err != nil {
			return err
		} else if last.Compare(r.After) > 0 {
			return errors.New("the bucket has had later rulings than it lists under _rulings/: put their objects back")
		}
	}
	return nil
}

// hasNeverTakenAny lets a start go on beside a bucket whose keys or prefix allow no listing, and never have.
// What a note says cannot stand in for a listing, since a late upload may have set it back.
func (k *Keeper) hasNeverTakenAny(ctx context.Context, r *control.KeptRequest, failure error) bool {
	isNoted := func(branch uint64) bool {
		_, noted, err := k.Archive.LastRuling(ctx, branch)
		return noted || err != nil && !errors.Is(err, bucket.ErrDenied) // keys that may not list are not told what is missing
	}
	lasting := errors.Is(failure, bucket.ErrDenied) || errors.Is(failure, archive.ErrNotListed)
	return errors.Is(failure, errNoListing) && lasting && !isNoted(0) && !isNoted(r.Branch)
}

// ArchivedBranches answers control.ArchivedBranches.
func (k *Keeper) ArchivedBranches(ctx context.Context, cluster *uint64) (*control.Branches, error) {
	if err := k.checkArchive(*cluster); err != nil {
		return nil, err
	}
	ends, err := k.Archive.LastRulings(ctx)
	if err != nil {
		return nil, err
	}
	objects, err := k.Archive.ListRulings(ctx)
	for _, o := range objects {
		if _, noted := ends[o.Branch]; !noted {
			ends[o.Branch] = model.RulingStamp{}
		}
	}
	return &ends, err
}

// ArchivedOfBranch answers control.ArchivedOfBranch.
func (k *Keeper) ArchivedOfBranch(ctx context.Context, r *control.KeptRequest) (*[]model.Ruling, error) {
	if err := k.checkArchive(r.Cluster); err != nil {
		return nil, err
	}
	page, err := readPage(ctx, k.Archive, r.After, r.Branch)
	return &page, err
}

// FiledBranches answers control.FiledBranches.
func (k *Keeper) FiledBranches(_ context.Context, cluster *uint64) (*control.Branches, error) {
	if *cluster != k.Cluster() {
		return nil, errOtherCluster
	}
	ends := control.Branches{}
	for _, branch := range k.File.Branches() {
		ends[branch] = model.RulingStamp{}
	}
	return &ends, nil
}

// FiledOfBranch answers control.FiledOfBranch.
func (k *Keeper) FiledOfBranch(_ context.Context, r *control.KeptRequest) (*[]model.Ruling, error) {
	if r.Cluster != k.Cluster() {
		return nil, errOtherCluster
	}
	return new(k.filedPage(r.Branch, r.After)), nil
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
