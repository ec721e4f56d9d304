package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A run is its blocks, its footer, and the size of that in eight bytes. Each but the last ends with its checksum.
// A block has for each entry how much of the path before it repeats, the rest, the step from that one's seq, and its size and kind.
const blockBytes = 2 << 10

// ErrDamaged means that the index has to be made again.
var ErrDamaged = errors.New("the index of kept records is damaged")

// ErrOutdated means that a snapshot's runs were merged some time ago. The next one will do.
var ErrOutdated = errors.New("the index of kept records has changed meanwhile")

type footer struct {
	Seqs model.SeqRange
	// Redactions is how many it was free of when it was written.
	Redactions uint64
	// OnlyStretches spares a search for anything else.
	OnlyStretches bool
	// These have each block's first account, and its end.
	Firsts []Account
	Ends   []int64
}

// Run has the entries of some seqs, in order. They never change.
type Run struct {
	footer
	data io.ReaderAt
	file *os.File // nil if it is in memory
	path string
	// clean is how many redactions it is known to be free of.
	clean atomic.Uint64
}

func (r *Run) size() int64 { return r.start(len(r.Ends)) }

func (r *Run) start(block int) int64 {
	if block == 0 {
		return 0
	}
	return r.Ends[block-1]
}

// Finish returns the run of a draft that has every row of some seqs, but for those that so many redactions cover.
// It calls pause after each short step.
func (d *Draft) Finish(seqs model.SeqRange, redactions uint64, pause func()) *Run {
	d.putStretches()
	var bins [256][]*entry
	for i := range d.entries {
		e := &d.entries[i]
		bins[e.path[0]] = append(bins[e.path[0]], e)
	}
	var data bytes.Buffer
	w := writer{out: &data, footer: footer{Seqs: seqs, Redactions: redactions}}
	for _, bin := range bins {
		slices.SortFunc(bin, compare)
		for _, e := range bin {
			w.add(e)
		}
		pause()
	}
	w.endBlock()
	return newRun(w.footer, bytes.NewReader(data.Bytes()))
}

func newRun(f footer, data io.ReaderAt) *Run {
	r := &Run{footer: f, data: data}
	r.clean.Store(f.Redactions)
	return r
}

