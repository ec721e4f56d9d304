package backfill

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RaduBerinde/btreemap"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// A file is looked up again after knownFileLife, since it may have moved to the bucket. All are once there are mostKnownFiles, most of which are then merged.
const knownFileLife, mostKnownFiles = time.Minute, 1 << 18

// exactPages are few enough for the bytes around them to matter.
const exactPages = 4

// fileIndex remembers which file has some seqs, so that reading a few rows asks the leader nothing. It is safe for concurrent use.
//
// A file that has been replaced serves as long as it can be read, and has no row whose death is gone.
type fileIndex struct {
	listing *semaphore.Weighted

	mu             sync.RWMutex
	history, epoch uint64
	byLast         *btreemap.BTreeMap[int64, knownFile]
}

type knownFile struct {
	*control.PlacedFile
	listed time.Time
}

func newFileIndex() *fileIndex {
	const degree = 32
	return &fileIndex{listing: semaphore.NewWeighted(1), byLast: btreemap.New[int64, knownFile](degree, cmp.Compare)}
}

// mayStandIn reports whether a file has lost no row since a state, and has none that the state's deaths do not cover.
func mayStandIn(f *control.PlacedFile, state *control.KeptList) bool {
	return f.Clean >= state.Clean && f.Clean <= lastRowOf(state) && f.Redactions <= state.Bounds.Redactions.Made
}

// lastRowOf is not below the seq of any row of the events up to a state's head, and is below that of all later ones.
func lastRowOf(state *control.KeptList) int64 { return max(state.Bounds.NextMicros-1, state.Through) }

// at returns nil unless it knows the file of the seq that follows one.
func (p *fileIndex) at(state *control.KeptList, after int64) *control.PlacedFile {
	p.mu.RLock()
	defer p.mu.RUnlock()
	f, found := p.above(after)
	if !found || p.history != state.History || p.epoch != state.Epoch || f.After > after || time.Since(f.listed) > knownFileLife || !mayStandIn(f.PlacedFile, state) {
		return nil
	}
	return f.PlacedFile
}

func (p *fileIndex) above(seq int64) (first knownFile, found bool) {
	p.byLast.AscendFunc(btreemap.GT(seq), btreemap.Max[int64](), func(_ int64, f knownFile) bool {
		first, found = f, true
		return false
	})
	return first, found
}

func (p *fileIndex) learn(list *control.KeptList) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.history != list.History || p.epoch != list.Epoch || p.byLast.Len() > mostKnownFiles {
		p.byLast.Clear(false)
		p.history, p.epoch = list.History, list.Epoch
	}
	now := time.Now()
	for _, f := range list.Files {
		for old, found := p.above(f.After); found && old.After < f.Last; old, found = p.above(f.After) {
			p.byLast.Delete(old.Last)
		}
		p.byLast.ReplaceOrInsert(f.Last, knownFile{&f, now})
	}
}

func (p *fileIndex) forget(f *control.PlacedFile) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, known, found := p.byLast.Get(f.Last); found && known.ID == f.ID {
		p.byLast.Delete(f.Last)
	}
}

// fileAbove returns the first file with seqs above one, or nil.
func (s *Server) fileAbove(ctx context.Context, state *control.KeptList, after int64) (*control.PlacedFile, error) {
	if f := s.fileIndex.at(state, after); f != nil {
		return f, nil
	}
	if err := s.fileIndex.listing.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.fileIndex.listing.Release(1)
	if f := s.fileIndex.at(state, after); f != nil {
		return f, nil
	}
	list, err := s.list(ctx, model.SeqRange{After: after, Last: control.NoEnd})
	if err != nil {
		return nil, err
	}
	s.fileIndex.learn(list)
	// A file that has lost all its rows is no longer listed, so the list itself must be as free of changes as a file.
	purged := max(list.Purging, list.Purged) > max(lastRowOf(state), state.Purged)
	if list.History != state.History || list.Epoch != state.Epoch || list.Bounds.Redactions.Made != state.Bounds.Redactions.Made || purged {
		return nil, control.ErrKeepingMoved
	} else if len(list.Files) == 0 {
		return nil, nil
	}
	return &list.Files[0], nil
}

// spanRead asks for the rows of some spans, dead or not.
type spanRead struct {
	state *control.KeptList
	spans records.Spans
	// statuses adds the takedowns that stand for redacted rows.
	statuses bool
	wants    func(*records.Page, *jetstream.Row) bool
	// mostBytes bounds the spans' rows, which a stranger may have made up. Memory for them is taken from room.
	mostBytes int64
	room      *semaphore.Weighted
}

// withSpans calls use with the rows, in no order.
func (s *Server) withSpans(ctx context.Context, read *spanRead, use func([]jetstream.Row) error) error {
	reads, err := s.locate(ctx, read)
	if err != nil {
		return err
	}
	const copies = 2 // a row and its page, or the answer
	_, bytes := sizeOf(reads...)
	memory := min(copies*min(bytes, read.mostBytes+parallelReads*readBytes), s.maxMemory/2)
	if err := read.room.Acquire(ctx, memory); err != nil {
		return err
	}
	defer read.room.Release(memory)
	var mu sync.Mutex
	var rows []jetstream.Row
	var taken atomic.Int64
	if err := inParallel(reads, func(e *excerpt) error {
		if taken.Load() > read.mostBytes {
			return ErrTooLarge
		}
		own, size, err := s.rowsOf(ctx, read, *e)
		if taken.Add(size) > read.mostBytes {
			return ErrTooLarge
		}
		mu.Lock()
		defer mu.Unlock()
		rows = append(rows, own...)
		return err
	}); err != nil {
		return err
	}
	return use(rows)
}

