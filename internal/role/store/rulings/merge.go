package rulings

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
)

// A merge writes one object with the rulings of several, and then deletes those. A branch keeps every ruling
// at each step, so any number of stores and relays may merge at once, and none needs the lease.

const (
	// mostSmall is how many objects below fullObject a branch has before they are merged.
	mostSmall = 16
	mergePoll = time.Second
	// mergeRest follows a failure, since each try adds an object to a bucket that deletes none.
	mergeRest = 10 * time.Minute
)

// mergeable picks the objects of a branch to merge next, or none. Each at least grows by half, so a ruling is copied
// about twenty times at most. Among more than mostSmall there are always such, or the sizes would triple past fullObject.
func mergeable(objects []object, branch uint64) []object {
	stays := func(o object) bool { return o.Branch != branch || o.IsMutable() || o.Size >= fullObject }
	small := slices.DeleteFunc(slices.Clone(objects), stays)
	if len(small) <= mostSmall {
		return nil
	}
	slices.SortStableFunc(small, func(a, b object) int { return cmp.Compare(a.Size, b.Size) })
	var count int
	var smaller int64
	for i, o := range small[:min(fitting(small, fullObject)+1, len(small))] {
		if o.Size <= 2*smaller {
			count = i + 1
		}
		smaller += o.Size
	}
	return small[:count]
}

// merge reports whether it has found something to merge. It leaves out the damaged objects, and adds to them those that it finds.
func merge(ctx context.Context, a *archive.Archive, branch uint64, damaged map[object]bool) (found bool, _ error) {
	err := withListing(ctx, a, func(objects []object) error {
		parts := mergeable(slices.DeleteFunc(objects, func(o object) bool { return damaged[o] }), branch)
		found = len(parts) > 0
		read, err := readObjects(ctx, a, parts)
		if err != nil || !found {
			return err
		}
		var all []model.Ruling
		for i, c := range read {
			if c.damage != nil { // its name is the only sign that rulings may be missing
				damaged[parts[i]] = true
				return nil
			}
			all = append(all, c.rulings...)
		}
		merged, _, err := writeObject(ctx, a, branch, lacking(nil, all), math.MaxInt)
		if err != nil {
			return err
		}
		deletes, ctx := errgroup.WithContext(ctx)
		deletes.SetLimit(bucket.Parallel)
		for _, part := range parts {
			deletes.Go(func() error { return a.DeleteRulings(ctx, part, merged) })
		}
		return deletes.Wait()
	})
	return found, err
}

// mergeObjects returns a step that has work after an exchange which has seen too many.
func (k *Keeper) mergeObjects() step {
	var done time.Time
	damaged := map[object]bool{}
	return func(ctx context.Context) (time.Duration, error) {
		last := k.lastArchived()
		if !last.crowded || last.at.Equal(done) {
			return mergePoll, nil
		}
		found, err := merge(ctx, k.Archive, last.target.branch, damaged)
		if err != nil {
			return mergeRest, fmt.Errorf("merging their objects: %w", err)
		}
		if !found {
			done = last.at
		}
		return mergePoll, nil
	}
}
