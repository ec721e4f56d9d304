package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/volume"
)

// Probe writes, syncs and deletes a small file. A disk that is only full passes, and its Usage says so.
func (d *Disk) Probe() error {
	d.probing.Lock()
	defer d.probing.Unlock()
	return d.probe()
}

func (d *Disk) reviewDenial() {
	d.mu.Lock()
	due := d.space.denied && d.space.room() >= d.space.needed()
	d.mu.Unlock()
	if due && d.probing.TryLock() {
		defer d.probing.Unlock()
		_ = d.probe() // any other fault is for Probe to report
	}
}

func (d *Disk) probe() error {
	path := d.fs.PathJoin(d.dir, "probe")
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(make([]byte, 512))
		err = errors.Join(err, file.SyncData(), file.Close(), d.fs.Remove(path))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.space.denied = volume.IsFull(err); d.space.denied {
		return nil
	}
	return err
}
