// Package backfill keeps every record of some collections. It serves them as Jetstream's archive does, and looks them up by account.
//
// One store is the Keeper. It imports the repositories that exist, follows the log, and merges and erases the files
// that come of both. Each of its steps is one change that the sequencer applies only to the state that it was based on,
// so a second keeper can waste work but do no harm. Every node is a Server. The live feed waits for neither.
package backfill

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	cachedDirectories, parallelReads = 1 << 16, 16
	// A list counts as one more query for each filesPerQuery.
	queriesPerSecond, filesPerQuery = 2000, 16
)

// Files reads from the stores or the archive, as rewrite.Source does.
type Files interface {
	ReadSegment(ctx context.Context, s *model.Segment, stores []model.NodeID, offset, length uint32) ([]byte, error)
}

// library reads kept files. It is safe for concurrent use.
type library struct {
	control     *control.Client
	net         *rpc.Network
	files       Files
	directories *lru.Cache[model.ExtentID, *records.Directory]
	room        atomic.Int64 // for more directories
	queries     *rate.Limiter
	redactions  atomic.Pointer[redactions]
}

func newLibrary(leader *control.Client, net *rpc.Network, files Files, memory int64) *library {
	l := &library{control: leader, net: net, files: files, queries: rate.NewLimiter(queriesPerSecond, queriesPerSecond/10)}
	l.room.Store(memory)
	l.directories, _ = lru.NewWithEvict(cachedDirectories, func(_ model.ExtentID, d *records.Directory) { l.room.Add(d.Memory()) }) // fails only for a size below 1
	return l
}

// list gives no files for the zero range.
func (l *library) list(ctx context.Context, seqs model.SeqRange) (*control.KeptList, error) {
	return l.query(ctx, control.KeptQuery{SeqRange: seqs})
}

// query waits its turn, since the leader also orders the feed.
func (l *library) query(ctx context.Context, q control.KeptQuery) (*control.KeptList, error) {
	if err := l.queries.Wait(ctx); err != nil {
		return nil, err
	}
	list, err := control.CallOrGiveUp(ctx, l.control, control.ListKept, &q)
	if err == nil {
		l.queries.ReserveN(time.Now(), len(list.Files)/filesPerQuery)
	}
	return list, err
}

// listedThrough is the seq up to which a list has every file of a range.
func listedThrough(list *control.KeptList, seqs model.SeqRange) int64 {
	if len(list.Files) == control.MaxKeptListed {
		return list.Files[len(list.Files)-1].Share.Last
	}
	return seqs.Last
}

func (l *library) read(ctx context.Context, f *control.PlacedFile, offset, length uint32, check func([]byte) error) ([]byte, error) {
	data, err := l.files.ReadSegment(ctx, new(f.Object()), f.Stores, offset, length)
	if err == nil {
		err = check(data)
	}
	if err != nil {
		return nil, l.inFile(ctx, f, err)
	}
	return data, nil
}

func (l *library) directory(ctx context.Context, f *control.PlacedFile) (*records.Directory, error) {
	d, cached := l.directories.Get(f.ID)
	if cached {
		return d, nil
	}
	if _, err := l.read(ctx, f, 0, f.HeadSize, func(head []byte) (err error) {
		d, err = records.ParseDirectory(head, f.Size)
		return err
	}); err != nil {
		return nil, err
	}
	if known, _ := l.directories.ContainsOrAdd(f.ID, d); !known {
		l.room.Add(-d.Memory())
	}
	for l.room.Load() < 0 && l.directories.Len() > 0 {
		l.directories.RemoveOldest()
	}
	return d, nil
}

// excerpt is some pages of a file, and their frames once those are read.
type excerpt struct {
	file    *control.PlacedFile
	omitted []string
	pages   []records.Page
	frames  [][]byte
}

func inParallel(excerpts []excerpt, step func(*excerpt) error) error {
	if len(excerpts) == 1 {
		return step(&excerpts[0])
	}
	var steps errgroup.Group
	steps.SetLimit(parallelReads)
	for i := range excerpts {
		steps.Go(func() error { return step(&excerpts[i]) })
	}
	return steps.Wait()
}

// find returns an excerpt of each file.
func (l *library) find(ctx context.Context, files []control.PlacedFile, wanted func(*records.Page) bool) ([]excerpt, error) {
	excerpts := make([]excerpt, len(files))
	for i := range files {
		excerpts[i].file = &files[i]
	}
	return excerpts, inParallel(excerpts, func(e *excerpt) error {
		d, err := l.directory(ctx, e.file)
		if err == nil {
			e.omitted, e.pages = d.Omitted, d.Select(e.file.Share, wanted)
		}
		return err
	})
}

