package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/model"
)

// election is a follower's timer. Raft's own is never ticked: it cannot be
// seeded, and knows nothing of recovery or stalled disks.
type election struct {
	lastLeader model.NodeID
	leaseEnds  int
	campaignAt int
	restUntil  int // the node gave its leadership away, and does not want it back
}

// restartTimer gives each voter but the last leader a turn of its own, since two
// that stand at the same moment split the vote.
func (c *Core) restartTimer(least int) {
	others := without(c.membership.Voters, c.election.lastLeader)
	turn := slices.IndexFunc(others, func(m Member) bool { return m.ID == c.Self.ID })
	if turn < 0 {
		turn = len(others)
	}
	c.election.campaignAt = c.now + least + turn*turnTicks + c.rand.IntN(2)
}

// noteActivity restarts the timer if m came from the leader or won this node's vote.
func (c *Core) noteActivity(m *pb.Message) {
	status := c.raft.BasicStatus()
	if m.GetTerm() != status.GetTerm() {
		return
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap, pb.MsgTimeoutNow:
		c.election.lastLeader, c.election.leaseEnds = model.NodeID(m.GetFrom()), c.now+leaseTicks
		c.restartTimer(electionTicks)
	case pb.MsgVote:
		if status.GetVote() == m.GetFrom() {
			c.restartTimer(electionTicks)
		}
	}
}

func (c *Core) tickElection() {
	status := c.raft.BasicStatus()
	if status.RaftState == raft.StateLeader {
		c.raft.Tick()
		c.election.lastLeader = c.Self.ID
		c.restartTimer(electionTicks)
		return
	}
	if status.Lead != raft.None && c.now >= c.election.leaseEnds {
		check(c.raft.ForgetLeader())
	}
	// A vote counts only once it is on disk, so time spent writing is not silence.
	if status.RaftState == raft.StateCandidate && len(c.writes) > 0 {
		c.restartTimer(electionTicks)
	}
	if c.now >= c.election.campaignAt && c.fit() {
		c.restartTimer(electionTicks)
		check(c.raft.Campaign())
	}
}

// campaignAlone spares the only voter the wait for a timer.
func (c *Core) campaignAlone() bool {
	if !c.membership.soleVoter(c.Self.ID) || c.raft.BasicStatus().RaftState != raft.StateFollower || !c.fit() {
		return false
	}
	check(c.raft.Campaign())
	return true
}

// fit reports whether this node would make a good leader.
func (c *Core) fit() bool {
	return c.recovered() && !c.stalled() && !c.installing && c.now >= c.election.restUntil
}

// raiseTerm makes the node a follower in term, unless it has reached that term.
func (c *Core) raiseTerm(term uint64) {
	if term > c.raft.BasicStatus().GetTerm() {
		c.step(&pb.Message{Type: pb.MsgStorageAppendResp.Enum(), From: new(raft.LocalAppendThread), Term: new(term)})
		c.followLeadership()
	}
}

// renewTerm makes a leader stand again at once, as if it had handed over to itself.
func (c *Core) renewTerm() {
	c.raiseTerm(c.office.term + 1)
	c.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(c.Self.ID))})
}
