package kv

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/volume"
)

const roomPause = 100 * time.Millisecond

var errFull = fmt.Errorf("the sequencer's state waits for room: %w", syscall.ENOSPC)

// patientFS waits for room where Pebble would end the process, or retry without a pause.
type patientFS struct {
	vfs.FS
	patient atomic.Bool  // unset while the store opens, so that a start fails and does not hang
	waiting atomic.Int64 // operations
}

func (fs *patientFS) withRoom(operation func() error) error {
	err := operation()
	if volume.IsFull(err) && fs.patient.Load() {
		fs.waiting.Add(1)
		defer fs.waiting.Add(-1)
		for volume.IsFull(err) {
			time.Sleep(roomPause)
			err = operation()
		}
	}
	return err
}

func (fs *patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	if err := fs.withRoom(func() (err error) { file, err = fs.FS.Create(name, category); return err }); err != nil {
		return nil, err
	}
	return patientFile{file, fs}, nil
}

func (fs *patientFS) Unwrap() vfs.FS { return fs.FS }

// patientFile does not repeat a sync: after a failed one, the data may be gone.
type patientFile struct {
	vfs.File
	fs *patientFS
}

func (f patientFile) Write(p []byte) (written int, err error) {
	err = f.fs.withRoom(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}
