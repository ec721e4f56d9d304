package index

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/internal/system/work"
)

// A run is merged with all after it once it is less than spacing times their size. More means fewer to search, and more merging.
const spacing = 2

// snapshotTime is how long a snapshot outlasts a merge.
const snapshotTime = 10 * time.Second

// Redactions are the accounts of those up to a number, each with its last. They must reach down to the index's own Redactions.
type Redactions struct {
	Made     uint64
	Accounts map[Account]uint64
}

// Merge makes one run of some adjacent ones.
type Merge struct {
	// Erases is set if it has one source, and takes out what redactions cover. The sources of any other are free of those.
	Erases bool

	index      *Index
	sources    []*Run
	redactions Redactions
}

// NextMerge returns one that is due, or nil. Several can be under way, and each must be run.
func (x *Index) NextMerge(redactions Redactions) *Merge {
	x.mu.Lock()
	defer x.mu.Unlock()
	m := &Merge{index: x, redactions: redactions}
	for r := range x.now.runs {
		if !x.merging[r] && r.clean.Load() < redactions.Made {
			m.sources, m.Erases = []*Run{r}, true
			break
		}
	}
	for _, due := range []func([]*Run) []*Run{x.spilling, crowded} {
		for idle := range x.idle {
			if m.sources == nil {
				m.sources = due(idle)
			}
		}
	}
	if m.sources == nil {
		return nil
	}
	for _, r := range m.sources {
		x.merging[r] = true
	}
	return m
}

// idle yields the runs that lie side by side, and are in no merge.
func (x *Index) idle(yield func([]*Run) bool) {
	for _, runs := range x.now.series {
		for len(runs) > 0 {
			end := 0
			for end < len(runs) && !x.merging[runs[end]] {
				end++
			}
			if !yield(runs[:end]) {
				return
			}
			runs = runs[min(end+1, len(runs)):]
		}
	}
}

// spilling returns adjacent runs in memory that are too large to stay there. They come first, since no file is read until they are written.
func (x *Index) spilling(runs []*Run) []*Run {
	from, size := 0, int64(0)
	for i, r := range runs {
		if r.file == nil {
			size += r.size()
		} else if size > x.runBytes {
			return runs[from:i]
		} else {
			from, size = i+1, 0
		}
	}
	if size > x.runBytes {
		return runs[from:]
	}
	return nil
}

func crowded(runs []*Run) (sources []*Run) {
	var later int64
	for i := len(runs) - 1; i >= 0; i-- {
		size := runs[i].size()
		if i < len(runs)-1 && size <= spacing*later {
			sources = runs[i:]
		}
		later += size
	}
	return sources
}

// IsQuick reports that it needs no disk.
func (m *Merge) IsQuick() bool {
	return m.size() <= m.index.runBytes && !slices.ContainsFunc(m.sources, func(r *Run) bool { return r.file != nil })
}

func (m *Merge) size() (size int64) {
	for _, r := range m.sources {
		size += r.size()
	}
	return size
}

