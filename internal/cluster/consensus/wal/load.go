package wal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/system/volume"
)

var (
	// ErrDamaged means that something which was once durable is changed or gone.
	ErrDamaged = errors.New("the log is damaged")
	// ErrNewer means that a later release wrote the log.
	ErrNewer = errors.New("the log has a newer format than this release reads")
)

// contents is a segment's whole records, and where they end.
type contents struct {
	Bodies  []body
	Offsets []int
	Length  int
	// Outline is set, with the highest index of any entry, if they are one.
	Outline bool
	Highest uint64
}

// Open reads the log in dir, which it creates if need be. All that it returns is durable.
// The entries that a machine has applied come back hollow.
func Open(fs vfs.FS, dir string, segmentBytes int, applied uint64) (*Log, core.Stored, error) {
	l := &Log{fs: fs, dir: dir, segmentBytes: segmentBytes}
	if err := l.makeDir(); err != nil {
		return nil, core.Stored{}, err
	}
	stored, err := l.load(applied)
	if err != nil {
		return nil, core.Stored{}, err
	}
	l.state, l.base = stored.State, stored.Base
	return l, stored, nil
}

func (l *Log) makeDir() error {
	var created []string
	for dir := l.dir; ; dir = l.fs.PathDir(dir) {
		if _, err := l.fs.Stat(dir); !errors.Is(err, os.ErrNotExist) || dir == l.fs.PathDir(dir) {
			break
		}
		created = append(created, l.fs.PathDir(dir))
	}
	if err := l.fs.MkdirAll(l.dir, 0o700); err != nil {
		return err
	}
	for _, dir := range append(created, l.dir) {
		if err := volume.SyncFolder(l.fs, dir); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) list(suffix string) (numbers []uint64, err error) {
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, suffix)
		if number, err := strconv.ParseUint(digits, 10, 64); ok && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (l *Log) load(applied uint64) (stored core.Stored, err error) {
	numbers, err := l.list(segmentSuffix)
	if err != nil || len(numbers) == 0 {
		return stored, err
	}
	newest := numbers[len(numbers)-1]
	last, err := l.read(newest)
	if err == nil && len(last.Bodies) == 0 { // a crash came as the segment was begun
		newest--
		if newest == 0 {
			return stored, nil
		}
		last, err = l.read(newest)
	}
	if err != nil {
		return stored, err
	}
	if len(last.Bodies) == 0 {
		return stored, l.damaged(position{newest, 0})
	}
	oldest := last.Bodies[len(last.Bodies)-1].Oldest
	for number := oldest; number <= newest; number++ {
		c := last
		if number < newest {
			if c, err = l.skim(number, applied); err != nil {
				return stored, err
			}
		}
		if err := l.replay(&stored, number, c, applied); err != nil {
			return stored, err
		}
	}
	l.outline = last.outline()
	l.removeBefore(oldest)
	return stored, l.trim(&stored)
}

func (l *Log) damaged(at position) error {
	return fmt.Errorf("%w: %s at byte %d", ErrDamaged, l.path(at.segment), at.offset)
}

// read also syncs the segment: after a crash of the process alone, what it shows
// may not be on the disk yet.
func (l *Log) read(number uint64) (c contents, err error) {
	file, err := l.fs.Open(l.path(number))
	if errors.Is(err, os.ErrNotExist) {
		return c, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return c, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return c, err
	}
	for {
		at := position{number, c.Length}
		h, ok := headerAt(data, at)
		if ok && h.version > version {
			return c, fmt.Errorf("%w: %s has version %d", ErrNewer, l.path(number), h.version)
		}
		var encoded []byte
		if ok {
			encoded, ok = h.bodyAt(data, at)
		}
		if !ok {
			if data, ok, err = l.mend(data, at); err != nil {
				return c, err
			} else if ok {
				continue
			}
		}
		if !ok && !wasDurable(data, at) {
			return c, file.SyncData()
		}
		var b body
		if !ok || codec.Unmarshal(encoded, &b) != nil {
			return c, l.damaged(at)
		}
		c.Bodies, c.Offsets, c.Length = append(c.Bodies, b), append(c.Offsets, c.Length), c.Length+headerSize+len(encoded)
	}
}

// mend returns a segment's bytes with what its echoes repeat, and reports whether that makes a bad record whole. If so, it mends the file too.
func (l *Log) mend(data []byte, bad position) (_ []byte, whole bool, err error) {
	mended := echoed(data, bad)
	if mended == nil {
		return data, false, nil
	}
	h, whole := headerAt(mended, bad)
	if whole {
		_, whole = h.bodyAt(mended, bad)
	}
	if !whole {
		return mended, false, nil
	}
	file, err := l.fs.OpenReadWrite(l.path(bad.segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	_, err = file.WriteAt(slices.Clone(mended[bad.offset:]), int64(bad.offset))
	return mended, true, errors.Join(err, file.SyncData())
}

func (l *Log) replay(stored *core.Stored, number uint64, c contents, applied uint64) error {
	if len(c.Bodies) == 0 {
		return l.damaged(position{number, 0})
	}
	if len(l.segments) > 0 && c.Bodies[0].Previous != l.length {
		return l.damaged(position{number - 1, l.length})
	}
	l.segments, l.length = append(l.segments, segment{number: number}), c.Length
	for i, b := range c.Bodies {
		for _, change := range b.Changes {
			change.applyTo(stored, func(e entry) *pb.Entry { return c.raft(e, applied) })
			l.entries.note(change, position{number, c.Offsets[i]})
			noteEntries(l.segments, change)
		}
	}
	return nil
}

func (c change) applyTo(stored *core.Stored, convert func(entry) *pb.Entry) {
	if c.Base != nil {
		stored.Base = *c.Base
	}
	if c.State != nil {
		stored.State = *c.State
	}
	if c.Reset {
		stored.Entries = nil
	}
	for _, e := range c.Entries {
		for n := len(stored.Entries); n > 0 && stored.Entries[n-1].GetIndex() >= e.Index; n-- {
			stored.Entries = stored.Entries[:n-1]
		}
		stored.Entries = append(stored.Entries, convert(e))
	}
}

// trim drops the entries that the base stands for, and checks the rest.
func (l *Log) trim(stored *core.Stored) error {
	for len(stored.Entries) > 0 && stored.Entries[0].GetIndex() <= stored.Base.Index {
		stored.Entries[0], stored.Entries = nil, stored.Entries[1:]
	}
	if last := stored.Last().Index; last != stored.Base.Index+uint64(len(stored.Entries)) || last < stored.State.Commit {
		return fmt.Errorf("%w: entries are missing from %s", ErrDamaged, l.dir)
	}
	return nil
}
