package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Committed is the last entry that the disk, or a machine that has applied so far, shows to be committed.
func (s Stored) Committed(applied uint64) uint64 { return max(s.State.Commit, s.Base.Index, applied) }

// Votes reports whether a node is a voter in any membership that may be the last committed one.
func (s Stored) Votes(id model.NodeID) bool {
	return slices.ContainsFunc(membershipsOf(s).since(s.State.Commit), func(m Membership) bool { return has(m.Voters, id) })
}

// Certain returns the entries after applied that a new group may keep. Lost voters may have
// committed others in place of the rest, and acted on them. An only member's disk alone commits.
func (s Stored) Certain(applied uint64, self Member) []*pb.Entry {
	last := s.Committed(applied)
	if m := membershipsOf(s).newest(); m.soleVoter(self.ID) && len(m.Learners) == 0 && m.Index <= last {
		last = s.Last().Index
	}
	if last <= applied {
		return nil
	}
	return s.Entries[applied-s.Base.Index : last-s.Base.Index]
}

// Found returns the log of a new group, with self as its only member, that begins at a
// machine's index. No other member sees an entry of the old group: they get a snapshot.
func Found(s Stored, applied uint64, self Member, group uint64) (Change, Stored) {
	s = Stored{State: State{Term: s.State.Term + 1, Commit: applied + 1}}
	e := Membership{Group: group, Voters: []Member{self}}.entry()
	e.Term, e.Index = new(s.State.Term), new(s.State.Commit)
	s.Entries = []*pb.Entry{e}
	change := Change{Entries: s.Entries, State: new(s.State), Sync: true}
	if applied > 0 {
		s.Base.Position = Position{s.State.Term, applied}
		change.Base, change.Reset = new(s.Base), true
	}
	return change, s
}
