package rewrite

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// claimInterval is how soon a prefix that was emptied or taken over is noticed.
	claimInterval   = time.Minute
	parallelDeletes = 16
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

// sweep deletes the objects up to a seq that the leader calls garbage.
func (r *Rewriter) sweep(ctx context.Context, through model.Seq) error {
	var page []model.Segment
	for object, err := range r.Archive.List(ctx) {
		if err != nil {
			return err
		}
		if object.Last > through {
			break
		}
		if page = append(page, object); len(page) == control.MaxPage {
			if err := r.deleteGarbage(ctx, page); err != nil {
				return err
			}
			page = nil
		}
	}
	return r.deleteGarbage(ctx, page)
}

func (r *Rewriter) deleteGarbage(ctx context.Context, objects []model.Segment) error {
	garbage, err := call(ctx, r, control.Garbage, &objects)
	if err != nil {
		return err
	}
	deletes, ctx := errgroup.WithContext(ctx)
	deletes.SetLimit(parallelDeletes)
	for _, object := range *garbage {
		deletes.Go(func() error { return r.Archive.Delete(ctx, &object) })
	}
	return deletes.Wait()
}
