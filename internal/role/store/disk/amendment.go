package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

// An amendment's head is little-endian uint32s: its own size, its version, the size of the copy, the numbers
// of its pages in rising order, and a checksum. The pages follow as the heir's records.
const (
	amendmentVersion, wordSize, fixedWords = 1, 4, 3
	pageRecord                             = extent.HeaderSize + model.PageSize
)

var errBadAmendment = fmt.Errorf("the list of a copy's changed pages is damaged, so the copy's %w", fs.ErrNotExist)

func amendmentHead(size uint32, pages []uint32) []byte {
	words := append([]uint32{uint32(wordSize*(fixedWords+len(pages)) + crc32.Size), amendmentVersion, size}, pages...)
	head, _ := binary.Append(nil, binary.LittleEndian, words) // it fails only for other types
	return codec.AppendChecksum(head, 0)
}

// amended is a copy that lies partly in an amendment, and otherwise in its base. It can only be read at offsets.
type amended struct {
	vfs.File
	base           vfs.File
	headSize, size uint32
	pages          []uint32
}

func (a *amended) readHead() error {
	head, err := readAt(a.File, 0, wordSize, Cached)
	if err == nil {
		head, err = readAt(a.File, 0, min(binary.LittleEndian.Uint32(head), extent.ReadSize), Cached)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	covered, sound := codec.CutChecksum(head)
	words := make([]uint32, len(covered)/wordSize)
	if _, err := binary.Decode(covered, binary.LittleEndian, words); err != nil || !sound || len(words) < fixedWords {
		return errBadAmendment
	} else if words[1] > amendmentVersion {
		return fmt.Errorf("a copy's changed pages have format %d, and this program reads only format %d: run a newer driftwood", words[1], amendmentVersion)
	}
	a.headSize, a.size, a.pages = words[0], words[2], words[fixedWords:]
	return nil
}

func (a *amended) ReadAt(data []byte, offset int64) (done int, err error) {
	for done < len(data) && err == nil {
		at := offset + int64(done)
		if at >= int64(a.size) {
			return done, io.EOF
		}
		from, part := a.base, data[done:][:min(int64(len(data)-done), pageRecord-at%pageRecord, int64(a.size)-at)]
		if i, changed := slices.BinarySearch(a.pages, uint32(at/pageRecord)); changed {
			from, at = a.File, int64(a.headSize)+int64(i)*pageRecord+at%pageRecord
		}
		var n int
		n, err = from.ReadAt(part, at)
		done += n
	}
	return done, err
}

func (a *amended) writeAll(to vfs.File) error {
	all := make([]uint32, a.size/pageRecord+1)
	for i := range all {
		all[i] = uint32(i)
	}
	return a.write(all, to)
}

// write puts pages in their places. What has been cut off becomes damage.
func (a *amended) write(pages []uint32, to vfs.File) error {
	for offset, length := range runsOf(pages, a.size) {
		data := make([]byte, length)
		if _, err := a.ReadAt(data, int64(offset)); err != nil && !errors.Is(err, io.EOF) {
			return err
		} else if _, err := to.WriteAt(data, int64(offset)); err != nil {
			return err
		}
	}
	return nil
}

func (a *amended) Fd() uintptr  { return vfs.InvalidFd }
func (a *amended) Close() error { return errors.Join(a.File.Close(), a.base.Close()) }

// resealing is a segment's file as if its records were another extent's. The checksum of a header is
// linear in the extent's id, so each differs in the same bits, and damage stays damage.
type resealing struct {
	vfs.File
	difference [extent.HeaderSize]byte
	writing    bool
}

func resealed(file vfs.File, from, to model.ExtentID, writing bool) vfs.File {
	if from == to {
		return file
	}
	r := &resealing{file, extent.Header(model.Location{Extent: from}), writing}
	for i, other := range extent.Header(model.Location{Extent: to}) {
		r.difference[i] ^= other
	}
	return r
}

func (r *resealing) flip(data []byte, offset int64) []byte {
	for header := -int(offset % pageRecord); header < len(data); header += pageRecord {
		for at := max(header, 0); at < min(header+extent.HeaderSize, len(data)); at++ {
			data[at] ^= r.difference[at-header]
		}
	}
	return data
}

func (r *resealing) ReadAt(data []byte, offset int64) (int, error) {
	n, err := r.File.ReadAt(data, offset)
	r.flip(data[:n], offset)
	return n, err
}

func (r *resealing) WriteAt(data []byte, offset int64) (int, error) {
	return r.File.WriteAt(r.flip(slices.Clone(data), offset), offset)
}

// Fd lets no write go past WriteAt.
func (r *resealing) Fd() uintptr {
	if r.writing {
		return vfs.InvalidFd
	}
	return r.File.Fd()
}