func (l *library) keys(ctx context.Context, f *control.PlacedFile) (records.Keys, error) {
	d, err := l.directory(ctx, f)
	if err != nil || d.Keys == f.Size {
		return nil, err
	}
	return l.read(ctx, f, d.Keys, f.Size-d.Keys, func(keys []byte) error { return d.CheckKeys(keys) })
}

// load reads adjacent pages together.
func (l *library) load(ctx context.Context, e *excerpt) error {
	for rest := e.pages; len(rest) > 0; {
		run, length := 0, uint32(0)
		for ; run < len(rest) && rest[run].Offset == rest[0].Offset+length; run++ {
			length += rest[run].Length
		}
		if _, err := l.read(ctx, e.file, rest[0].Offset, length, func(data []byte) error { return e.take(rest[:run], data) }); err != nil {
			return err
		}
		rest = rest[run:]
	}
	return nil
}

// take adds the frames of adjacent pages, and checks them.
func (e *excerpt) take(pages []records.Page, data []byte) (err error) {
	for _, p := range pages {
		e.frames, err, data = append(e.frames, data[:p.Length]), cmp.Or(err, p.Check(data[:p.Length])), data[p.Length:]
	}
	return err
}

// walk visits all that some pages have within some seqs, dead or not. It holds one file's pages at a time.
func (l *library) walk(ctx context.Context, seqs model.SeqRange, wanted func(*records.Page) bool, visit func(*jetstream.Row)) error {
	for seqs.After < seqs.Last {
		list, err := l.list(ctx, seqs)
		if err != nil {
			return err
		}
		excerpts, err := l.find(ctx, list.Files, wanted)
		for i := 0; i < len(excerpts) && err == nil; i++ {
			err = l.eachRowOf(ctx, excerpts[i], visit)
		}
		if err != nil {
			return err
		}
		seqs.After = listedThrough(list, seqs)
	}
	return nil
}

func (l *library) eachRowOf(ctx context.Context, e excerpt, visit func(*jetstream.Row)) error {
	err := l.load(ctx, &e)
	for i := 0; i < len(e.frames) && err == nil; i++ {
		err = eachRow(e.frames[i], nil, func(r *jetstream.Row) {
			if e.shares(r) {
				visit(r)
			}
		})
	}
	return err
}

func (e *excerpt) shares(r *jetstream.Row) bool {
	return r.Seq > e.file.Share.After && r.Seq <= e.file.Share.Last
}

// eachRow decodes a page in its turn for a core.
func eachRow(frame []byte, pages jetstream.Packed, visit func(*jetstream.Row)) error {
	defer work.Enter(work.Replay).Leave()
	rows, err := pages.ReadPage(frame)
	if err != nil {
		return err
	}
	for r := range rows {
		visit(r)
	}
	return nil
}

// skim is eachRow for a caller that copies what it keeps.
func skim(frame []byte, visit func(*jetstream.Row)) error {
	defer work.Enter(work.Replay).Leave()
	return jetstream.SkimBlock(frame, visit)
}

// redactions has the accounts of those above after, up to made. It is never modified.
type redactions struct {
	history, after, made uint64
	accounts             map[string]uint64
}

// redacted returns at least the accounts of a list's redactions above some number.
func (l *library) redacted(ctx context.Context, list *control.KeptList, after uint64) (map[string]uint64, error) {
	made, r := list.Bounds.Redactions.Made, redactions{list.History, after, after, map[string]uint64{}}
	if after >= made {
		return nil, nil
	}
	if known := l.redactions.Load(); known != nil && known.history == r.history && known.after <= after && known.made > after {
		if known.made >= made {
			return known.accounts, nil
		}
		r = *known
		r.accounts = maps.Clone(r.accounts)
	}
	for r.made < made {
		page, err := control.CallOrGiveUp(ctx, l.control, control.ListRedactions, new(r.made))
		if err != nil || len(*page) == 0 {
			return nil, errors.Join(errors.New("the redactions cannot be read"), err)
		}
		for _, redaction := range *page {
			for _, did := range redaction.DIDs {
				r.accounts[did] = redaction.Number
			}
			r.made = redaction.Number
		}
	}
	l.redactions.Store(&r)
	return r.accounts, nil
}
