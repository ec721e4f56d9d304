package kv

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// compactionRate, in bytes a second for each compaction, is several times what the live load needs.
	compactionRate = 24 << 20
	// Level 0 is compacted at compactAt overlapping files, and as fast as possible from hurryAt.
	compactAt, hurryAt = 12, 16

	compactionWrites vfs.DiskWriteCategory = "pebble-compaction"
)

// createPaced spreads compactions out while they keep up. At full speed, one takes a
// core and most of a disk for seconds, and live events wait behind it.
func (fs *patientFS) createPaced(name string) (vfs.File, error) {
	file, err := fs.FS.Create(name, compactionWrites)
	if db := fs.db.Load(); err != nil || db == nil || db.Metrics().Levels[0].Sublevels >= hurryAt {
		return file, err
	}
	return &pacedFile{File: file, fs: fs, due: time.Now()}, nil
}

type pacedFile struct {
	vfs.File
	fs  *patientFS
	due time.Time // of the next write
}

func (f *pacedFile) Write(p []byte) (int, error) {
	const worthSleeping = 4 * time.Millisecond
	if early := time.Until(f.due); early > worthSleeping && f.fs.db.Load() != nil {
		time.Sleep(early)
	}
	f.due = f.due.Add(time.Duration(len(p)) * time.Second / compactionRate)
	return f.File.Write(p)
}