func openRun(path string) (*Run, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f, err := readFooter(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r := newRun(f, file)
	r.file, r.path = file, path
	return r, nil
}

func readFooter(file *os.File) (f footer, _ error) {
	var last [8]byte
	info, err := file.Stat()
	if err != nil {
		return f, err
	}
	end := info.Size() - int64(len(last))
	_, err = file.ReadAt(last[:], max(end, 0))
	size := binary.LittleEndian.Uint64(last[:])
	if err != nil || size > uint64(end) {
		return f, ErrDamaged
	}
	data := make([]byte, size)
	_, err = file.ReadAt(data, end-int64(size))
	data, sound := codec.CutChecksum(data)
	if err != nil || !sound || codec.Unmarshal(data, &f) != nil {
		return f, ErrDamaged
	}
	return f, nil
}

// remove lets the snapshots that have the run read it for some time more. They then fail with ErrOutdated.
func (r *Run) remove(grace time.Duration) error {
	if r.file == nil {
		return nil
	}
	time.AfterFunc(grace, r.close)
	return os.Remove(r.path)
}

func (r *Run) close() {
	if r.file != nil {
		_ = r.file.Close() // it was only read
	}
}

// writer takes entries in order, and keeps its first error.
type writer struct {
	footer
	out   io.Writer
	err   error
	block []byte
	path  []byte // of the last entry in the block
	seq   int64
	size  int64
}

func (w *writer) add(e *entry) {
	isFirst := len(w.Firsts) == 0
	if len(w.block) == 0 {
		w.Firsts, w.path, w.seq = append(w.Firsts, e.account()), w.path[:0], 0
	}
	shared := 0
	for shared < min(len(w.path), len(e.path)) && w.path[shared] == e.path[shared] {
		shared++
	}
	b := appendText(binary.AppendUvarint(w.block, uint64(shared)), e.path[shared:])
	b = binary.AppendUvarint(binary.AppendVarint(b, e.seq-w.seq), uint64(e.units)<<kindBits|uint64(e.kind))
	if e.kind == stretch {
		b = appendText(binary.AppendUvarint(binary.AppendUvarint(b, uint64(e.rows)), uint64(e.lastSeq-e.seq)), e.highestKey)
	}
	w.OnlyStretches = e.kind == stretch && (w.OnlyStretches || isFirst)
	w.block, w.path, w.seq = b, append(w.path[:shared], e.path[shared:]...), e.seq
	if len(w.block) >= blockBytes {
		w.endBlock()
	}
}

func appendText(dst, text []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func (w *writer) endBlock() {
	if len(w.block) > 0 {
		w.block = codec.AppendChecksum(w.block, 0)
		w.write(w.block)
		w.Ends, w.block = append(w.Ends, w.size), w.block[:0]
	}
}

func (w *writer) writeFooter() {
	data := codec.AppendChecksum(codec.Marshal(&w.footer), 0)
	w.write(binary.LittleEndian.AppendUint64(data, uint64(len(data))))
}

func (w *writer) write(data []byte) {
	w.size += int64(len(data))
	if w.err == nil {
		_, w.err = w.out.Write(data)
	}
}

// cursor reads a run. Its entry is good until it moves. After an error it has no more.
type cursor struct {
	entry
	err   error
	run   *Run
	data  io.ReaderAt
	block int
	// whole is the block, and rest is what follows the entry there.
	whole, rest, room []byte
}

func (c *cursor) open(r *Run) { c.run, c.data, c.block, c.whole, c.rest = r, r.data, -1, nil, nil }

// load goes to just before a block's first entry.
func (c *cursor) load(block int) bool {
	if c.err != nil || block < 0 || block >= len(c.run.Ends) {
		return false
	}
	if block != c.block {
		start := c.run.start(block)
		size := int(c.run.Ends[block] - start)
		c.room = slices.Grow(c.room[:0], size)[:size]
		_, err := c.data.ReadAt(c.room, start)
		whole, sound := codec.CutChecksum(c.room)
		if errors.Is(err, os.ErrClosed) {
			c.err, whole = ErrOutdated, nil
		} else if err != nil || !sound {
			c.err, whole = fmt.Errorf("%w, at the seqs above %d", ErrDamaged, c.run.Seqs.After), nil
		}
		c.block, c.whole = block, whole
	}
	c.rest, c.seq = c.whole, 0
	return c.err == nil
}

// next moves to the next entry, and reports whether there is one.
func (c *cursor) next() bool { return c.nextInBlock() || c.load(c.block+1) && c.nextInBlock() }

// nextInBlock trusts the block, which has its checksum.
func (c *cursor) nextInBlock() bool {
	if len(c.rest) == 0 {
		return false
	}
	shared := c.number()
	c.path = append(c.path[:shared], c.text()...)
	step, width := binary.Varint(c.rest)
	c.seq, c.rest = c.seq+step, c.rest[width:]
	packed := c.number()
	c.units, c.kind, c.rows, c.lastSeq = packed>>kindBits, Kind(packed%(1<<kindBits)), 0, 0
	if c.kind == stretch {
		c.rows = c.number()
		c.lastSeq = c.seq + c.number()
		c.highestKey = c.text()
	}
	return true
}

func (c *cursor) number() int64 {
	n, width := uint64(c.rest[0]), 1
	if n >= 0x80 {
		n, width = binary.Uvarint(c.rest)
	}
	c.rest = c.rest[width:]
	return int64(n)
}

func (c *cursor) text() []byte {
	length := c.number()
	text := c.rest[:length]
	c.rest = c.rest[length:]
	return text
}

// blockBefore returns the last block that begins below a path, or -1. It reads only those that begin with the path's account.
func (c *cursor) blockBefore(path []byte) int {
	account := Account(binary.BigEndian.Uint64(path))
	low, _ := slices.BinarySearch(c.run.Firsts, account)
	own := sort.Search(len(c.run.Firsts)-low, func(i int) bool { return c.run.Firsts[low+i] > account })
	return low - 1 + sort.Search(own, func(i int) bool { return !c.load(low+i) || !c.nextInBlock() || bytes.Compare(c.path, path) >= 0 })
}

// seek moves to the first entry that is not below a path, and reports whether there is one.
func (c *cursor) seek(path []byte) bool {
	if !c.load(max(c.blockBefore(path), 0)) {
		return false
	}
	for c.next() {
		if bytes.Compare(c.path, path) >= 0 {
			return true
		}
	}
	return false
}

// skipTo is seek for a path above the entry's, which may be near.
func (c *cursor) skipTo(path []byte) bool {
	isFar := c.block+1 < len(c.run.Firsts) && c.run.Firsts[c.block+1] < Account(binary.BigEndian.Uint64(path))
	for !isFar && c.nextInBlock() {
		if bytes.Compare(c.path, path) >= 0 {
			return true
		}
	}
	return c.seek(path)
}
