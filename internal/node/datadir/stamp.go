package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/volume"
)

const (
	stampName   = "stamp.json"
	stampFormat = 1
)

// Stamp is what the sequencer's folder says of its state. It goes wherever that is copied, and is deleted with it.
// A folder that is new, or that only older programs have used, has the zero value.
type Stamp struct {
	Format  int    `json:"format"`
	Cluster uint64 `json:"cluster,string"`
	// Used is never before Record.Used, unless the state is an older copy than the rest of the data folder.
	Used    time.Time `json:"used,omitzero"`
	Restore Restore   `json:"restore,omitempty"`
}

// Restore is what the restore command has left for the next start.
type Restore string

const (
	// Unfinished marks a folder whose files are being replaced.
	Unfinished Restore = "unfinished"
	// FromBackup and FromOwnState mark a state that is to found a group.
	FromBackup   Restore = "backup"
	FromOwnState Restore = "own state"
)

// Founds reports whether the state is to found a group.
func (r Restore) Founds() bool { return r == FromBackup || r == FromOwnState }

func (d *Dir) stampPath() string { return filepath.Join(d.Path(SequencerFolder), stampName) }

// RemoveStamp removes the stamp, if there is one.
func (d *Dir) RemoveStamp() error {
	if err := os.Remove(d.stampPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return volume.SyncFolder(vfs.Default, d.Path(SequencerFolder))
}

// Stamp reads the stamp.
func (d *Dir) Stamp() (s Stamp, err error) {
	text, err := os.ReadFile(d.stampPath())
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	switch {
	case s.Format > stampFormat:
		return s, fmt.Errorf("%s has format %d, and this program reads up to %d: run a newer driftwood", d.stampPath(), s.Format, stampFormat)
	case err != nil:
		return s, fmt.Errorf("cannot read %s: %w", d.stampPath(), err)
	}
	return s, nil
}

// SetStamp stores a stamp, as one of this folder's cluster.
func (d *Dir) SetStamp(s Stamp) error {
	s.Format, s.Cluster = stampFormat, d.Record().Cluster
	return saveJSON(d.stampPath(), &s)
}

// NoteUse makes every earlier copy of the sequencer's folder older than the rest. The clock may be wrong.
func (d *Dir) NoteUse(now time.Time) error {
	used := now.UTC()
	if last := d.Record().Used; !used.After(last) {
		used = last.Add(time.Microsecond)
	}
	if err := d.SetStamp(Stamp{Used: used}); err != nil {
		return err
	}
	return d.Update(func(r *Record) { r.Used = used })
}
