package rewrite

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/deletion"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/role/store/unknown"
)

// eraseTime is well within the leader's lease on a sweep.
const eraseTime = time.Minute

// With sweepRequests at once, so is a sweep of a whole window.
const sweepRequests = 64

// sweep also tells the leader of a failure that will not pass by itself, so that an erasure's command does not wait for ever.
func (r *Rewriter) sweep(ctx context.Context, sweep *control.Sweep, run uint64) error {
	err := r.deleteGarbage(ctx, sweep, run)
	if errors.Is(err, bucket.ErrDenied) || errors.Is(err, archive.ErrNotListed) {
		sweep.Kept = "old objects cannot be deleted from the bucket: " + err.Error()
		_, _ = control.CallOrGiveUp(ctx, r.Control, control.FinishTask, &control.Outcome{Node: r.Self, Swept: sweep}) // or else the next try does
	}
	return err
}

// deleteGarbage deletes the objects up to a seq that no segment uses, but for those that the leader keeps.
func (r *Rewriter) deleteGarbage(ctx context.Context, sweep *control.Sweep, run uint64) error {
	if err := r.samePlace(ctx, false); err != nil {
		return err
	}
	objects, plugs, err := r.list(ctx, sweep)
	if err != nil {
		return err
	}
	garbage, err := r.unused(ctx, objects)
	if err != nil {
		return err
	}
	var keep []model.ExtentID
	if sweep.Through != control.NoEnd { // the leader has asked only for what has expired
		keep = unexpired(garbage, sweep.Expired)
	} else {
		if keep, err = r.offerOrphans(ctx, garbage, objects, sweep.Expired, &control.ArchiveListing{Store: r.Self, Run: run, Sweep: sweep.Number}); err != nil {
			return err
		}
	}
	garbage = slices.DeleteFunc(garbage, func(object model.Segment) bool {
		_, kept := slices.BinarySearch(keep, object.ID)
		return kept
	})
	if garbage, err = r.deleteOutlived(ctx, garbage, sweep.Expired); err != nil {
		return err
	}
	if sweep.Unfinished, err = r.deleteAll(ctx, garbage); err != nil {
		return err
	}
	var unerased, unasked error
	if len(keep) > 0 && r.Archive.Lease.Allows() {
		unerased = unknown.Eraser{Holder: unknownObjects{r}, Control: r.Control, Redactors: r.Source.Redactor}.Erase(ctx, eraseTime)
	}
	err = r.Archive.Purge(ctx, sweep.Through, sweep.Splits, func(deleted []model.Segment) (unused []model.Segment, _ error) {
		unused, unasked = r.unused(ctx, deleted)
		return unused, unasked
	})
	if unasked != nil || unerased != nil {
		return errors.Join(unasked, unerased)
	} else if err != nil {
		sweep.Kept = "the bucket may keep old versions of deleted segments, which the relay cannot remove: " + err.Error()
	}
	// This comes last, since a bucket that is over its quota takes a plug only once the rest has made room.
	if err = r.plug(ctx, sweep, plugs, keep); errors.Is(err, archive.ErrNotAlone) || errors.Is(err, bucket.ErrExists) {
		sweep.Unfinished, err = true, nil
	}
	if fault := r.Archive.Lease.Fault(); sweep.Unfinished && errors.Is(fault, archive.ErrNoLease) {
		sweep.Kept = fault.Error()
	} else if sweep.Unfinished && err == nil {
		err = fault
	}
	return err
}

// unexpired returns, in rising order, the objects that stay if nothing but their age is known.
func unexpired(objects []model.Segment, expired model.Seq) (keep []model.ExtentID) {
	for _, object := range objects {
		if deletion.Judge(deletion.File{Expired: object.Last <= expired}) != deletion.Delete {
			keep = append(keep, object.ID)
		}
	}
	slices.Sort(keep)
	return keep
}

// list counts a plug among the objects only for a sweep of what has expired.
func (r *Rewriter) list(ctx context.Context, sweep *control.Sweep) (objects []model.Segment, plugs []model.ExtentID, err error) {
	if objects, err = r.Archive.List(ctx, sweep.Through, sweep.Splits); err != nil {
		return nil, nil, err
	}
	objects = slices.DeleteFunc(objects, func(object model.Segment) bool {
		isPlug := object.Size == 0 && sweep.Through == control.NoEnd
		if isPlug {
			plugs = append(plugs, object.ID)
		}
		return isPlug
	})
	if err = r.Archive.Answers(ctx); err == nil && len(objects) == 0 && sweep.Through == control.NoEnd { // a server that has lost its database lists nothing
		err = r.Archive.Lists(ctx)
	}
	return objects, plugs, err
}

