package narrow

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	readTimeout = 10 * time.Second
	// A read counts for at least so much, however small. From a bucket that is what its connection takes.
	leastStoreRead, leastBucketRead = 128 << 10, 64 << 10
	// The rounds that are being made share twice the reads that a bucket can have under way, and each has at least leastParallel.
	leastParallel = 32
)

// errRow means that a segment could not be read, and is marked so that another try goes a different way.
var errRow = errors.New("a segment could not be read")

// source is where segments are read. Rounds take turns in the order in which they came, and their reads share the room.
type source struct {
	*assemble.Assembler
	turns, room *semaphore.Weighted
	size, least int64
	pace        *pace
}

func newSource(assembler *assemble.Assembler, turns, size, least int64, pace *pace) *source {
	size = max(size, least)
	return &source{assembler, semaphore.NewWeighted(turns), semaphore.NewWeighted(size), size, least, pace}
}

func (rs *Replays) sourceOf(r *row) *source {
	if r.Archived {
		return rs.archive
	}
	return rs.stores
}

// part is the guide that a segment carries, or else the rest of its file.
type part struct {
	*row
	carried bool
}

// read passes the bytes of spans to use, which computes in a slot.
func (r *Replay) read(p part, use func(data [][]byte) error, spans ...segment.Span) error {
	var size int64
	for _, span := range spans {
		size += int64(span.Length)
	}
	return r.inRoom(p, size, func(ctx context.Context, from *source) (err error) {
		data := make([][]byte, len(spans))
		for i, span := range spans {
			if i > 0 { // each is a request
				if err := from.pace.wait(ctx); err != nil {
					return err
				}
			}
			if data[i], err = from.ReadSegment(ctx, &p.Segment, p.Stores, span.Offset, span.Length); err != nil {
				return err
			}
		}
		work.Do(work.Replay, func() { err = use(data) })
		return err
	})
}

// inRoom runs a read of so many bytes, and marks the row if that fails.
func (r *Replay) inRoom(p part, size int64, read func(context.Context, *source) error) error {
	from := r.sourceOf(p.row)
	size = min(max(size, from.least), from.size)
	if err := from.room.Acquire(r.ctx, size); err != nil {
		return err
	}
	defer from.room.Release(size)
	if err := from.pace.wait(r.ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, readTimeout)
	defer cancel()
	err := read(ctx, from)
	if err != nil && r.ctx.Err() == nil {
		r.catalog.noteFailure(p)
	}
	if err == nil || ctx.Err() != nil { // a consumer that has waited so long is due the scan's verdict
		return err
	}
	return fmt.Errorf("%w: %w", errRow, err)
}

// guide returns the head of a part's guide.
func (r *Replay) guide(p part) (*segment.Guide, error) {
	kept, place := r.own, p.Guide
	if p.carried {
		kept, place = r.carried, p.Carried.Place
	}
	g, found := kept.get(p.ID)
	if found {
		return g, nil
	}
	err := r.read(p, func(data [][]byte) (err error) {
		if g, err = segment.ParseGuide(data[0], place); err == nil {
			kept.put(p.ID, g)
		}
		return err
	}, segment.HeadOf(place))
	return g, err
}

// parallel is how many reads a round has under way.
func (rs *Replays) parallel() int {
	return max(2*rs.archive.BucketReads()/max(int(rs.making.Load()), 2), leastParallel)
}

// inParallel begins the jobs in order, and none after one has failed.
func inParallel[T any](most int, jobs []T, do func(i int, job T) error) error {
	var workers errgroup.Group
	var begun atomic.Int64
	for range min(len(jobs), most) {
		workers.Go(func() error {
			for i := int(begun.Add(1) - 1); i < len(jobs); i = int(begun.Add(1) - 1) {
				if err := do(i, jobs[i]); err != nil {
					begun.Store(int64(len(jobs)))
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}
