package core

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Member is a node and where it is reached.
type Member struct {
	ID   model.NodeID
	Addr string
}

func (m Member) String() string { return fmt.Sprintf("%s (%s)", m.ID, m.Addr) }

// Membership is who is in the group. Each change to it is a log entry that holds
// the whole new value, which is never modified.
type Membership struct {
	// Group tells apart logs that have no common history. It is 0 in an empty log.
	Group            uint64
	Position         // of the entry that set it
	Voters, Learners []Member
	// Earlier has the entries of the last memberships before it, with none left out. A program before Version7 ignores and drops it.
	Earlier []Position `cbor:",omitempty" json:",omitempty"`
}

const mostEarlier = 32

func has(members []Member, id model.NodeID) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return m.ID == id })
}

func without(members []Member, id model.NodeID) []Member {
	return slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.ID == id })
}

func count(members []Member, holds func(model.NodeID) bool) int {
	return model.Count(members, func(m Member) bool { return holds(m.ID) })
}

func isQuorum(voters []Member, holds func(model.NodeID) bool) bool {
	return count(voters, holds) > len(voters)/2
}

func (m Membership) all() []Member { return slices.Concat(m.Voters, m.Learners) }

func (m Membership) soleVoter(id model.NodeID) bool {
	return len(m.Voters) == 1 && m.Voters[0].ID == id
}

func (m Membership) confState() *pb.ConfState {
	state := pb.EnsureConfState(nil)
	for _, voter := range m.Voters {
		state.Voters = append(state.Voters, uint64(voter.ID))
	}
	for _, learner := range m.Learners {
		state.Learners = append(state.Learners, uint64(learner.ID))
	}
	return state
}

// changesTo lists the single steps that take raft from m to next.
func (m Membership) changesTo(next Membership) (changes []*pb.ConfChange) {
	add := func(kind pb.ConfChangeType, members, except []Member) {
		for _, member := range members {
			if !has(except, member.ID) {
				changes = append(changes, &pb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(member.ID))})
			}
		}
	}
	add(pb.ConfChangeAddNode, next.Voters, m.Voters)
	add(pb.ConfChangeAddLearnerNode, next.Learners, m.Learners)
	add(pb.ConfChangeRemoveNode, m.all(), next.all())
	return changes
}

func (m Membership) entry() *pb.Entry {
	data, err := proto.Marshal(&pb.ConfChange{Context: codec.Marshal(m)})
	check(err)
	return &pb.Entry{Type: pb.EntryConfChange.Enum(), Data: data}
}

// membershipIn returns the membership that an entry sets, if it sets one.
func membershipIn(e *pb.Entry) (m Membership, ok bool) {
	if e.GetType() != pb.EntryConfChange {
		return m, false
	}
	var change pb.ConfChange
	check(proto.Unmarshal(e.GetData(), &change))
	check(codec.Unmarshal(change.GetContext(), &m))
	m.Position = positionOf(e)
	return m, true
}

// memberships are all those of a log, from the one at its base.
type memberships []Membership

func membershipsOf(s Stored) memberships { return memberships{s.Base.Membership}.extend(s.Entries) }

// extend follows a change to the log's entries.
func (h memberships) extend(entries []*pb.Entry) memberships {
	if len(entries) > 0 {
		h = h[:h.find(entries[0].GetIndex()-1)+1]
	}
	for _, e := range entries {
		if m, ok := membershipIn(e); ok {
			h = append(slices.Clip(h), m)
		}
	}
	return h
}

func (h memberships) find(index uint64) int {
	i := len(h) - 1
	for i > 0 && h[i].Index > index {
		i--
	}
	return i
}

// since begins with the membership in force at index.
func (h memberships) since(index uint64) memberships { return h[h.find(index):] }

func (h memberships) newest() Membership { return h[len(h)-1] }

// lineage is the Earlier of the membership that follows m.
func (m Membership) lineage() []Position {
	return append(slices.Clone(m.Earlier[max(0, len(m.Earlier)-mostEarlier+1):]), m.Position)
}

// inForceAt returns the entry of the membership at an index, unless that is too long ago.
func (h memberships) inForceAt(index uint64) (_ Position, known bool) {
	m := h.since(index)[0]
	if m.Index <= index {
		return m.Position, true
	}
	for _, earlier := range slices.Backward(m.Earlier) {
		if earlier.Index <= index {
			return earlier, true
		}
	}
	return Position{}, false
}

// rivalledBy reports whether m is a membership of this group that the log lacks, and whose voters the log's own cannot outvote.
func (h memberships) rivalledBy(m Membership) bool {
	own := h.newest()
	inForce, known := h.inForceAt(m.Index)
	return m.Group == own.Group && known && inForce != m.Position &&
		!isQuorum(m.Voters, func(id model.NodeID) bool { return has(own.Voters, id) })
}
