// Package rowfile is an immutable file of rows in the order of their DIDs, in which one read of one page finds a row.
// It caches nothing but its index, of 12 bytes a page: the kernel holds the pages, also while the process restarts.
//
// A file is blocks, of which the last is the index. A block is a checksum, a length and a body, padded to whole pages.
// Each row in a body has: how much of the key before it its own begins with; the rest of that; the number of its
// label, or 0; and the rest of the row. A label is the text with which a row begins, if many do: its host's name.
package rowfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"driftwood.example/driftwood/internal/cluster/codec"
)

const (
	pageBytes   = 4 << 10
	headerBytes = 8
	// runPages is how many are written, or read in order, at a time.
	runPages = 64
)

// ErrDamaged means that a file is not as it was written.
var ErrDamaged = errors.New("a file of accounts is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Ref is what it takes to open a file.
type Ref struct {
	ID           uint64 // no other file has it, on any node
	Index, Pages uint32 // the index's first page, and the end
}

// Suffix ends every file's name.
const Suffix = ".rows"

func (r Ref) Name() string { return fmt.Sprintf("%016x%s", r.ID, Suffix) }

func (r Ref) Bytes() int64 { return int64(r.Pages) * pageBytes }

// checksum also tells a block that is sound, but belongs elsewhere.
func (r Ref) checksum(page uint32, data []byte) uint32 {
	return crc32.Update(uint32(r.ID)+page, castagnoli, data)
}

func (r Ref) damaged(page uint32) error {
	return fmt.Errorf("%w: %s at byte %d", ErrDamaged, r.Name(), int64(page)*pageBytes)
}

type index struct {
	labels []string // each with its length before it
	places []uint64 // of each block's first key
	ends   []uint32 // the page after each block
}

func (x *index) pack(p *codec.Packer) {
	codec.Length(p, &x.labels)
	for i := range x.labels {
		p.Text(&x.labels[i])
	}
	codec.Length(p, &x.places)
	for i := range x.places {
		codec.Number(p, &x.places[i])
	}
	codec.Length(p, &x.ends)
	for i := range x.ends {
		codec.Number(p, &x.ends[i])
	}
}

func (x *index) start(block int) uint32 {
	if block == 0 {
		return 0
	}
	return x.ends[block-1]
}

// File is safe for concurrent use.
type File struct {
	Ref
	index
	source io.ReaderAt
}

// Open reads a file's index.
func Open(source io.ReaderAt, ref Ref) (*File, error) {
	f := &File{Ref: ref, source: source}
	pages, err := f.read(nil, ref.Index, ref.Pages)
	if err != nil {
		return nil, err
	}
	body, err := f.body(ref.Index, pages)
	if err != nil {
		return nil, err
	}
	p := codec.Unpacking(body)
	f.pack(&p)
	if p.End() != nil || len(f.places) != len(f.ends) || !slices.IsSorted(f.ends) || f.start(len(f.ends)) != ref.Index {
		return nil, f.damaged(ref.Index)
	}
	return f, nil
}

func (f *File) read(reuse []byte, from, to uint32) ([]byte, error) {
	size := int(to-from) * pageBytes
	pages := slices.Grow(reuse[:0], size)[:size]
	n, err := f.source.ReadAt(pages, int64(from)*pageBytes)
	switch {
	case n == size:
		return pages, nil
	case errors.Is(err, io.EOF):
		return nil, f.damaged(from)
	}
	return nil, err
}

// body checks the block with which pages begin.
func (f *File) body(page uint32, pages []byte) ([]byte, error) {
	if len(pages) >= headerBytes {
		end := headerBytes + int(binary.LittleEndian.Uint32(pages[4:]))
		if end <= len(pages) && binary.LittleEndian.Uint32(pages) == f.checksum(page, pages[4:end]) {
			return pages[headerBytes:end], nil
		}
	}
	return nil, f.damaged(page)
}

// Reader has the buffers of one goroutine. What it returns is valid until its next use.
type Reader struct {
	pages, key, row []byte
	label           uint64
	rest            []byte // of the row
}

// next takes a row off a body.
func (r *Reader) next(f *File, body []byte) (_ []byte, ok bool) {
	shared, n := binary.Uvarint(body)
	if n <= 0 || shared > uint64(len(r.key)) {
		return nil, false
	}
	suffix, body, ok := CutField(body[n:])
	r.key = append(r.key[:shared], suffix...)
	if r.label, n = binary.Uvarint(body); !ok || n <= 0 || r.label > uint64(len(f.labels)) {
		return nil, false
	}
	r.rest, body, ok = CutField(body[n:])
	return body, ok
}

func (r *Reader) whole(f *File) []byte {
	if r.label == 0 {
		return r.rest
	}
	r.row = append(append(r.row[:0], f.labels[r.label-1]...), r.rest...)
	return r.row
}

// blocksFor returns the blocks that may have a key. That is one, unless keys share a place.
func (f *File) blocksFor(key []byte) (from, to int) {
	place := Place(key)
	from, shared := slices.BinarySearch(f.places, place)
	to = from
	if shared {
		to, _ = slices.BinarySearch(f.places, place+1)
	}
	return max(from-1, 0), to
}

// Get returns a key's row, or nil.
func (r *Reader) Get(f *File, key []byte) (_ []byte, err error) {
	for from, to := f.blocksFor(key); from < to; {
		block := (from + to) / 2
		page := f.start(block)
		if r.pages, err = f.read(r.pages, page, f.ends[block]); err != nil {
			return nil, err
		}
		body, err := f.body(page, r.pages)
		if err != nil {
			return nil, err
		}
		for len(body) > 0 && to > block {
			var ok bool
			if body, ok = r.next(f, body); !ok {
				return nil, f.damaged(page)
			}
			switch bytes.Compare(r.key, key) {
			case 0:
				return r.whole(f), nil
			case 1:
				to = block
			default:
				from = block + 1
			}
		}
	}
	return nil, nil
}

// Visit is given rows in order, until it returns false. Its arguments are valid only during the call.
type Visit = func(key, row []byte) (more bool, err error)

// Scan visits the rows from a key on.
func (f *File) Scan(from []byte, visit Visit) (err error) {
	var r Reader
	var ahead []byte
	for block, _ := f.blocksFor(from); block < len(f.ends); block++ {
		page, end := f.start(block), f.ends[block]
		if len(ahead) == 0 {
			if r.pages, err = f.read(r.pages, page, f.start(min(block+runPages, len(f.ends)))); err != nil {
				return err
			}
			ahead = r.pages
		}
		body, err := f.body(page, ahead)
		if err != nil {
			return err
		}
		for len(body) > 0 {
			var ok bool
			if body, ok = r.next(f, body); !ok {
				return f.damaged(page)
			}
			if from != nil && bytes.Compare(r.key, from) < 0 {
				continue
			}
			from = nil
			if more, err := visit(r.key, r.whole(f)); !more || err != nil {
				return err
			}
		}
		ahead = ahead[int(end-page)*pageBytes:]
	}
	return nil
}

// AppendField appends bytes with their length before them.
func AppendField[Bytes string | []byte](dst []byte, field Bytes) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

// CutField undoes AppendField.
func CutField(data []byte) (field, rest []byte, ok bool) {
	length, n := binary.Uvarint(data)
	if n <= 0 || length > uint64(len(data)-n) {
		return nil, nil, false
	}
	return data[n : n+int(length)], data[n+int(length):], true
}

// Check verifies every block of a file, of which only the name is known.
func Check(name string, contents io.Reader) error {
	f := new(File)
	if _, err := fmt.Sscanf(name, "%x", &f.ID); err != nil {
		return err
	}
	r, block := bufio.NewReaderSize(contents, runPages*pageBytes), new(bytes.Buffer)
	for page := uint32(0); ; page += uint32(block.Len() / pageBytes) {
		head, err := r.Peek(headerBytes)
		if len(head) == 0 && errors.Is(err, io.EOF) {
			return nil
		}
		block.Reset()
		if err == nil {
			_, err = io.CopyN(block, r, int64(pagesFor(int(binary.LittleEndian.Uint32(head[4:])))*pageBytes))
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if _, err := f.body(page, block.Bytes()); err != nil {
			return err
		}
	}
}

func pagesFor(body int) int { return (headerBytes + body + pageBytes - 1) / pageBytes }
