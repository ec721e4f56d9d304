package datadir

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// tripwireName is a file that the relay never reads. Whatever copies the folder's files does, which the file system notes.
const tripwireName = "unread"

// ArmTripwire forgets the copies so far. It writes the file anew, so that a copy which only takes what has changed reads it too.
func (d *Dir) ArmTripwire() error {
	path := d.Path(tripwireName)
	err := os.WriteFile(path, []byte("A read of this file tells the relay that its folder may have been copied.\n"), 0o600)
	return errors.Join(err, os.Chtimes(path, time.Unix(0, 0), time.Time{})) // a full disk may leave it empty
}

// WasCopied reports a read since ArmTripwire. It sees no snapshot, and nothing on a file system that records no reads.
func (d *Dir) WasCopied() bool {
	var stat unix.Stat_t
	return unix.Stat(d.Path(tripwireName), &stat) == nil && stat.Atim.Sec != 0
}