// locate returns the pages that can have the rows.
func (s *Server) locate(ctx context.Context, read *spanRead) (reads []excerpt, _ error) {
	const spareFiles = 64 // a span lay in one file when it was indexed
	var files []excerpt
	for later := (model.SeqRange{Last: control.NoEnd}); ; {
		spans := read.spans.Within(later)
		if len(spans) == 0 {
			break
		} else if len(files) > len(read.spans)+spareFiles {
			return nil, ErrTooLarge
		}
		f, err := s.fileAbove(ctx, read.state, max(spans[0].After, later.After))
		if err != nil {
			return nil, err
		} else if f == nil {
			break
		}
		own := *f // which stands for no seq that an earlier one has had, although it may be merged of that one
		own.Share = model.SeqRange{After: max(f.After, later.After), Last: f.Last}
		later.After = f.Last
		if len(spans.Within(own.Share)) > 0 {
			files = append(files, excerpt{file: &own})
		}
	}
	err := inParallel(files, func(e *excerpt) error {
		d, err := s.directory(ctx, e.file)
		if err != nil {
			return s.misplaced(e.file, err)
		}
		made := read.state.Bounds.Redactions.Made
		e.pages = d.Holding(read.spans.Within(e.file.Share), read.statuses && made > 0, e.file.Redactions < made)
		return nil
	})
	for _, e := range files {
		reads = append(reads, readsOf(e.file, e.pages)...)
	}
	return reads, err
}

// misplaced takes the failure to read a file, most often one that has been merged.
func (s *Server) misplaced(f *control.PlacedFile, err error) error {
	if errors.Is(err, ErrUnreadable) {
		s.fileIndex.forget(f)
	}
	return err
}

// rowsOf also gives the size of those that the spans have, wanted or not.
func (s *Server) rowsOf(ctx context.Context, read *spanRead, e excerpt) (rows []jetstream.Row, size int64, err error) {
	sieve := records.Sieve{Keeping: &read.state.Keeping}
	if sieve.Redacted, err = s.redacted(ctx, read.state, e.file.Redactions); err != nil {
		return nil, 0, err
	}
	err = s.misplaced(e.file, s.loadExactly(ctx, &e))
	for i := 0; i < len(e.frames) && err == nil && size <= read.mostBytes; i++ {
		page := &e.pages[i]
		spans := read.spans.Within(model.SeqRange{After: page.First - 1, Last: page.Last})
		err = skim(e.frames[i], func(r *jetstream.Row) {
			if !spans.Have(r.Seq) || !e.shares(r) {
				return
			}
			size += int64(r.Size())
			if !read.wants(page, r) {
				return
			}
			if sieve.Keeps(&e.file.KeptFile, r) {
				rows = append(rows, r.Clone())
			} else if takedown, needed := sieve.Takedown(&e.file.KeptFile, r); needed && read.statuses {
				rows = append(rows, takedown.Clone())
			}
		})
	}
	return rows, size, err
}

// loadExactly is load without the bytes around the pages, by which a store would tell damage. After any failure it is left to load.
func (s *Server) loadExactly(ctx context.Context, e *excerpt) error {
	if e.file.Archived || len(e.pages) > exactPages {
		return s.load(ctx, e)
	}
	first, last := e.pages[0], e.pages[len(e.pages)-1]
	read, err := s.source.ReadScattered(ctx, e.file.ID, e.file.Stores, []segment.Span{{Offset: first.Offset, Length: last.Offset + last.Length - first.Offset}})
	if err != nil || e.take(e.pages, read[0]) != nil {
		e.frames = nil
		return s.load(ctx, e)
	}
	return nil
}

// withSpansBlock is withBlock for a name that has spans.
func (s *Server) withSpansBlock(ctx context.Context, name *records.Name, use func([]jetstream.Row)) error {
	state, err := s.query(ctx, control.KeptQuery{SeqRange: model.SeqRange{After: control.NoEnd, Last: control.NoEnd}})
	if err == nil {
		err = s.admitName(state, name)
	}
	if err != nil {
		return err
	}
	deaths, err := s.deathsFor(ctx, state)
	if err != nil {
		return err
	}
	read := &spanRead{state: state, spans: name.Selection.Spans, statuses: name.Selection.WantsTopic(records.AccountTopic), mostBytes: 4 * records.SpanBytes, room: s.memory}
	read.wants = func(p *records.Page, r *jetstream.Row) bool {
		return name.Selection.MayWant(p) && name.Selection.Wants(p, r)
	}
	since := name.Selection.Since(&state.Keeping)
	return s.withSpans(ctx, read, func(rows []jetstream.Row) (err error) {
		rows = slices.DeleteFunc(rows, func(r jetstream.Row) bool { return r.Seq > name.Tip || len(r.Collection) == 0 && r.Seq <= since })
		slices.SortFunc(rows, bySeq)
		if rows, err = s.dropDead(ctx, rows, deaths, records.Sieve{Keeping: &state.Keeping, AsOf: name.Tip}, name); err == nil {
			use(rows)
		}
		return err
	})
}
