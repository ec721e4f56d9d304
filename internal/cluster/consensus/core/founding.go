package core

import pb "go.etcd.io/raft/v3/raftpb"

// Committed is the last entry that the disk, or a machine that has applied so far, shows to be committed.
func (s Stored) Committed(applied uint64) uint64 { return max(s.State.Commit, s.Base.Index, applied) }

// Found returns the change that makes self the only member of a new group, and the
// log after it. That keeps only what is known to be committed: the lost voters may
// have committed other entries in place of the rest, and acted on them.
//
// The change is empty if self is the only member already, as its disk alone commits.
func Found(s Stored, applied uint64, self Member, group uint64) (Change, Stored) {
	committed := s.Committed(applied)
	if m := historyOf(s).newest(); m.soleVoter(self.ID) && len(m.Learners) == 0 && m.Index <= committed {
		return Change{}, s
	}
	s.State = State{Term: s.State.Term + 1, Commit: committed + 1}
	e := Membership{Group: group, Voters: []Member{self}}.entry()
	e.Term, e.Index = new(s.State.Term), new(s.State.Commit)
	kept := committed - s.Base.Index
	s.Entries = append(s.Entries[:kept:kept], e)
	return Change{Entries: []*pb.Entry{e}, State: new(s.State), Sync: true}, s
}

// founding is the entry that began the present group, if the log still shows an
// earlier group, and otherwise 0.
//
// A member that held only a part of the log up to there would take itself for one of
// the earlier group: it would reject its leader, and might elect another. So those
// entries are never sent. They are compacted at once, and a snapshot goes instead.
func (h history) founding() uint64 {
	for i := len(h) - 1; i > 0; i-- {
		if earlier := h[i-1].Group; earlier != 0 && earlier != h[i].Group {
			return h[i].Index
		}
	}
	return 0
}
