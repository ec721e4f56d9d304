package disk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
)

// Up to version 7, an erasure replaced a segment, its base, by an heir that differed in a few pages, and a store wrote only those:
//
//	HEIR-BASE.pages  is the amendment. It lies over the heir's inherited file, or else over the base. Open makes a plain file of it.
//	HEIR-FIRST.v1    is the inherited file. Its headers are those of the FIRST extent that had it. A whole window may be
//	                 in such files, so they are used as they are until they expire.

const amendmentEnd, draftEnd = ".pages", ".unfinished"

var heirName = regexp.MustCompile(`^(\d{12,})-(\d+)(\.v1|\.pages)$`)

// parseHeir gives 0 for any other name.
func parseHeir(name, end string) (heir, older model.ExtentID) {
	parts := heirName.FindStringSubmatch(name)
	if parts == nil || parts[3] != end {
		return 0, 0
	}
	id, idErr := strconv.ParseUint(parts[1], 10, 64)
	other, otherErr := strconv.ParseUint(parts[2], 10, 64)
	if idErr != nil || otherErr != nil || other >= id {
		return 0, 0
	}
	return model.ExtentID(id), model.ExtentID(other)
}

func (f *folder) inheritedPath(id, first model.ExtentID) string {
	return f.fs.PathJoin(f.dir, fmt.Sprintf("%012d-%d.v1", id, first))
}

// learnInherited takes a name in the folder, and returns the copy whose inherited file that is, or 0.
func (f *folder) learnInherited(name string) model.ExtentID {
	id, first := parseHeir(name, ".v1")
	f.mu.Lock()
	defer f.mu.Unlock()
	if id != 0 && !slices.Contains(f.inherited[id], first) {
		f.inherited[id] = append(slices.Clip(f.inherited[id]), first)
	}
	return id
}

// firsts are several if an operator has put in another store's file.
func (f *folder) firsts(id model.ExtentID) []model.ExtentID {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.inherited[id]
}

// firstOf takes the outcome of a look for a copy's plain file. It gives 0 unless an inherited file is to be used instead.
func (f *folder) firstOf(id model.ExtentID, plain error) model.ExtentID {
	if !errors.Is(plain, fs.ErrNotExist) {
		return 0
	}
	for _, first := range f.firsts(id) {
		if _, err := f.fs.Stat(f.inheritedPath(id, first)); !errors.Is(err, fs.ErrNotExist) {
			return first
		}
	}
	return 0
}

func (f *folder) openInherited(id, first model.ExtentID, writing bool) (file vfs.File, err error) {
	if writing {
		file, err = f.fs.OpenReadWrite(f.inheritedPath(id, first), vfs.WriteCategoryUnspecified)
	} else {
		file, err = f.fs.Open(f.inheritedPath(id, first))
	}
	if err != nil {
		return nil, err
	}
	return resealed(file, first, id, writing), nil
}

