package rulings

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
)

// File is a node's copy. It is safe for concurrent use.
type File struct {
	fs   vfs.FS
	path string

	mu  sync.Mutex
	all []model.Ruling // by stamp; it is only appended to, or replaced
	set model.RulingSet
	end int // of the sound records
}

// Open reads a file, which may be missing. What follows a torn write or damage is written anew, as far as the state has it.
func Open(files vfs.FS, path string) (*File, error) {
	f := &File{fs: files, path: path}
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
	f.take(lacking(nil, rulings), end)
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

func (f *File) take(fresh []model.Ruling, end int) {
	f.all, f.end = union(f.all, fresh), end
	for _, r := range fresh {
		f.set.Add(r.Stamp)
	}
}

// All returns them in order. The caller must not modify them.
func (f *File) All() ([]model.Ruling, model.RulingSet) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clip(f.all), f.set
}

// Add makes those durable that the file lacks.
func (f *File) Add(rulings []model.Ruling) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	fresh := lacking(f.all, rulings)
	if len(fresh) == 0 {
		return nil
	}
	var data []byte
	if f.end == 0 {
		data = slices.Clone(header)
	}
	data = appendRulings(data, fresh)
	file, err := f.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(f.end))
	if err = errors.Join(err, file.Sync(), file.Close(), volume.SyncFolder(f.fs, f.fs.PathDir(f.path))); err == nil {
		f.take(fresh, f.end+len(data))
	}
	return err
}
