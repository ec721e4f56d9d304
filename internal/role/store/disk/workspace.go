package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
)

// A full store frees itself by writing segments, so it must always have the room for that. Where the
// disk runs short, an empty file holds some of it against other programs. Where only the limit denies it,
// because that was lowered or is too small for one batch, the store passes the limit by what it needs.

const ballastName = "workspace"

// workspace is that room.
type workspace struct {
	ballast int64 // the size of the file, which counts as free
	// diskCeiling and limitCeiling are what Stored may rise to, since the ballast was given up or the limit was found too low.
	diskCeiling, limitCeiling int64
}

// spare is what urgent segments may take.
func (s *space) spare() int64 {
	byLimit := s.capacity() - s.Stored
	if s.limitCeiling > 0 {
		byLimit = max(byLimit, s.limitCeiling+model.Workspace(s.capacity())+2*s.grown()-s.Stored)
	}
	return min(byLimit, max(s.DiskFree-volume.Reserve(s.DiskTotal)/2, s.ballast, min(s.diskCeiling-s.Stored, s.DiskFree)))
}

func (s *space) reviewWorkspace() {
	if s.room() > 0 {
		s.diskCeiling = 0
	}
	if tooLow := s.limit > 0 && (s.Stored > s.limit || s.outgrows(s.grown())); !tooLow {
		s.limitCeiling = 0
	} else if s.limitCeiling == 0 {
		s.limitCeiling = s.Stored
	}
}

// wantedBallast is 0 while the disk has plenty, or too little to give.
func (s *space) wantedBallast() int64 {
	workspace, left := model.Workspace(s.capacity()), s.DiskFree-volume.Reserve(s.DiskTotal)
	switch {
	case left > 4*workspace:
		return 0
	case s.ballast == 0 && left >= workspace && left < 3*workspace:
		return workspace / 4
	}
	return s.ballast
}

func (d *Disk) ballastPath() string { return d.fs.PathJoin(d.dir, ballastName) }

func (d *Disk) findBallast() {
	if info, err := d.fs.Stat(d.ballastPath()); err == nil {
		d.space.ballast = info.Size()
	}
}

// tendBallast needs d.ballasting.
func (d *Disk) tendBallast() error {
	d.mu.Lock()
	had, wanted := d.space.ballast, d.space.wantedBallast()
	d.mu.Unlock()
	switch wanted {
	case had:
		return nil
	case 0:
		return d.dropBallast()
	}
	file, err := d.fs.Create(d.ballastPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		if err = file.Preallocate(0, wanted); err == nil {
			_, err = file.WriteAt([]byte{0}, wanted-1)
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil { // the store works without it, and the next measurement tries again
		_ = d.fs.Remove(d.ballastPath())
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.space.ballast = wanted
	return nil
}

// dropBallast needs d.ballasting.
func (d *Disk) dropBallast() error {
	if err := d.fs.RemoveAll(d.ballastPath()); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.space.diskCeiling, d.space.ballast = d.space.Stored+d.space.ballast, 0
	return nil
}

// fitsUrgent gives up the ballast for a segment that needs it.
func (d *Disk) fitsUrgent(n int64) bool {
	d.ballasting.Lock()
	defer d.ballasting.Unlock()
	d.mu.Lock()
	s := &d.space
	fits := n+min(n, model.Workspace(s.capacity())/3) <= s.spare()
	needsBallast := s.ballast > 0 && n > s.DiskFree-s.ballast-volume.Reserve(s.DiskTotal)/2
	d.mu.Unlock()
	return fits && (!needsBallast || d.dropBallast() == nil)
}
