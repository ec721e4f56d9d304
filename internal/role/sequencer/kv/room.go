package kv

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/volume"
)

const (
	roomPause = 100 * time.Millisecond
	// ballastBytes is far more than Pebble writes while it opens.
	ballastBytes = 4 << 20
)

var errFull = fmt.Errorf("the sequencer's state waits for room: %w", syscall.ENOSPC)

// diskSize is without limit for a file system that does not tell.
func diskSize(fs vfs.FS, dir string) (free, total int64) {
	usage, err := fs.GetDiskUsage(dir)
	if err != nil {
		return math.MaxInt64, math.MaxInt64
	}
	return int64(usage.AvailBytes), int64(usage.TotalBytes)
}

func short(fs vfs.FS, dir string) bool {
	free, total := diskSize(fs, dir)
	return free < volume.Reserve(total)
}

// Short reports whether the disk is down to its reserve, so that the state must not grow.
func (d *DB) Short() bool { return short(d.files, d.Dir) }

// Disk returns its bytes.
func (d *DB) Disk() (free, total int64) { return diskSize(d.FS, d.Dir) }

// withBallast opens the store in room that was set aside at the last start, so that a full disk cannot prevent it.
func withBallast(fs vfs.FS, dir string, open func() error) error {
	path := fs.PathJoin(dir, "ballast")
	_ = fs.Remove(path) // there is none at the first start
	if err := open(); err != nil {
		return err
	}
	if file, err := fs.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		free, _ := diskSize(fs, dir)
		_ = errors.Join(file.Preallocate(0, min(ballastBytes, free/2)), file.Close()) // the store works without it
	}
	return nil
}

// patientFS waits for room where Pebble would end the process, or retry without a pause.
type patientFS struct {
	vfs.FS
	patient atomic.Bool               // unset while the store opens, so that a start fails and does not hang
	waiting atomic.Int64              // operations
	db      atomic.Pointer[pebble.DB] // nil unless it is open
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
	// A compaction that waited would keep the last room from the writes that free some. One that fails deletes its files.
	if category == compactionWrites {
		if short(fs, fs.PathDir(name)) {
			time.Sleep(10 * roomPause)
		}
		return fs.createPaced(name)
	}
	var file vfs.File
	if err := fs.withRoom(func() (err error) { file, err = fs.FS.Create(name, category); return err }); err != nil {
		return nil, err
	}
	if strings.HasPrefix(fs.PathBase(name), "MANIFEST") {
		return &manifest{patientFile: patientFile{file, fs}}, nil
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

// manifest outlasts a sync that finds no room, at which Pebble would end the process. It writes
// what that sync was for again, since the system may have dropped it, or taken it for written.
type manifest struct {
	patientFile
	synced   int64
	unsynced []byte
}

func (m *manifest) Write(p []byte) (int, error) {
	m.unsynced = append(m.unsynced, p...)
	return m.patientFile.Write(p)
}

func (m *manifest) Sync() error {
	failed := false
	err := m.fs.withRoom(func() (err error) {
		if failed {
			_, err = m.WriteAt(slices.Clone(m.unsynced), m.synced) // a write may change its argument
		}
		failed = true
		if err != nil {
			return err
		}
		return m.File.Sync()
	})
	if err == nil {
		m.synced, m.unsynced = m.synced+int64(len(m.unsynced)), nil
	}
	return err
}
