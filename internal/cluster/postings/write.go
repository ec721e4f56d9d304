package postings

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"driftwood.example/driftwood/internal/cluster/codec"
)

const pageBytes = 4 << 10

// Writer builds a table. A page has the base, with a lowest bit for Notes, and then for each posting its steps
// from the last key and from the last number of that key, or the base, and its note.
type Writer struct {
	// Base should be just below the lowest number, since the distances from it are stored.
	Base  int64
	Notes bool

	table Table
	data  []byte
	start int // of the open page
	last  Posting

	spread []Posting
}

// Add takes postings whose keys are above all before them. It sorts them, and leaves out repeats.
func (w *Writer) Add(list []Posting) {
	for _, p := range slices.Compact(w.sorted(list)) {
		if len(w.data) == w.start {
			w.table, w.last = append(w.table, Page{First: p.Key, Offset: uint32(w.start)}), Posting{Key: p.Key, At: w.Base}
			w.data = binary.AppendUvarint(w.data, uint64(w.Base)<<1)
			if w.Notes {
				w.data[w.start] |= 1
			}
		}
		if p.Key != w.last.Key {
			w.last.At = w.Base
		}
		w.data = binary.AppendUvarint(binary.AppendUvarint(w.data, uint64(p.Key-w.last.Key)), uint64(p.At-w.last.At))
		if w.Notes {
			w.data = binary.AppendUvarint(w.data, uint64(p.Note))
		}
		w.last = p
		if len(w.data)-w.start >= pageBytes {
			w.endPage()
		}
	}
}

// sorted first deals the postings into a bin for each range of keys. Those are hashes, so few share one.
func (w *Writer) sorted(list []Posting) []Posting {
	lowest, highest := uint32(math.MaxUint32), uint32(0)
	for _, p := range list {
		lowest, highest = min(lowest, p.Key), max(highest, p.Key)
	}
	binBits := bits.Len(uint(len(list) / 2))
	shift, ends := max(bits.Len32(highest-lowest)-binBits, 0), make([]int32, 1<<binBits+1)
	for _, p := range list {
		ends[(p.Key-lowest)>>shift+1]++
	}
	for bin := range ends[1:] {
		ends[bin+1] += ends[bin]
	}
	w.spread = slices.Grow(w.spread[:0], len(list))[:len(list)]
	for _, p := range list {
		end := &ends[(p.Key-lowest)>>shift]
		w.spread[*end], *end = p, *end+1
	}
	var start int32
	for _, end := range ends {
		if end-start > 1 {
			slices.SortFunc(w.spread[start:end], Compare)
		}
		start = end
	}
	return w.spread
}

func (w *Writer) endPage() {
	w.data = codec.AppendChecksum(w.data, w.start)
	w.table[len(w.table)-1].Length, w.start = uint32(len(w.data)-w.start), len(w.data)
}

// Finish returns the table, as if it began its file, and its bytes.
func (w *Writer) Finish() (Table, []byte) {
	if len(w.data) > w.start {
		w.endPage()
	}
	return w.table, w.data
}

// mergeStep is the range of keys that is in memory at once.
const mergeStep = 1 << 22

// Merge adds the postings of other tables that keep accepts, and may give a note. It calls pause after each short step.
func (w *Writer) Merge(sources []*Reader, keep func(*Posting) bool, pause func()) error {
	more := make([]bool, len(sources))
	for i, r := range sources {
		more[i] = r.Next()
	}
	var list []Posting
	for end := uint64(mergeStep); end <= 1<<32; end, list = end+mergeStep, list[:0] {
		for i, r := range sources {
			for ; more[i] && uint64(r.Key) < end; more[i] = r.Next() {
				if keep(&r.Posting) {
					list = append(list, r.Posting)
				}
			}
			if r.Err != nil {
				return r.Err
			}
		}
		w.Add(list)
		pause()
	}
	return nil
}
