package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
)

// folder opens and removes the files of copies. It is safe for concurrent use.
type folder struct {
	fs  vfs.FS
	dir string

	mu        sync.Mutex                          // never held during I/O
	inherited map[model.ExtentID][]model.ExtentID // see version7.go
}

func (f *folder) path(id model.ExtentID) string {
	return f.fs.PathJoin(f.dir, fmt.Sprintf("%012d.v%d", id, formatVersion))
}

func (f *folder) open(id model.ExtentID) (vfs.File, error) {
	file, err := f.fs.Open(f.path(id))
	if first := f.firstOf(id, err); first != 0 {
		return f.openInherited(id, first, false)
	}
	return file, err
}

// openToWrite creates the file if need be.
func (f *folder) openToWrite(id model.ExtentID) (vfs.File, error) {
	if len(f.firsts(id)) > 0 {
		_, err := f.fs.Stat(f.path(id))
		if first := f.firstOf(id, err); first != 0 {
			return f.openInherited(id, first, true)
		}
	}
	return f.fs.OpenReadWrite(f.path(id), vfs.WriteCategoryUnspecified)
}

// size is 0 for a copy that is missing.
func (f *folder) size(id model.ExtentID) (uint32, error) {
	info, err := f.fs.Stat(f.path(id))
	if first := f.firstOf(id, err); first != 0 {
		info, err = f.fs.Stat(f.inheritedPath(id, first))
	}
	if err != nil {
		return 0, unlessMissing(err)
	}
	return uint32(info.Size()), nil
}

func (f *folder) remove(id model.ExtentID) error {
	if err := f.removeInherited(id); err != nil {
		return err
	}
	return unlessMissing(volume.Remove(f.fs, f.path(id)))
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
