package core

import (
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/codec"
)

// entryOverhead is about what an entry takes in memory beside its data.
const entryOverhead = 150

func sizeOf(entries []*pb.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.GetData()) + entryOverhead
	}
	return bytes
}

// blank stands in for data, so that raft weighs a hollow entry like a whole one.
var blank [maxMessageBytes]byte

// Hollow is an entry whose data, of at least a byte, is on the disk alone.
func Hollow(at Position, length int) *pb.Entry {
	return &pb.Entry{Term: new(at.Term), Index: new(at.Index), Data: blank[:min(length, len(blank))]}
}

// IsHollow reports an entry that must be read from the log before it is sent.
func IsHollow(e *pb.Entry) bool { return len(e.GetData()) > 0 && &e.GetData()[0] == &blank[0] }

// storage is the written part of the log. It holds the entries that are new or have yet to be applied, and a mark for the others.
type storage struct {
	initial    State
	membership Membership
	base       uint64
	marks      []mark // from the base on
	hollowed   uint64 // the last index that has been looked at
}

type mark struct {
	term  uint64
	end   int       // the size of the log up to here, counted from any point
	entry *pb.Entry // nil if it is hollow
}

// markBytes is about what a hollow entry takes in memory, here and in the log's index.
const markBytes = 64

func newStorage(stored Stored, membership Membership) *storage {
	s := &storage{initial: stored.State, membership: membership}
	s.reset(stored.Base)
	s.append(stored.Entries)
	return s
}

func (s *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.initial.Term), Vote: new(s.initial.Vote), Commit: new(s.initial.Commit)}, s.membership.confState(), nil
}

// Snapshot returns a stand-in. The real one is made when it is sent, and is no older.
func (s *storage) Snapshot() (*pb.Snapshot, error) {
	return Base{Position: s.position(s.baseIndex())}.snapshot(), nil
}

func (s *storage) FirstIndex() (uint64, error) { return s.base + 1, nil }

func (s *storage) LastIndex() (uint64, error) { return s.lastIndex(), nil }

func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.base:
		return 0, raft.ErrCompacted
	case index > s.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.marks[index-s.base].term, nil
}

func (s *storage) Entries(from, to, most uint64) (entries []*pb.Entry, _ error) {
	if from <= s.base {
		return nil, raft.ErrCompacted
	}
	for index := from; index < to && (index == from || uint64(s.bytes(from-1, index)) <= most); index++ {
		m := s.marks[index-s.base]
		if m.entry == nil {
			m.entry = Hollow(Position{m.term, index}, s.bytes(index-1, index)-entryOverhead)
		}
		entries = append(entries, m.entry)
	}
	return entries, nil
}

func (s *storage) bytes(after, through uint64) int {
	return s.marks[through-s.base].end - s.marks[after-s.base].end
}

func (s *storage) reset(base Base) {
	s.base, s.marks, s.hollowed = base.Index, []mark{{term: base.Term}}, base.Index
}

// append replaces any entries from the first one's index on.
func (s *storage) append(entries []*pb.Entry) {
	for _, e := range entries {
		before := s.marks[:e.GetIndex()-s.base]
		m := mark{e.GetTerm(), before[len(before)-1].end + len(e.GetData()) + entryOverhead, e}
		if IsHollow(e) {
			m.entry = nil
		}
		s.marks = append(before, m)
	}
}

func (s *storage) compact(index uint64) {
	dropped := index - s.base
	clear(s.marks[:dropped])
	s.base, s.marks, s.hollowed = index, s.marks[dropped:], max(s.hollowed, index)
}

// hollow lets go of the data up to an index.
func (s *storage) hollow(index uint64) {
	for ; s.hollowed < index; s.hollowed++ {
		if m := &s.marks[s.hollowed+1-s.base]; m.entry.GetType() == pb.EntryNormal && len(m.entry.GetData()) > 0 {
			m.entry = nil
		}
	}
}

func (s *storage) baseIndex() uint64 { return s.base }

func (s *storage) lastIndex() uint64 { return s.base + uint64(len(s.marks)-1) }

func (s *storage) last() Position { return s.position(s.lastIndex()) }

func (s *storage) position(index uint64) Position {
	term, err := s.Term(index)
	check(err)
	return Position{term, index}
}

// tail returns the lowest index after which the entries fit in so many bytes.
func (s *storage) tail(bytes int) uint64 {
	last := len(s.marks) - 1
	return s.base + uint64(sort.Search(last, func(i int) bool { return s.marks[last].end-s.marks[i].end <= bytes }))
}

// Same reports whether two bases stand for the same entries.
func (b Base) Same(o Base) bool {
	return b.Position == o.Position && b.Membership.Group == o.Membership.Group
}

func (b Base) snapshot() *pb.Snapshot {
	return &pb.Snapshot{
		Data:     codec.Marshal(b),
		Metadata: &pb.SnapshotMetadata{Index: new(b.Index), Term: new(b.Term), ConfState: b.Membership.confState()},
	}
}

func baseOf(snapshot *pb.Snapshot) (base Base) {
	check(codec.Unmarshal(snapshot.GetData(), &base))
	return base
}
