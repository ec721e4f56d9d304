// Package wal keeps a Raft node's log, and a snapshot that it has received, on
// disk. The log is a run of numbered segments, each a run of checksummed records.
package wal

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/system/volume"
)

// DefaultSegmentBytes is also the room that the log holds in reserve.
const DefaultSegmentBytes = 16 << 20

const (
	segmentSuffix = ".log"
	// spareName is an empty file that holds the room for the next segment, so
	// that the log outlasts a full disk for long enough to free some.
	spareName = "spare"
)

// Log is an open log. It is not safe for concurrent use.
type Log struct {
	fs           vfs.FS
	dir          string
	segmentBytes int

	segments []segment
	// file is the last segment, or nil if the next write must begin a new one.
	// A segment of an earlier run is never written to, as its end may be torn.
	file            vfs.File
	length, durable int
	end             end
	hasSpare        bool
	// mayLeave is unset in a new segment, and after a failed write, whose record may be whole all the same.
	mayLeave bool

	state   core.State
	base    core.Base
	entries entryIndex
	outline contents // of the last segment
}

type segment struct {
	number  uint64
	highest uint64 // none of its entries that still count has a higher index
}

// noteEntries follows a change in the last of the segments, whose entries replace those of any from their first index on.
func noteEntries(segments []segment, c change) {
	n := len(c.Entries)
	if n == 0 {
		return
	}
	for i := range segments {
		segments[i].highest = min(segments[i].highest, c.Entries[0].Index-1)
	}
	segments[len(segments)-1].highest = c.Entries[n-1].Index
}

func (l *Log) path(number uint64) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%012d%s", number, segmentSuffix))
}

// Write stores changes as one record, with at most one sync. If volume.IsFull holds for
// its error, call it again with the same changes. After any other, stop.
func (l *Log) Write(changes []core.Change) error {
	var b body
	sync := false
	for _, c := range changes {
		if c.Base != nil || c.State != nil || len(c.Entries) > 0 {
			b.Changes, sync = append(b.Changes, changeOf(c)), sync || c.Sync
		}
	}
	if len(b.Changes) == 0 {
		return nil
	}
	if l.file == nil || l.length >= l.segmentBytes {
		if err := l.beginSegment(); err != nil {
			return err
		}
	}
	needed := l.neededAfter(b.Changes)
	b.Oldest = needed[0].number
	at := position{needed[len(needed)-1].number, l.length}
	record := encodeRecord(at, l.durable, b)
	// The last record of a segment passes the room that was reserved. A full disk has none for that, while the spare has.
	if l.mayLeave && l.length+len(record) > l.segmentBytes && volume.IsFull(l.file.Preallocate(int64(l.length), int64(len(record)))) {
		if err := l.beginSegment(); err != nil {
			return err
		}
		return l.Write(changes)
	}
	written, err := l.end.write(l.file, at, record, sync)
	l.mayLeave = err == nil
	if err != nil {
		return err
	}
	l.end, l.length = written, l.length+len(record)
	if sync {
		l.durable = l.length
	}
	l.outline.note(b, at.offset, l.length)
	l.note(b.Changes, at, needed)
	return nil
}

// neededAfter returns the segments that still matter once changes are durable.
func (l *Log) neededAfter(changes []change) []segment {
	needed := l.segments
	for _, c := range changes {
		for c.Base != nil && len(needed) > 1 && (c.Reset || needed[0].highest <= c.Base.Index) {
			needed = needed[1:]
		}
	}
	return needed
}

func (l *Log) note(changes []change, at position, needed []segment) {
	for _, c := range changes {
		noteEntries(needed, c)
		l.entries.note(c, at)
		if c.State != nil {
			l.state = *c.State
		}
		if c.Base != nil {
			l.base = *c.Base
		}
	}
	if len(needed) < len(l.segments) {
		l.segments = slices.Clone(needed)
		l.removeBefore(needed[0].number)
		l.reserve()
	}
}

// removeBefore may fail: it is tried again with each segment that falls free.
func (l *Log) removeBefore(oldest uint64) {
	for _, suffix := range []string{outlineSuffix, ""} {
		numbers, _ := l.list(segmentSuffix + suffix)
		for _, number := range numbers {
			if number < oldest {
				_ = l.fs.Remove(l.path(number) + suffix)
			}
		}
	}
}

// beginSegment starts a segment with all that must outlive the ones before it.
func (l *Log) beginSegment() error {
	if l.file != nil {
		if err := l.file.SyncData(); err != nil {
			return err
		}
		if err := l.Close(); err != nil {
			return err
		}
	}
	next := segment{number: 1}
	if n := len(l.segments); n > 0 {
		next.number = l.segments[n-1].number + 1
	}
	segments := append(slices.Clip(l.segments), next)
	first := body{Oldest: segments[0].number, Previous: l.length, Changes: []change{{Base: new(l.base), State: new(l.state)}}}
	record := encodeRecord(position{next.number, 0}, 0, first)
	file, err := l.createSegment(l.path(next.number))
	if err != nil {
		return err
	}
	written, err := end{}.write(file, position{next.number, 0}, record, true)
	if err := errors.Join(err, volume.SyncFolder(l.fs, l.dir)); err != nil {
		return errors.Join(err, file.Close())
	}
	l.file, l.end, l.segments, l.length, l.durable, l.mayLeave = file, written, segments, len(record), len(record), false
	if len(segments) > 1 {
		l.release(next.number - 1)
	}
	l.reserve()
	if len(segments) > outlineAfter {
		l.saveOutline(next.number - 1)
	}
	l.outline = contents{}
	l.outline.note(first, 0, l.length)
	return nil
}

// release gives back the room that a finished segment did not use, or each restart would cost that much.
func (l *Log) release(number uint64) {
	file, err := l.fs.OpenReadWrite(l.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && file.Fd() != vfs.InvalidFd {
		_ = syscall.Ftruncate(int(file.Fd()), info.Size())
	}
}

func (l *Log) createSegment(path string) (vfs.File, error) {
	l.reserve()
	if !l.hasSpare {
		return l.fs.Create(path, vfs.WriteCategoryUnspecified)
	}
	l.hasSpare = false
	if err := l.fs.Rename(l.fs.PathJoin(l.dir, spareName), path); err != nil {
		return nil, err
	}
	return l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

// reserve takes as much room for the next segment as the disk will give.
func (l *Log) reserve() {
	path := l.fs.PathJoin(l.dir, spareName)
	// A crash in the middle of a rename can leave a segment under this name too.
	if info, err := l.fs.Stat(path); err == nil && info.Size() > 0 && l.fs.Remove(path) != nil {
		return
	}
	file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	l.hasSpare = err == nil
	if l.hasSpare {
		_ = file.Preallocate(0, int64(l.segmentBytes))
		_ = file.Close()
	}
}

// Close releases the log's file.
func (l *Log) Close() error {
	file := l.file
	l.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}
