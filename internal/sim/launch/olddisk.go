package launch

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// settledAfter is the age from which a file of the window is linked and not copied. A long run has no room for a fourth window.
const settledAfter = time.Minute

// oldDisk is a node's folder as it was at some time.
type oldDisk struct {
	data string
	// apart shares no file, since an erasure in place would reach the old disk too.
	apart bool
	// linked holds the sizes of the files that it shares with the node, by their paths there.
	linked map[string]int64
}

func (d *oldDisk) folder() string { return d.data + ".old" }

func (d *oldDisk) keep() error {
	d.linked = map[string]int64{}
	err := filepath.Walk(d.data, func(path string, info fs.FileInfo, err error) error {
		switch kept := d.folder() + strings.TrimPrefix(path, d.data); {
		case err != nil:
			return err
		case info.IsDir():
			return os.Mkdir(kept, info.Mode())
		case !d.apart && filepath.Dir(path) == filepath.Join(d.data, "extents") && time.Since(info.ModTime()) > settledAfter:
			d.linked[path] = info.Size()
			return os.Link(path, kept)
		default:
			return copyFile(kept, path, info)
		}
	})
	if err != nil {
		return fmt.Errorf("copy the disk: %w", err)
	}
	return nil
}

func (d *oldDisk) restore() error {
	err := errors.Join(os.RemoveAll(d.data), os.Rename(d.folder(), d.data))
	for path, size := range d.linked {
		if info, statErr := os.Stat(path); statErr != nil || info.Size() != size {
			err = errors.Join(err, os.Truncate(path, size))
		}
	}
	return err
}

func copyFile(to, from string, info fs.FileInfo) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode())
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close(), os.Chtimes(to, time.Time{}, info.ModTime()))
}
