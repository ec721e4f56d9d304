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

// Replace gives a file new contents, atomically and durably. Of those who replace one file at once, the last to finish counts.
func Replace(path string, write func(io.Writer) error) error {
	var draft *os.File
	var err error
	for name := path + DraftSuffix; draft == nil; name += DraftSuffix {
		if draft, err = claimDraft(name); err != nil {
			return err
		}
	}
	defer draft.Close() // which unlocks it, so it follows the rename
	if err = draft.Truncate(0); err == nil {
		err = errors.Join(write(draft), draft.Sync())
	}
	if err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return SyncFolder(vfs.Default, filepath.Dir(path))
}

// claimDraft locks a file, which may be left over from a crash. It returns nil if another has it, or has just renamed it.
func claimDraft(path string) (*os.File, error) {
	draft, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(draft.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err != nil && !errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, errors.Join(&os.PathError{Op: "lock", Path: path, Err: err}, draft.Close())
	}
	locked, _ := draft.Stat()
	named, _ := os.Stat(path)
	if err != nil || !os.SameFile(locked, named) {
		return nil, draft.Close()
	}
	return draft, nil
}

// IsFull reports whether err comes from a disk that has no room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Reserve is what is kept free on a disk of some size for the sequencer's log and state, without which nothing could expire.
func Reserve(total int64) int64 { return min(256<<20, total/4) }
