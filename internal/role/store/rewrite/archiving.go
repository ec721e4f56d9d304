package rewrite

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/system/work"
)

// upload reports whether a try may still arrive.
func (r *Rewriter) upload(ctx context.Context, task *control.Task) (unsettled bool, err error) {
	if task.Newest != nil {
		if _, err := r.Archive.Read(ctx, task.Newest, task.Newest.Size-1, 1); err != nil {
			return false, fmt.Errorf("looking for the newest archived segment: %w", err)
		}
	}
	s := task.Upload
	file, err := r.Source.ReadSegment(ctx, s, task.Stores[s.ID], 0, s.Size)
	if err != nil {
		return false, err
	}
	// The bytes may be the archive's own answer, and are about to replace what it has.
	check := segment.Check
	if model.IsKeptObject(s.Last) {
		check = records.Check
	}
	work.Do(work.Upkeep, func() { err = check(file) })
	if err != nil {
		return false, fmt.Errorf("segment %d: %w", s.ID, err)
	}
	if err := r.samePlace(ctx, true); err != nil {
		return false, err
	}
	return r.Archive.Upload(bucket.WithPermit(ctx, r.permit(s)), s, file)
}

// uploadDraft reports whether it has put a draft straight into the archive, and then says so in the outcome.
func (r *Rewriter) uploadDraft(ctx context.Context, request *control.TaskRequest, draft *model.Segment, file []byte, outcome *control.Outcome) bool {
	if request.Archive == 0 || r.samePlace(ctx, true) != nil {
		return false
	}
	var unsettled bool
	_, err := control.CallOrGiveUp(ctx, r.Control, control.BeginUpload, &control.DraftUpload{TaskRequest: *request, Draft: draft.Name()})
	if err == nil {
		unsettled, err = r.Archive.Upload(bucket.WithPermit(ctx, r.permit(draft)), draft, file)
	}
	if err != nil {
		r.Log.Debug("a patched segment goes to the stores first", "extent", draft.ID, "cause", err)
		r.settle(ctx, draft, unsettled)
		return false
	}
	outcome.Uploaded, outcome.Unsettled = draft, unsettled
	return true
}

// settle takes an upload that has failed.
func (r *Rewriter) settle(ctx context.Context, s *model.Segment, unsettled bool) {
	if !unsettled {
		_, _ = control.CallOrGiveUp(ctx, r.Control, control.FinishTask, &control.Outcome{Node: r.Self, Settled: s}) // or else it stays unsettled
	}
}

// permit lets a segment's bytes out only while the leader has just said that it is in use. This process
// may be paused at any point, and wake when the segment has been erased and the store removed.
func (r *Rewriter) permit(s *model.Segment) func(context.Context) error {
	var asked atomic.Pointer[time.Time]
	asked.Store(new(time.Time))
	return func(ctx context.Context) error {
		for time.Since(*asked.Load()) > control.UploadPermit {
			began := time.Now()
			if retired, err := r.unused(ctx, []model.Segment{s.Name()}); err != nil {
				return err
			} else if len(retired) > 0 {
				return control.ErrTaskOver
			}
			asked.Store(&began)
		}
		return nil
	}
}

func (r *Rewriter) samePlace(ctx context.Context, renew bool) error {
	if r.SamePlace == nil {
		return nil
	}
	r.stamping.Lock() // the others would find another stamp than they are asked for
	defer r.stamping.Unlock()
	return r.SamePlace(ctx, renew)
}

// unused asks the leader which of the objects no segment uses.
func (r *Rewriter) unused(ctx context.Context, objects []model.Segment) (garbage []model.Segment, err error) {
	for page := range slices.Chunk(objects, control.MaxPage) {
		unused, err := control.CallOrGiveUp(ctx, r.Control, control.Garbage, &page)
		if err != nil {
			return nil, err
		}
		garbage = append(garbage, *unused...)
	}
	return garbage, nil
}
