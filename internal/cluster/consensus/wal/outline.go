package wal

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
)

// An outline is a finished segment's contents with each entry's length in place of its data. It spares a start the reading of a
// long log. It is not synced, since the segment is read if it is missing or damaged.
const (
	outlineSuffix = ".outline"
	// outlineAfter is more segments than a log has while all its members keep up.
	outlineAfter = 8
)

func (e entry) mayBeHollow() bool { return e.Type == pb.EntryNormal && len(e.Data) > 0 }

// note adds a record to an outline.
func (c *contents) note(b body, offset, end int) {
	b.Changes = slices.Clone(b.Changes)
	for i := range b.Changes {
		entries := slices.Clone(b.Changes[i].Entries)
		for j, e := range entries {
			c.Highest = max(c.Highest, e.Index)
			if e.mayBeHollow() {
				entries[j].Data = binary.AppendUvarint(nil, uint64(len(e.Data)))
			}
		}
		b.Changes[i].Entries = entries
	}
	c.Bodies, c.Offsets, c.Length, c.Outline = append(c.Bodies, b), append(c.Offsets, offset), end, true
}

func (c *contents) outline() (outline contents) {
	for i, b := range c.Bodies {
		outline.note(b, c.Offsets[i], c.Length)
	}
	return outline
}

// raft keeps no data of an entry that has been applied.
func (c *contents) raft(e entry, applied uint64) *pb.Entry {
	if e.Index > applied || !e.mayBeHollow() {
		return e.raft()
	}
	length := uint64(len(e.Data))
	if c.Outline {
		length, _ = binary.Uvarint(e.Data)
	}
	return core.Hollow(core.Position{Term: e.Term, Index: e.Index}, int(length))
}

func (l *Log) saveOutline(number uint64) {
	if file, err := l.fs.Create(l.path(number)+outlineSuffix, vfs.WriteCategoryUnspecified); err == nil {
		_, err = file.Write(encodeRecord(position{number, 0}, 0, l.outline))
		_ = errors.Join(err, file.Close())
	}
}

// skim reads no more of a finished segment than a machine needs that has applied so far.
func (l *Log) skim(number, applied uint64) (contents, error) {
	var c contents
	if err := l.readRecord(l.path(number)+outlineSuffix, position{number, 0}, &c); err != nil || c.Highest > applied {
		return l.read(number)
	}
	return c, nil
}
