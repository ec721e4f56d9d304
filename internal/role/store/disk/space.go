package disk

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
)

// Usage is how much room a store takes and has.
type Usage struct {
	DiskFree, DiskTotal, Stored int64
	Room                        int64 // what new events may still take
	Spare                       int64 // what urgent segments may still take, together with what they must leave
	Full                        bool
	Tight                       bool  // it has refused a further copy, and still has no room for that
	Wants                       int64 // the further room with which a full store goes on
	// Lacks is how much more room it would need even if it stored nothing. Limited is set if the limit, not the disk, denies it that.
	Lacks   int64
	Limited bool
	// Outgrown is set while it has a record that it may never have the room to rewrite.
	Outgrown bool
}

// space accounts for room. DiskFree is an estimate between measurements.
type space struct {
	Usage
	limit       int64 // on Stored; 0 for none
	refused     int64 // the cost of the record that did not fit
	refusedCopy int64 // the size of a further copy that did not

	// denied is set from a write that found no room until a probe works. Free bytes do not show a lack of inodes, or a quota.
	denied bool

	large map[model.ExtentID]int64 // the excess of each copy that has one
	workspace
}

func (s *space) add(n int64) {
	s.Stored += n
	s.DiskFree -= n
}

func (s *space) capacity() int64 {
	if s.limit > 0 {
		return min(s.limit, s.DiskTotal)
	}
	return s.DiskTotal
}

// unused is what the store could take if it left so much of the disk.
func (s *space) unused(left int64) int64 { return min(s.capacity()-s.Stored, s.DiskFree-left) }

func (s *space) room() int64 {
	return s.unused(volume.Reserve(s.DiskTotal)) - model.Workspace(s.capacity()) - s.grown()
}

// empty is the same store with no files.
func (s *space) empty() space {
	empty := *s
	empty.add(-empty.Stored)
	empty.large = nil
	return empty
}

func (s *space) margin() int64 { return model.Margin(s.capacity()) }

// needed is the room with which a full store goes on.
func (s *space) needed() int64 { return max(s.margin(), s.refused) }

// admit makes the store full if a new record does not fit.
func (s *space) admit(id model.ExtentID, n int64) error {
	if cost := s.cost(n); !s.Full && cost > s.room() {
		s.Full, s.refused = true, cost
	}
	if s.Full {
		return extent.ErrFull
	}
	s.noteRecord(id, n)
	return nil
}

func (s *space) measured(free, total int64) {
	s.DiskFree, s.DiskTotal = free+s.ballast, total
	s.reviewWorkspace()
	s.Tight = s.Tight && !s.fitsCopy(s.refusedCopy)
	switch room := s.room(); {
	case room <= 0 || s.denied:
		s.Full = true
	case room >= s.needed():
		s.Full, s.refused = false, 0
	}
}

// Measure asks the file system for its free space. Call it a few times a second:
// it is how a full store recovers.
func (d *Disk) Measure() error {
	d.reviewDenial()
	d.ballasting.Lock()
	defer d.ballasting.Unlock()
	usage, err := d.fs.GetDiskUsage(d.dir)
	if errors.Is(err, vfs.ErrUnsupported) { // a file system in memory
		usage, err = vfs.DiskUsage{AvailBytes: math.MaxInt64 / 2, TotalBytes: math.MaxInt64 / 2}, nil
	}
	if err != nil {
		return err
	}
	d.mu.Lock()
	d.space.measured(int64(usage.AvailBytes), int64(usage.TotalBytes))
	d.mu.Unlock()
	return d.tendBallast()
}

// Fits reports whether a segment or a further copy may take n more bytes. It must not be what makes the store
// refuse live writes. An urgent one, which frees room, may take the workspace and half the reserve. It
// must leave as much again, so that there is always room for a smaller one, such as a redaction makes.
// One that a single batch has made too large for that leaves a third of the workspace, or it would never be written.
func (d *Disk) Fits(n uint32, urgent bool) bool {
	if urgent {
		return d.fitsUrgent(int64(n))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.space.fitsCopy(int64(n))
}

func (s *space) fitsCopy(n int64) bool { return n <= s.room()-s.margin() }

// admitCopy is Fits for a further copy. A refusal shows in Usage, so that the leader places the copy elsewhere.
func (d *Disk) admitCopy(n uint32, urgent bool) bool {
	if d.Fits(n, urgent) {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.space.Tight, d.space.refusedCopy = true, int64(n)
	return false
}

// Usage returns the present figures, as if the disk were no larger than the limit.
func (d *Disk) Usage() Usage {
	d.mu.Lock()
	defer d.mu.Unlock()
	usage := d.space.Usage
	usage.Room, usage.Spare = max(d.space.room(), 0), max(d.space.spare(), 1)
	if usage.Full {
		usage.Wants = max(d.space.needed()-d.space.room(), 0)
	}
	empty := d.space.empty()
	usage.Lacks = max(empty.needed()-empty.room(), 0)
	usage.Outgrown = d.space.outgrows(d.space.grown())
	usage.Limited = empty.limit > 0 && empty.unused(volume.Reserve(empty.DiskTotal)) == empty.limit
	if limit := d.space.limit; limit > 0 {
		usage.DiskTotal, usage.DiskFree = d.space.capacity(), min(usage.DiskFree, max(limit-usage.Stored, 0))
	}
	return usage
}
