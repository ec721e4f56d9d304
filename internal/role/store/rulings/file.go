package rulings

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
)

// File is a node's copy. Like the archive it keeps each branch apart, since a folder may have served
// a trial before it serves the real relay. It is safe for concurrent use.
type File struct {
	fs   vfs.FS
	path string

	mu       sync.Mutex
	branches map[uint64][]model.Ruling // by stamp; each is only appended to, or replaced
	end      int                       // of the sound records
	line     line                      // the last that was asked for
}

// line is the rulings of a relay: those of its branch and of the common one.
type line struct {
	branch uint64
	all    []model.Ruling
	set    model.RulingSet
}

func (l *line) take(rulings []model.Ruling) {
	fresh := lacking(l.all, rulings)
	l.all = union(l.all, fresh)
	for _, r := range fresh {
		l.set.Add(r.Stamp)
	}
}

// Open reads a file, which may be missing. What follows a torn write or damage is written anew, as far as the state has it.
func Open(files vfs.FS, path string) (*File, error) {
	f := &File{fs: files, path: path, branches: map[uint64][]model.Ruling{}}
	file, err := files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	rulings, end, err := decode(data)
	if err != nil && !errors.Is(err, errDamaged) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for branch, some := range rulings {
		f.take(branch, lacking(nil, some))
	}
	f.end = end
	return f, nil
}

func byStamp(a, b model.Ruling) int { return a.Stamp.Compare(b.Stamp) }

// lacking returns, in order, those of some rulings that a sorted list does not have.
func lacking(sorted, some []model.Ruling) []model.Ruling {
	some = slices.DeleteFunc(slices.Clone(some), func(r model.Ruling) bool {
		_, found := slices.BinarySearchFunc(sorted, r, byStamp)
		return found
	})
	slices.SortFunc(some, byStamp)
	return slices.CompactFunc(some, func(a, b model.Ruling) bool { return a.Stamp == b.Stamp })
}

// union takes sorted lists with no ruling in common.
func union(all, more []model.Ruling) []model.Ruling {
	if len(all) == 0 || len(more) == 0 || byStamp(all[len(all)-1], more[0]) < 0 {
		return append(all, more...)
	}
	return slices.SortedFunc(slices.Values(slices.Concat(all, more)), byStamp)
}

func (f *File) take(branch uint64, fresh []model.Ruling) {
	f.branches[branch] = union(f.branches[branch], fresh)
	if branch == 0 || branch == f.line.branch {
		f.line.take(fresh)
	}
}

// Line returns those of a branch and of the common one, in order. The caller must not modify them.
func (f *File) Line(branch uint64) ([]model.Ruling, model.RulingSet) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if branch != f.line.branch {
		f.line = line{branch: branch}
		f.line.take(f.branches[0])
		f.line.take(f.branches[branch])
	}
	return slices.Clip(f.line.all), f.line.set
}

// Of returns those of one branch, in order. The caller must not modify them.
func (f *File) Of(branch uint64) []model.Ruling {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clip(f.branches[branch])
}

// Branches names those that have any.
func (f *File) Branches() []uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Sorted(maps.Keys(f.branches))
}

// Add makes those durable under a branch that it and the common one lack.
func (f *File) Add(branch uint64, rulings []model.Ruling) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	fresh := lacking(f.branches[branch], lacking(f.branches[0], rulings))
	if len(fresh) == 0 {
		return nil
	}
	var data []byte
	if f.end == 0 {
		data = slices.Clone(header)
	}
	data = appendRecords(data, branch, fresh)
	file, err := f.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(f.end))
	if err = errors.Join(err, file.Sync(), file.Close(), volume.SyncFolder(f.fs, f.fs.PathDir(f.path))); err == nil {
		f.take(branch, fresh)
		f.end += len(data)
	}
	return err
}
