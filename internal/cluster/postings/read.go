package postings

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"driftwood.example/driftwood/internal/cluster/codec"
)

// ErrCorrupt reports bytes that are not what was written.
var ErrCorrupt = errors.New("a page of an index is damaged")

// Reader goes through a table in order.
type Reader struct {
	Posting // the current one
	Err     error

	pages      Table
	data, page []byte
	base       int64
	notes      bool
}

// Read takes the bytes of the table's Range.
func (t Table) Read(data []byte) *Reader { return &Reader{pages: t, data: data} }

// Next moves to the next posting. It reports false at the end, and at damage.
func (r *Reader) Next() bool {
	for len(r.page) == 0 {
		if len(r.pages) == 0 || r.Err != nil {
			return false
		}
		r.open()
	}
	if step := r.number(); step > 0 {
		r.Key, r.At = r.Key+uint32(step), r.base
	}
	r.At, r.Note = r.At+r.number(), 0
	if r.notes {
		r.Note = uint32(r.number())
	}
	return r.Err == nil
}

// skipBelow passes over the postings of the lower keys that follow in the page, and decodes only those keys. It leaves the last few, and any damage, to Next.
func (r *Reader) skipBelow(key uint32) {
	const word, lastBytes = 8, 0x8080808080808080
	page, at := r.page, r.Key
	for len(page) >= 3*word {
		head := binary.LittleEndian.Uint64(page)
		width := bits.TrailingZeros64(^head&lastBytes)/8 + 1
		head &= 1<<(8*width) - 1
		step := head&0x7f | head>>1&(0x7f<<7) | head>>2&(0x7f<<14) | head>>3&(0x7f<<21) | head>>4&(0x7f<<28)
		if width > binary.MaxVarintLen32 || uint64(at)+step >= uint64(key) {
			break
		}
		ends := ^binary.LittleEndian.Uint64(page[width:]) & lastBytes
		if r.notes {
			ends &= ends - 1
		}
		if ends == 0 {
			break
		}
		page, at = page[width+bits.TrailingZeros64(ends)/8+1:], at+uint32(step)
	}
	r.page, r.Key = page, at
}

func (r *Reader) open() {
	length := min(int(r.pages[0].Length), len(r.data))
	r.page, _ = codec.CutChecksum(r.data[:length]) // a damaged one has no base
	first := r.number()
	r.base, r.notes = first>>1, first&1 != 0
	r.Posting, r.pages, r.data = Posting{Key: r.pages[0].First, At: r.base}, r.pages[1:], r.data[length:]
}

func (r *Reader) number() int64 {
	n, width := binary.Uvarint(r.page)
	if width <= 0 {
		r.page, r.Err = nil, ErrCorrupt
		return 0
	}
	r.page = r.page[width:]
	return int64(n)
}

// Search visits the postings of keys, which are sorted, given the bytes of the table's Range.
func (t Table) Search(data []byte, keys []uint32, visit func(Posting)) error {
	for i, page := range t {
		passed, _ := slices.BinarySearch(keys, page.First)
		r, rest := t[i:i+1].Read(data), keys[passed:]
		data = data[min(int(page.Length), len(data)):]
		for len(rest) > 0 && (i+1 == len(t) || rest[0] <= t[i+1].First) && r.Next() {
			for len(rest) > 0 && rest[0] < r.Key {
				rest = rest[1:]
			}
			if len(rest) > 0 && rest[0] == r.Key {
				visit(r.Posting)
			} else if len(rest) > 0 {
				r.skipBelow(rest[0])
			}
		}
		if r.Err != nil {
			return r.Err
		}
	}
	return nil
}
