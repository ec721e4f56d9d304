package core

import (
	"cmp"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Position names a log entry.
type Position struct{ Term, Index uint64 }

// Compare orders two logs by how current their last entries are.
func (p Position) Compare(o Position) int {
	return cmp.Or(cmp.Compare(p.Term, o.Term), cmp.Compare(p.Index, o.Index))
}

// Base stands for the entries that a log no longer holds.
type Base struct {
	Position
	Membership Membership
}

// State is raft's hard state.
type State struct{ Term, Vote, Commit uint64 }

// Stored is what a disk holds. The entries follow Base with no gap.
type Stored struct {
	State   State
	Base    Base
	Entries []*pb.Entry
}

// Last is the position of the log's last entry.
func (s Stored) Last() Position {
	if len(s.Entries) == 0 {
		return s.Base.Position
	}
	return positionOf(s.Entries[len(s.Entries)-1])
}

func positionOf(e *pb.Entry) Position { return Position{e.GetTerm(), e.GetIndex()} }

// Change is one step of the stored log. It may be empty.
type Change struct {
	// Base drops the entries up to it or, with Reset, all of them.
	Base  *Base
	Reset bool
	// Entries replace any that the log holds from the first one's index on.
	Entries []*pb.Entry
	State   *State
	// Sync is set if the change must be durable before it counts as written.
	Sync bool
}

// Envelope is a message between nodes. One of Raft, Lost, Probe, Answer and Parting is set, or Token alone.
type Envelope struct {
	From Member
	// To.ID is zero in a probe for whoever is at To.Addr.
	To    Member
	Group uint64
	// Fit is set if the sender has recovered, and its disk and state machine keep up.
	Fit bool
	// Forked is set if the sender has found the receiver's Past to contradict its own.
	Past   Past `cbor:",omitzero"`
	Forked bool `cbor:",omitempty"`

	Raft *pb.Message `cbor:"-"`
	// Confirmed and Base go with a heartbeat: an entry that the follower has confirmed, and the last that the leader has dropped.
	Confirmed Position `cbor:",omitzero"`
	Base      uint64   `cbor:",omitempty"`
	// Settled goes with a heartbeat too: a follower that has Confirmed lacks nothing that the leader counts on it for.
	Settled bool `cbor:",omitempty"`
	// Testimony goes with an acknowledgement of entries.
	Testimony Testimony `cbor:",omitzero"`
	// Committed goes with a pre-vote or its answer: the entry of the sender's membership.
	Committed Position `cbor:",omitzero"`
	// Lost is the term of a heartbeat whose Confirmed the follower does not have.
	Lost uint64 `cbor:",omitempty"`

	Probe   *Probe   `cbor:",omitempty"`
	Answer  *Answer  `cbor:",omitempty"`
	Parting *Parting `cbor:",omitempty"`
	// Token goes with a heartbeat or its answer, for a Parting to quote.
	Token uint64 `cbor:",omitempty"`
}

// Transfer heads a snapshot on its way from a leader.
type Transfer struct {
	From, To Member
	Term     uint64
	Base     Base
}

// Task is work for the state machine.
type Task struct {
	// Restore, if not zero, is the index of the received snapshot to install.
	Restore uint64
	Entries []*pb.Entry
	// Proposals stands beside Entries, and is nil for those not proposed here.
	Proposals []*Proposal

	done []*pb.Message
}

// Proposal is data for the log.
type Proposal struct {
	Data  []byte
	Local any
	// Done is called once: with nil when applied, or with ErrTermOver.
	Done func(error)
}

// Output is what the caller must do. Only Memo comes before anything else in it.
type Output struct {
	// Memo, if set, must first replace the last one in the machine's memory.
	Memo *Memo
	// Send may be lost, repeated or reordered. Its hollow entries must first be filled.
	Send []Envelope
	// Write goes to the log in order. Report with Written.
	Write []Change
	// Apply goes to the state machine in order. Report each with Applied.
	Apply []Task
	// Sync asks to make the state machine durable. Report with Synced.
	Sync bool
	// Snapshot lists who needs one. Use Describe, and report with SnapshotSent.
	Snapshot []Member
}

// Status is a node's view of the group.
type Status struct {
	Group  uint64 // as in Membership
	Term   uint64
	Leader model.NodeID // 0 if none is known
	Voters []Member
	// Waiting says whom the node waits for, until it is sure to have all that it ever confirmed.
	Waiting string
	// Stuck says why the node does none of its work.
	Stuck string
	// Unbacked is how long ago this node, as leader, last heard from most voters.
	Unbacked time.Duration
	// Seats has the voters as they were committed.
	Seats Membership
	// Dissenters are the addresses of those whose logs contradict this one.
	Dissenters []string
	// SupersededBy is set if the node must give up its log and state, and start empty among these voters.
	SupersededBy []Member

	memberships memberships
	trusted     bool
	self        model.NodeID
	retired     func(model.NodeID) bool
}

// Disputes reports whether one who has followed some Seats must not follow this log.
// If they have a voter that this has retired, and lack this node, it is they that stem from an old disk.
func (s Status) Disputes(seats Membership) bool {
	return !s.trusted && s.memberships.rivalledBy(seats) && (s.retired == nil || has(seats.Voters, s.self) || count(seats.Voters, s.retired) == 0)
}

// Merge joins consecutive runs of entries, so that a machine that has fallen
// behind takes them in one step. Raft bounds their sum.
func Merge(tasks []Task) (merged []Task) {
	for _, task := range tasks {
		if n := len(merged); n == 0 || task.Restore != 0 || merged[n-1].Restore != 0 {
			merged = append(merged, Task{Restore: task.Restore})
		}
		last := &merged[len(merged)-1]
		last.Entries = append(last.Entries, task.Entries...)
		last.Proposals = append(last.Proposals, task.Proposals...)
		last.done = append(last.done, task.done...)
	}
	return merged
}
