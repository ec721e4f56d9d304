package narrow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	readTimeout = 10 * time.Second
	// A read counts for at least so much, however small. From a bucket that is what its connection takes.
	leastStoreRead, leastBucketRead = 128 << 10, 64 << 10
	// A round asks for so many segments' indexes at once.
	indexReads = 64
)

// errRow means that a segment could not be read, and is marked so that another try goes a different way.
var errRow = errors.New("a segment could not be read")

var errAllRun = errors.New("every errand has been run")

// source is where segments are read. Rounds take turns in the order in which they came, as many at once as their sizes allow, and their reads share the room.
type source struct {
	*assemble.Assembler
	turns, room *semaphore.Weighted
	size, least int64
	pace        *pace
	catalog     *catalog

	mu      sync.Mutex
	line    *line
	serving bool
}

func newSource(assembler *assemble.Assembler, catalog *catalog, turns, size, least int64, pace *pace) *source {
	size = max(size, least)
	return &source{
		Assembler: assembler, catalog: catalog, turns: semaphore.NewWeighted(turns), room: semaphore.NewWeighted(size),
		size: size, least: least, pace: pace, line: newLine(),
	}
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

// run returns once the errands have been run, or have become needless. After an error some may still be in use.
func (r *Replay) run(errands []errand, last *atomic.Int64) error {
	var lists []*errandList
	for _, same := range runs(errands, func(run []errand, next *errand) bool { return next.part.Archived == run[0].part.Archived }) {
		list := &errandList{unseen: same, last: last}
		list.ctx, list.end = context.WithCancelCause(r.ctx)
		defer list.end(nil)
		r.sourceOf(same[0].part.row).post(list)
		lists = append(lists, list)
	}
	for _, list := range lists {
		<-list.ctx.Done()
		if err := context.Cause(list.ctx); !errors.Is(err, errAllRun) {
			return cmp.Or(r.ctx.Err(), err)
		}
	}
	return nil
}

func (s *source) post(list *errandList) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.line.add(list)
	if !s.serving {
		s.serving = true
		go s.serve()
	}
}

// serve makes requests until the line is empty. It chooses each as late as it can, so that more errands join it.
func (s *source) serve() {
	for ctx := context.Background(); s.goesOn(); {
		_ = s.room.Acquire(ctx, s.least) // these fail only with their context
		s.room.Release(s.least)
		_ = s.pace.wait(ctx)
		s.mu.Lock()
		next := s.line.take()
		s.mu.Unlock()
		if len(next.errands) == 0 {
			continue
		}
		size := min(max(int64(next.size)+int64(next.errands[0].proofs.Length), s.least), s.size)
		_ = s.room.Acquire(ctx, size)
		go func() {
			defer s.room.Release(size)
			s.answer(next)
		}()
	}
}

func (s *source) goesOn() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serving = s.line.first() != nil
	return s.serving
}

// answer reads for a request, and passes each errand its bytes in a slot.
func (s *source) answer(r request) {
	var sharers []context.Context
	for _, e := range r.errands {
		sharers = append(sharers, e.list.ctx)
	}
	parent := sharers[0]
	if sharers = slices.Compact(sharers); len(sharers) > 1 {
		parent = access.Shared(sharers...)
	}
	ctx, cancel := context.WithTimeout(parent, readTimeout)
	defer cancel()
	parts, proofs, failure := s.read(ctx, r)
	if failure != nil {
		for _, e := range r.errands {
			s.settle(ctx, e, failure)
		}
		return
	}
	slot, spans := work.Enter(work.Replay), r.spans
	defer func() { slot.Leave() }()
	for _, e := range r.errands {
		for e.span.End() > spans[0].End() {
			spans, parts = spans[1:], parts[1:]
		}
		var err error
		slot = slot.Renew()
		if e.isDue() {
			err = e.use(e.span.In(parts[0], spans[0].Offset), proofs)
		}
		s.settle(context.Background(), e, err)
	}
}

func (s *source) read(ctx context.Context, r request) (parts [][]byte, proofs []byte, err error) {
	first := r.errands[0]
	if first.isScattered() {
		parts, err = s.ReadScattered(ctx, first.part.ID, first.part.Stores, r.spans)
		return parts, nil, err
	}
	read := func(span segment.Span) ([]byte, error) {
		return s.ReadSegment(ctx, &first.part.Segment, first.part.Stores, span.Offset, span.Length)
	}
	data, err := read(r.spans[0])
	if err == nil && first.proofs.Length > 0 {
		if err = s.pace.wait(ctx); err == nil {
			proofs, err = read(first.proofs)
		}
	}
	return [][]byte{data}, proofs, err
}

func (s *source) settle(reading context.Context, e *errand, err error) {
	if e.guess && err != nil { // the read of its block meets any fault
		err = reading.Err()
	}
	e.settle(s.judge(e.list.ctx, reading, e.part, err))
}

// judge marks the row of a read that has failed.
func (s *source) judge(round, reading context.Context, p part, err error) error {
	if err != nil && round.Err() == nil {
		s.catalog.noteFailure(p)
	}
	if err == nil || reading.Err() != nil { // a consumer that has waited so long is due the scan's verdict
		return err
	}
	return fmt.Errorf("%w: %w", errRow, err)
}

// index returns that of a segment's blocks.
func (r *Replay) index(of *row) (*segment.Index, error) {
	from := r.sourceOf(of)
	if err := from.room.Acquire(r.ctx, from.least); err != nil {
		return nil, err
	}
	defer from.room.Release(from.least)
	if err := from.pace.wait(r.ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, readTimeout)
	defer cancel()
	index, err := from.Index(ctx, &of.Segment, of.Stores)
	return index, from.judge(r.ctx, ctx, part{row: of}, err)
}

// heads returns those of the parts' guides.
func (r *Replay) heads(parts []part) ([]*segment.Guide, error) {
	heads := make([]*segment.Guide, len(parts))
	var errands []errand
	for i, p := range parts {
		kept, place := r.own, p.Guide
		if p.carried {
			kept, place = r.carried, p.Carried.Place
		}
		isKept := func() (found bool) {
			heads[i], found = kept.get(p.ID)
			return found
		}
		if isKept() {
			continue
		}
		errands = append(errands, errand{part: p, span: segment.HeadOf(place), use: func(data, _ []byte) (err error) {
			if isKept() {
				return nil
			}
			if heads[i], err = segment.ParseGuide(data, place); err == nil {
				kept.put(p.ID, heads[i])
			}
			return err
		}})
	}
	var never atomic.Int64
	never.Store(math.MaxInt64)
	return heads, r.run(errands, &never)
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
