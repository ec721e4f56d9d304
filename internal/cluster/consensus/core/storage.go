package core

import (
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

// storage mirrors the written part of the log in memory.
type storage struct {
	*raft.MemoryStorage
	initial    State
	membership Membership
}

func newStorage(stored Stored, membership Membership) *storage {
	s := &storage{MemoryStorage: raft.NewMemoryStorage(), initial: stored.State, membership: membership}
	if stored.Base.Index > 0 {
		s.reset(stored.Base)
	}
	check(s.Append(stored.Entries))
	return s
}

func (s *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.initial.Term), Vote: new(s.initial.Vote), Commit: new(s.initial.Commit)}, s.membership.confState(), nil
}

// Snapshot returns a stand-in. The real one is made when it is sent, and is no older.
func (s *storage) Snapshot() (*pb.Snapshot, error) {
	return Base{Position: s.position(s.baseIndex())}.snapshot(), nil
}

func (s *storage) reset(base Base) { check(s.ApplySnapshot(base.snapshot())) }

func (s *storage) baseIndex() uint64 {
	first, err := s.FirstIndex()
	check(err)
	return first - 1
}

func (s *storage) lastIndex() uint64 {
	last, err := s.LastIndex()
	check(err)
	return last
}

func (s *storage) last() Position { return s.position(s.lastIndex()) }

func (s *storage) position(index uint64) Position {
	term, err := s.Term(index)
	check(err)
	return Position{term, index}
}

func (s *storage) entries() []*pb.Entry {
	if s.lastIndex() == s.baseIndex() {
		return nil
	}
	entries, err := s.Entries(s.baseIndex()+1, s.lastIndex()+1, ^uint64(0))
	check(err)
	return entries
}

// tail returns the lowest index after which the entries fit in so many bytes.
func (s *storage) tail(bytes int) uint64 {
	base, index, entries := s.baseIndex(), s.lastIndex(), s.entries()
	for ; index > base; index-- {
		bytes -= sizeOf(entries[index-base-1 : index-base])
		if bytes < 0 {
			break
		}
	}
	return index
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
