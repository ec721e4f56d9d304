package rewrite

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/system/work"
)

// upload reports whether a try may still arrive.
func (r *Rewriter) upload(ctx context.Context, s *model.Segment, stores []model.NodeID) (doubted bool, err error) {
	file, err := r.Source.ReadSegment(ctx, s, stores, 0, s.Size)
	if err != nil {
		return false, err
	}
	// The bytes may be the archive's own answer, and are about to replace what it has.
	if work.Do(work.Upkeep, func() { err = segment.Check(file) }); err != nil {
		return false, fmt.Errorf("segment %d: %w", s.ID, err)
	}
	r.trace.leave()
	return r.Archive.Upload(bucket.WithPermit(ctx, r.permit(s)), s, file)
}

// permit lets a segment's bytes out only while the leader has just said that it is in use. This process
// may be paused at any point, and wake when the segment has been erased and the store removed.
func (r *Rewriter) permit(s *model.Segment) func(context.Context) error {
	var asked atomic.Pointer[time.Time]
	asked.Store(new(time.Time))
	return func(ctx context.Context) error {
		for time.Since(*asked.Load()) > control.UploadPermit {
			began := time.Now()
			if retired, err := r.unused(ctx, []model.Segment{{ID: s.ID, Last: s.Last}}); err != nil {
				return err
			} else if len(retired) > 0 {
				return control.ErrTaskOver
			}
			asked.Store(&began)
		}
		return nil
	}
}

// sweep deletes the objects up to a seq that no segment uses, but for those that the leader keeps.
func (r *Rewriter) sweep(ctx context.Context, sweep *control.Sweep) error {
	objects, plugs, recent, err := r.list(ctx, sweep.Through)
	if err != nil {
		return err
	}
	garbage, err := r.unused(ctx, objects)
	if err != nil {
		return err
	}
	var keep []model.ExtentID
	if sweep.Through == control.NoEnd { // any other meets only expired events
		if keep, err = r.offerOrphans(ctx, garbage, objects, recent); err != nil {
			return err
		}
	}
	sweep.Unfinished = len(keep) > 0 && !r.Control.View().Reached(model.Version5) // from then on the leader knows why it keeps them
	deletes, deleting := errgroup.WithContext(ctx)
	deletes.SetLimit(bucket.Parallel)
	var held atomic.Bool
	for _, object := range garbage {
		if _, kept := slices.BinarySearch(keep, object.ID); !kept {
			deletes.Go(func() error {
				if err := r.Archive.Delete(deleting, &object); !errors.Is(err, archive.ErrNotAlone) {
					return err
				}
				held.Store(true)
				return nil
			})
		}
	}
	if err := deletes.Wait(); err != nil {
		return err
	}
	sweep.Unfinished = sweep.Unfinished || held.Load()
	var unasked error
	err = r.Archive.Purge(ctx, sweep.Through, func(deleted []model.Segment) (unused []model.Segment, _ error) {
		unused, unasked = r.unused(ctx, deleted)
		return unused, unasked
	})
	if err != nil && unasked == nil {
		sweep.Kept = "the bucket may keep old versions of deleted segments, which the relay cannot remove: " + err.Error()
	}
	if unasked != nil {
		return unasked
	}
	// This comes last, since a bucket that is over its quota takes a plug only once the rest has made room.
	if err = r.plug(ctx, sweep.Doubted, slices.Concat(plugs, keep)); errors.Is(err, archive.ErrNotAlone) || errors.Is(err, bucket.ErrExists) {
		sweep.Unfinished, err = true, nil
	}
	if fault := r.Archive.Lease.Fault(); sweep.Unfinished && errors.Is(fault, archive.ErrNoLease) {
		sweep.Kept = fault.Error()
	} else if sweep.Unfinished && err == nil {
		err = fault
	}
	return err
}

// list counts a plug among the objects only for a sweep of what has expired.
func (r *Rewriter) list(ctx context.Context, through model.Seq) (objects []model.Segment, plugs []model.ExtentID, recent []control.Written, err error) {
	for object, err := range r.Archive.List(ctx) {
		if err != nil {
			return nil, nil, nil, err
		}
		if object.Last > through {
			break
		}
		if object.IsPlug() && through == control.NoEnd {
			plugs = append(plugs, object.ID)
		} else if objects = append(objects, object.Segment); time.Since(object.Modified) < archive.RivalTime {
			recent = append(recent, control.Written{ID: object.ID, At: object.Modified})
		}
	}
	return objects, plugs, recent, nil
}

// plug stops the late uploads of the doubted segments that are retired, unless their names are taken.
func (r *Rewriter) plug(ctx context.Context, doubted []model.Segment, taken []model.ExtentID) error {
	retired, err := r.unused(ctx, slices.DeleteFunc(slices.Clone(doubted), func(s model.Segment) bool { return slices.Contains(taken, s.ID) }))
	for i := 0; i < len(retired) && err == nil; i++ {
		err = r.Archive.Plug(ctx, &retired[i])
	}
	return err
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

func (r *Rewriter) offerOrphans(ctx context.Context, objects, all []model.Segment, recent []control.Written) (keep []model.ExtentID, err error) {
	runs, files := make([][]model.Segment, len(objects)), make([]control.OrphanFile, len(objects))
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(bucket.Parallel)
	for i := range objects {
		reads.Go(func() (err error) {
			runs[i], files[i], err = r.describe(reading, &objects[i])
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	offer := &control.Orphans{Runs: slices.Concat(runs...), Files: files, Recent: recent}
	if len(offer.Runs) > 0 {
		offer.Listed = map[model.ExtentID]uint32{}
		for _, object := range all {
			offer.Listed[object.ID] = object.Size
		}
	}
	kept, err := control.CallOrGiveUp(ctx, r.Control, control.OfferOrphans, offer)
	if err != nil {
		return nil, err
	}
	return *kept, nil
}

// describeTries tells a damaged object from a damaged answer.
const describeTries = 3

func (r *Rewriter) describe(ctx context.Context, object *model.Segment) (runs []model.Segment, file control.OrphanFile, err error) {
	file = control.OrphanFile{ID: object.ID, Size: object.Size}
	for range describeTries {
		runs, err = segment.Runs(object.ID, object.Size, func(span segment.Span) ([]byte, error) {
			return r.Archive.Read(ctx, object, span.Offset, span.Length)
		})
		for i := range runs {
			runs[i].FileLast = object.Last // its name, which is above its last event if the rest were given up
		}
		if !errors.Is(err, segment.ErrCorrupt) && !errors.Is(err, bucket.ErrNotFound) {
			return runs, file, err
		}
	}
	if file.Damaged = errors.Is(err, segment.ErrCorrupt); !file.Damaged {
		file.Problem, runs = err.Error(), nil
	}
	return runs, file, nil
}
