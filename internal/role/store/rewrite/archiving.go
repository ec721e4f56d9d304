package rewrite

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/outside/bucket"
)

const (
	// claimInterval is how soon a prefix that was emptied or taken over is noticed.
	claimInterval = time.Minute
	// parallelRequests hides the round trips to a bucket.
	parallelRequests = 16
)

// archivingStep touches no object until the prefix is known to be this cluster's.
func (r *Rewriter) archivingStep() step {
	next := r.step(control.NextArchiving)
	if r.Archive == nil {
		return next // it gets no task, but shows that it uploads nothing
	}
	var id uint64
	var claimed time.Time
	return func(ctx context.Context, request *control.TaskRequest) (bool, error) {
		var refusal error
		if request.Problem != "" || time.Since(claimed) > claimInterval {
			id, refusal = r.Archive.Claim(ctx)
			claimed = time.Now()
		}
		if refusal != nil {
			request.Problem = refusal.Error() // the leader gives it no task, and shows why
		}
		request.Archive = id
		busy, err := next(ctx, request)
		return busy, errors.Join(refusal, err)
	}
}

func (r *Rewriter) upload(ctx context.Context, s *model.Segment, stores []model.NodeID) error {
	file, err := r.Source.ReadSegment(ctx, s, stores, 0, s.Size)
	if err != nil {
		return err
	}
	return r.Archive.Upload(ctx, s, file)
}

// sweep deletes the objects up to a seq that no segment uses, but for the orphans that the leader needs.
func (r *Rewriter) sweep(ctx context.Context, sweep *control.Sweep) error {
	garbage, err := r.listGarbage(ctx, sweep.Through)
	if err != nil {
		return err
	}
	var keep []model.ExtentID
	if sweep.Through == control.NoEnd { // any other meets only expired events
		if keep, err = r.offerOrphans(ctx, garbage); err != nil {
			return err
		}
	}
	sweep.Unfinished = len(keep) > 0
	deletes, ctx := errgroup.WithContext(ctx)
	deletes.SetLimit(parallelRequests)
	for _, object := range garbage {
		if _, kept := slices.BinarySearch(keep, object.ID); !kept {
			deletes.Go(func() error { return r.Archive.Delete(ctx, &object) })
		}
	}
	return deletes.Wait()
}

func (r *Rewriter) listGarbage(ctx context.Context, through model.Seq) (garbage []model.Segment, err error) {
	var objects []model.Segment
	for object, err := range r.Archive.List(ctx) {
		if err != nil {
			return nil, err
		}
		if object.Last > through {
			break
		}
		objects = append(objects, object)
	}
	for page := range slices.Chunk(objects, control.MaxPage) {
		unused, err := call(ctx, r, control.Garbage, &page)
		if err != nil {
			return nil, err
		}
		garbage = append(garbage, *unused...)
	}
	return garbage, nil
}

func (r *Rewriter) offerOrphans(ctx context.Context, objects []model.Segment) (keep []model.ExtentID, err error) {
	runs := make([][]model.Segment, len(objects))
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(parallelRequests)
	for i, object := range objects {
		reads.Go(func() (err error) {
			runs[i], err = segment.Runs(object.ID, object.Size, func(span segment.Span) ([]byte, error) {
				return r.Archive.Read(reading, &object, span.Offset, span.Length)
			})
			if errors.Is(err, segment.ErrCorrupt) || errors.Is(err, bucket.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	kept, err := call(ctx, r, control.OfferOrphans, &control.Orphans{Runs: slices.Concat(runs...)})
	if err != nil {
		return nil, err
	}
	return *kept, nil
}