// deleteOutlived makes room for a lease that the bucket does not take, from the oldest object on, and returns the rest.
// It goes by the times in each object, since another history's seqs say nothing of its age.
func (r *Rewriter) deleteOutlived(ctx context.Context, garbage []model.Segment, expired model.Seq) (rest []model.Segment, _ error) {
	for ; len(garbage) > 0 && garbage[0].Last <= expired && r.Archive.Lease.IsOutOfReach(); garbage = garbage[1:] {
		runs, file, err := r.describe(ctx, &garbage[0])
		if err != nil {
			return nil, err
		} else if len(runs) == 0 || file.Damaged {
			rest = append(rest, garbage[0])
			continue
		}
		err = r.Archive.DeleteOutlived(ctx, &garbage[0], time.UnixMicro(runs[len(runs)-1].LastMicros))
		if errors.Is(err, archive.ErrNotAlone) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return append(rest, garbage...), nil
}

// deleteAll reports whether the lease has held some back.
func (r *Rewriter) deleteAll(ctx context.Context, garbage []model.Segment) (bool, error) {
	deletes, deleting := errgroup.WithContext(ctx)
	deletes.SetLimit(sweepRequests)
	var held atomic.Bool
	for _, object := range garbage {
		deletes.Go(func() error {
			if err := r.Archive.Delete(deleting, &object); !errors.Is(err, archive.ErrNotAlone) {
				return err
			}
			held.Store(true)
			return nil
		})
	}
	err := deletes.Wait()
	return held.Load(), err
}

// plug stops the late uploads of the unsettled segments that are retired, unless their objects are kept.
func (r *Rewriter) plug(ctx context.Context, sweep *control.Sweep, plugs, kept []model.ExtentID) error {
	retired, err := r.unused(ctx, slices.DeleteFunc(slices.Clone(sweep.Unsettled), func(s model.Segment) bool { return slices.Contains(kept, s.ID) }))
	for i := 0; i < len(retired) && err == nil; i++ {
		stopped := slices.Contains(plugs, retired[i].ID)
		if !stopped {
			stopped, err = r.Archive.Plug(ctx, &retired[i])
		}
		if stopped {
			sweep.Plugged = append(sweep.Plugged, retired[i])
		}
	}
	return err
}

func (r *Rewriter) offerOrphans(ctx context.Context, objects, all []model.Segment, expired model.Seq, listing *control.ArchiveListing) (keep []model.ExtentID, err error) {
	runs, files := make([][]model.Segment, len(objects)), make([]control.OrphanFile, len(objects))
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(sweepRequests)
	for i := range objects {
		files[i] = fileOf(&objects[i])
		if objects[i].Last <= expired {
			continue
		}
		reads.Go(func() (err error) {
			runs[i], files[i], err = r.describe(reading, &objects[i])
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	unused := map[control.OrphanFile]bool{}
	for _, object := range objects {
		unused[fileOf(&object)] = true
	}
	listing.Sizes = map[model.ExtentID]uint32{}
	for _, object := range all {
		if !unused[fileOf(&object)] {
			listing.Sizes[object.ID] = object.Size
		}
	}
	kept, err := control.CallOrGiveUp(ctx, r.Control, control.OfferOrphans, &control.Orphans{Runs: slices.Concat(runs...), Files: files, Listing: listing})
	if err != nil {
		return nil, err
	}
	return *kept, nil
}

func fileOf(object *model.Segment) control.OrphanFile {
	return control.OrphanFile{ID: object.ID, History: object.History, Last: object.Last, Size: object.Size}
}

func objectOf(file control.OrphanFile) *model.Segment {
	return &model.Segment{ID: file.ID, History: file.History, Last: file.Last, Archived: true, Contents: model.Contents{Size: file.Size}}
}

// describeTries tells a damaged object from a damaged answer.
const describeTries = 3

func (r *Rewriter) describe(ctx context.Context, object *model.Segment) (runs []model.Segment, file control.OrphanFile, err error) {
	file = fileOf(object)
	if model.IsKeptObject(object.Last) { // no event can be read from it, so an erasure deletes it
		file.Damaged = true
		return nil, file, nil
	}
	for range describeTries {
		runs, err = segment.Runs(object.ID, object.Size, func(span segment.Span) ([]byte, error) { return unknownObjects{r}.Read(ctx, file, span) })
		for i := range runs {
			runs[i].History, runs[i].FileLast = object.History, object.Last // its name, which is above its last event if the rest were given up
		}
		if err == nil || ctx.Err() != nil {
			return runs, file, err
		}
	}
	if file.Damaged = errors.Is(err, segment.ErrCorrupt); !file.Damaged {
		file.Problem, runs = err.Error(), nil
	}
	return runs, file, nil
}

// unknownObjects is an unknown.Holder.
type unknownObjects struct{ *Rewriter }

func (r unknownObjects) Read(ctx context.Context, file control.OrphanFile, span segment.Span) ([]byte, error) {
	return r.Archive.Read(ctx, objectOf(file), span.Offset, span.Length)
}

func (r unknownObjects) Replace(ctx context.Context, old control.OrphanFile, id model.ExtentID, file []byte) (control.OrphanFile, error) {
	// A bucket that refuses to delete must not fill with copies, so that is tried first, on a name that no segment has.
	if err := r.Archive.Delete(ctx, &model.Segment{}); err != nil {
		return old, err
	}
	fresh := control.OrphanFile{ID: id, History: old.History, Last: old.Last, Size: uint32(len(file))}
	if file != nil {
		if _, err := r.Archive.Upload(ctx, objectOf(fresh), file); err != nil {
			return old, err
		}
	}
	return fresh, r.Archive.Delete(ctx, objectOf(old))
}

// Blank deletes an object of which nothing can be read, once that is known not to be the fault of one answer.
func (r unknownObjects) Blank(ctx context.Context, file control.OrphanFile, _ segment.Redactor) error {
	runs, again, err := r.describe(ctx, objectOf(file))
	if err == nil && (!file.Damaged || !again.Damaged || len(runs) > 0) {
		err = errors.New("the bucket's answers differ")
	}
	if err = cmp.Or(err, r.Archive.Answers(ctx)); err != nil {
		return err
	}
	return r.Archive.Delete(ctx, objectOf(file))
}