func (f *folder) removeInherited(id model.ExtentID) error {
	for _, first := range f.firsts(id) {
		if err := unlessMissing(volume.Remove(f.fs, f.inheritedPath(id, first))); err != nil {
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.inherited, id)
	return nil
}

// completeAmendments leaves no amendment in the folder. Each step is durable before the next, so it may be cut short.
func (f *folder) completeAmendments() error {
	names, err := f.fs.List(f.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		f.learnInherited(name)
		if strings.HasSuffix(name, draftEnd) {
			if err := f.fs.Remove(f.fs.PathJoin(f.dir, name)); err != nil {
				return err
			}
		}
	}
	slices.SortFunc(names, func(a, b string) int { // a base may be an heir itself
		first, _ := parseHeir(a, amendmentEnd)
		second, _ := parseHeir(b, amendmentEnd)
		return cmp.Compare(first, second)
	})
	for _, name := range names {
		if id, base := parseHeir(name, amendmentEnd); id != 0 {
			if err := f.complete(id, base, f.fs.PathJoin(f.dir, name)); err != nil {
				const advice = "make room for it or, if another store has that extent, delete the files whose names begin with its id"
				return fmt.Errorf("completing %s, which an earlier release has left: %w: %s", name, err, advice)
			}
		}
	}
	return nil
}

func (f *folder) complete(id, base model.ExtentID, amendment string) error {
	_, err := f.fs.Stat(f.path(id))
	if errors.Is(err, fs.ErrNotExist) {
		err = unlessMissing(f.writeAmended(id, base, amendment)) // with a part missing the copy is lost, and is fetched again
	}
	if err != nil {
		return err
	}
	if err := volume.SyncFolder(f.fs, f.dir); err != nil {
		return err
	}
	if err := f.removeInherited(id); err != nil {
		return err
	}
	// Without its amendment an inherited file would pass for sound, with the erased pages.
	if err := volume.SyncFolder(f.fs, f.dir); err != nil {
		return err
	}
	return f.fs.Remove(amendment)
}

func (f *folder) writeAmended(id, base model.ExtentID, amendment string) error {
	under, err := f.open(id)
	if errors.Is(err, fs.ErrNotExist) {
		under, err = f.open(base)
		under = resealed(under, base, id, false)
	}
	if err != nil {
		return err
	}
	defer under.Close()
	changes, err := f.fs.Open(amendment)
	if err != nil {
		return err
	}
	defer changes.Close()
	head, err := readAmendmentHead(changes)
	if err != nil {
		return err
	}
	draft := f.path(id) + draftEnd
	file, err := f.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(head.write(file, changes, under), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, f.fs.Remove(draft))
	}
	return f.fs.Rename(draft, f.path(id))
}

// An amendment's head is little-endian uint32s: its own size, its version, the size of the copy, the numbers
// of its pages in rising order, and a checksum. The pages follow as the heir's records.
type amendmentHead struct {
	headSize, size uint32
	pages          []uint32
}

func readAmendmentHead(changes vfs.File) (amendmentHead, error) {
	const version, wordSize, fixedWords = 1, 4, 3
	head, err := readAt(changes, 0, wordSize, Cached)
	if err == nil {
		head, err = readAt(changes, 0, min(binary.LittleEndian.Uint32(head), extent.ReadSize), Cached)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return amendmentHead{}, err
	}
	covered, sound := codec.CutChecksum(head)
	words := make([]uint32, len(covered)/wordSize)
	if _, err := binary.Decode(covered, binary.LittleEndian, words); err != nil || !sound || len(words) < fixedWords || words[1] != version {
		return amendmentHead{}, fmt.Errorf("its list of pages is damaged, so the copy's %w", fs.ErrNotExist)
	}
	return amendmentHead{headSize: words[0], size: words[2], pages: words[fixedWords:]}, nil
}

// write makes the heir's file. What has been cut off becomes damage, and the copy ends where neither file has more.
func (h amendmentHead) write(to, changes, under vfs.File) error {
	for offset := int64(0); offset < int64(h.size); offset += pageRecord {
		from, at := under, offset
		if i, changed := slices.BinarySearch(h.pages, uint32(offset/pageRecord)); changed {
			from, at = changes, int64(h.headSize)+int64(i)*pageRecord
		}
		page := make([]byte, min(pageRecord, int64(h.size)-offset))
		n, err := from.ReadAt(page, at)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if n == 0 {
			continue
		}
		if _, err := to.WriteAt(page[:n], offset); err != nil {
			return err
		}
	}
	return nil
}

// resealing is a segment's file as if its records were another extent's. The checksum of a header is
// linear in the extent's id, so each differs in the same bits, and damage stays damage.
type resealing struct {
	vfs.File
	difference [extent.HeaderSize]byte
	writing    bool
}

func resealed(file vfs.File, from, to model.ExtentID, writing bool) vfs.File {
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
