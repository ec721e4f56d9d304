package wal

import (
	"compress/gzip"
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/volume"
)

// Inbox holds a received snapshot until the state machine has restored it. The
// log moves to a snapshot's index only once it is here, so after a crash the
// install can be finished.
//
// The file is gzip without compression, for its checksum and its marked end.
type Inbox struct {
	FS  vfs.FS
	Dir string
}

func (in Inbox) path() string { return in.FS.PathJoin(in.Dir, "snapshot") }

// Save makes durable all that r gives.
func (in Inbox) Save(r io.Reader) error {
	file, err := in.FS.Create(in.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = volume.Trickling(file)
	defer file.Close()
	w, err := gzip.NewWriterLevel(file, gzip.NoCompression)
	if err != nil {
		return err
	}
	if _, err := io.Copy(w, r); err != nil {
		return err
	}
	return errors.Join(w.Close(), file.Sync(), volume.SyncFolder(in.FS, in.Dir))
}

// Load checks the whole snapshot, and only then hands it to restore.
func (in Inbox) Load(restore func(io.Reader) error) error {
	if err := in.read(func(r io.Reader) error { _, err := io.Copy(io.Discard, r); return err }); err != nil {
		return err
	}
	return in.read(restore)
}

func (in Inbox) read(use func(io.Reader) error) error {
	file, err := in.FS.Open(in.path())
	if err != nil {
		return err
	}
	defer file.Close()
	r, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	return use(r)
}

// Clear removes the snapshot, if there is one.
func (in Inbox) Clear() error {
	if err := in.FS.Remove(in.path()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
