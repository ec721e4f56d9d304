// Package volume holds what every writer to a disk needs from its file system.
package volume

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncFolder makes the names in a folder durable.
func SyncFolder(fs vfs.FS, path string) error {
	folder, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// DraftSuffix marks a file that Replace has yet to finish.
const DraftSuffix = ".new"

// Replace gives a file new contents, atomically and durably.
func Replace(path string, write func(io.Writer) error) error {
	draft, err := os.OpenFile(path+DraftSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(write(draft), draft.Sync(), draft.Close()); err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return errors.Join(os.Rename(draft.Name(), path), SyncFolder(vfs.Default, filepath.Dir(path)))
}

// IsFull reports whether err comes from a disk that has no room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Reserve is what is kept free on a disk of some size for the sequencer's log and state, without which nothing could expire.
func Reserve(total int64) int64 { return min(256<<20, total/4) }