// Run leaves the index as it was if it fails.
func (m *Merge) Run(ctx context.Context) error {
	x := m.index
	merged, err := m.result(ctx)
	for _, r := range m.sources {
		if merged != nil && merged != r { // before the index says that their accounts are gone
			err = errors.Join(err, r.remove(snapshotTime))
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, r := range m.sources {
		delete(x.merging, r)
	}
	if merged != nil {
		series := &x.now.series[seriesOf(merged.Seqs)]
		from := slices.Index(*series, m.sources[0])
		*series = slices.Concat((*series)[:from], []*Run{merged}, (*series)[from+len(m.sources):])
	}
	return err
}

func (m *Merge) result(ctx context.Context) (*Run, error) {
	first, last := m.sources[0], m.sources[len(m.sources)-1]
	if m.Erases {
		touched, err := m.touches(first)
		if err != nil {
			return nil, err
		} else if !touched {
			first.clean.Store(m.redactions.Made)
			return first, nil
		}
	}
	w := &writer{footer: footer{Seqs: model.SeqRange{After: first.Seqs.After, Last: last.Seqs.Last}, Redactions: m.redactions.Made}}
	if m.IsQuick() {
		data := bytes.NewBuffer(make([]byte, 0, m.size()))
		if err := m.write(ctx, w, data); err != nil {
			return nil, err
		}
		return newRun(w.footer, bytes.NewReader(data.Bytes())), nil
	}
	usage, err := vfs.Default.GetDiskUsage(m.index.dir)
	if err != nil {
		return nil, err
	} else if 2*m.size() > int64(usage.AvailBytes)-volume.Reserve(int64(usage.TotalBytes)) { // others need that room more
		return nil, syscall.ENOSPC
	}
	path := filepath.Join(m.index.dir, fmt.Sprintf("%d-%d-%d%s", w.Seqs.After, w.Seqs.Last, w.Redactions, runSuffix))
	if err := volume.Replace(path, func(file io.Writer) error { return m.write(ctx, w, file) }); err != nil {
		return nil, err
	}
	return openRun(path)
}

func (m *Merge) touches(r *Run) (bool, error) {
	var c cursor
	c.open(r)
	for account, number := range m.redactions.Accounts {
		if number > r.clean.Load() && c.seek(appendPath(nil, account, "", "")) && c.account() == account {
			return true, nil
		}
	}
	return false, c.err
}

// write gives its slot for a core up whenever it may wait for the disk.
func (m *Merge) write(ctx context.Context, w *writer, out io.Writer) error {
	const stepEntries = 1024
	slot := work.Enter(work.Replay)
	defer func() { slot.Leave() }()
	buffer := bufio.NewWriterSize(asideWriter{out, &slot}, int(min(m.size()+1, bufferBytes)))
	w.out = buffer
	var live []*cursor
	all := make([]cursor, len(m.sources))
	for i, r := range m.sources {
		all[i].open(r)
		if r.file != nil {
			all[i].data = &readAhead{file: r.file, slot: &slot}
		}
		if all[i].next() {
			live = append(live, &all[i])
		}
	}
	for moved := 1; len(live) > 0; moved++ {
		c := slices.MinFunc(live, func(a, b *cursor) int { return compare(&a.entry, &b.entry) })
		if !m.move(c, w) {
			live = slices.DeleteFunc(live, func(other *cursor) bool { return other == c })
		}
		if moved%stepEntries != 0 {
			continue
		}
		slot = slot.Renew()
		if err := cmp.Or(ctx.Err(), w.err); err != nil {
			return err
		}
	}
	w.endBlock()
	w.writeFooter()
	err := buffer.Flush()
	for i := range all {
		err = cmp.Or(all[i].err, err)
	}
	return err
}

// move writes a cursor's entry, and reports whether that has another.
//
// Of a redacted account it leaves only the seqs at which the files have a status. Those include the takedowns that stand for its deletes and syncs.
func (m *Merge) move(c *cursor, w *writer) (more bool) {
	account := c.account()
	if !m.Erases || m.redactions.Accounts[account] <= c.run.clean.Load() {
		w.add(&c.entry)
		return c.next()
	}
	var seqs []int64
	for more = true; more && c.account() == account; more = c.next() {
		if topic := string(c.topic()); c.kind == Delete || topic == records.AccountTopic || topic == records.SyncTopic {
			seqs = append(seqs, c.seq)
		}
	}
	slices.Sort(seqs)
	status := entry{path: appendPath(nil, account, records.AccountTopic, singles), units: 1}
	for _, status.seq = range slices.Backward(seqs) {
		w.add(&status)
	}
	return more
}

const bufferBytes = 256 << 10

type asideWriter struct {
	out  io.Writer
	slot *work.Slot
}

func (w asideWriter) Write(data []byte) (n int, err error) {
	w.slot.Aside(func() { n, err = w.out.Write(data) })
	return n, err
}

// readAhead is for reads that follow one another.
type readAhead struct {
	file io.ReaderAt
	slot *work.Slot
	rest []byte
	room [bufferBytes]byte
}

func (r *readAhead) ReadAt(data []byte, offset int64) (n int, err error) {
	if len(r.rest) < len(data) {
		r.slot.Aside(func() { n, err = r.file.ReadAt(r.room[:], offset) })
		r.rest = r.room[:n]
		if n < len(data) {
			return 0, err
		}
	}
	n = copy(data, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
