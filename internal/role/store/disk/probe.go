package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/volume"
)

// Probe writes, syncs and deletes a small file. A disk that is only full passes.
func (d *Disk) Probe() error {
	path := d.fs.PathJoin(d.dir, "probe")
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(make([]byte, 512))
		err = errors.Join(err, file.SyncData(), file.Close(), d.fs.Remove(path))
	}
	if volume.IsFull(err) {
		return nil
	}
	return err
}
