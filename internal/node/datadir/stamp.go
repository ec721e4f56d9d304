package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A stamp is two files. One holds the inode and change time of the other, which only
// the kernel can set, so no copy of a folder has a stamp that matches. A snapshot
// of the whole disk has, and is told apart by its age.
const (
	markName  = "mark"
	stampName = "stamp"
	// maxStampAge allows for a restart of the process.
	maxStampAge = 10 * time.Second
)

// Stamp notes that this process is writing the sequencer's folder. It need not be
// durable, and is safe beside the other methods.
func (d *Dir) Stamp(now time.Time) error {
	if err := os.WriteFile(d.sequencerPath(markName), nil, 0o600); err != nil {
		return err
	}
	if err := os.Chtimes(d.sequencerPath(markName), now, now); err != nil {
		return err
	}
	stamp, _, err := d.readMark()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(d.sequencerPath(stampName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(stamp)
	return errors.Join(err, file.Close())
}

// JustStamped reports whether this very folder, and no copy of it, was stamped moments ago.
func (d *Dir) JustStamped(now time.Time) bool {
	want, at, err := d.readMark()
	if err != nil {
		return false
	}
	stamp, err := os.ReadFile(d.sequencerPath(stampName))
	return err == nil && string(stamp) == want && now.Sub(at).Abs() < maxStampAge
}

// readMark gives a stamp of fixed length, so that the next can overwrite it in place.
func (d *Dir) readMark() (stamp string, at time.Time, err error) {
	var stat unix.Stat_t
	err = unix.Stat(d.sequencerPath(markName), &stat)
	return fmt.Sprintf("%020d %020d\n", stat.Ino, stat.Ctim.Nano()), time.Unix(stat.Mtim.Unix()), err
}

func (d *Dir) sequencerPath(name string) string { return filepath.Join(d.path, SequencerFolder, name) }
