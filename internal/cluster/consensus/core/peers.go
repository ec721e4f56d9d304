package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"driftwood.example/driftwood/internal/cluster/model"
)

// peer is what another node last said of itself.
type peer struct {
	addr  string
	heard int
	fit   bool
	seats Position // the membership that it knows to be committed
}

// Receive takes a message from another node.
func (c *Core) Receive(e Envelope) {
	if e.From.ID == 0 || e.From.ID == c.Self.ID || c.foreign(e.Group) || (e.To.ID != c.Self.ID && e.To.ID != 0) {
		c.meetStranger(e)
		return
	}
	if c.disputes(e) {
		return
	}
	c.peers[e.From.ID] = peer{addr: e.From.Addr, heard: c.now, fit: e.Fit, seats: e.Past.Membership}
	switch {
	case e.Probe != nil:
		c.answerProbe(e.From, *e.Probe)
	case e.Answer != nil:
		c.takeAnswer(e.From, *e.Answer)
	case e.Parting != nil:
		c.keepParting(e.From.ID, e.Parting)
	case e.Lost != 0:
		// Raft lowers its record of a follower only with a new term.
		c.followLeadership()
		if e.Lost == c.leadership.term {
			c.Log.Warn("a member has lost log entries; starting a new term to send them again", "member", e.From)
			c.renewTerm()
		}
	case c.lacks(e):
		c.post(Envelope{To: e.From, Lost: e.Raft.GetTerm()})
	case e.Raft != nil:
		c.leadersBase = max(c.leadersBase, e.Base)
		c.receiveRaft(e.Raft)
		c.takeTestimony(e)
		c.noteToken(e)
		c.learnCommit(e.From.ID, e.Committed)
	default:
		c.noteToken(e)
	}
}

func (c *Core) foreign(group uint64) bool {
	own := cmp.Or(c.memberships.newest().Group, c.recovery.group)
	return group != 0 && own != 0 && group != own
}

func (c *Core) receiveRaft(m *pb.Message) {
	if !c.recovery.admits(m) || !c.copesWith(m) || c.breaksPledge(m) {
		return
	}
	c.step(m)
	c.noteActivity(m)
}

// copesWith keeps needless work from raft, and any from piling up behind a stalled disk or state machine.
func (c *Core) copesWith(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgTimeoutNow:
		return c.fit()
	case pb.MsgPreVote:
		return !c.stalled() && !c.writesVote()
	case pb.MsgAppResp:
		// An empty one answers a message of an earlier term. Raft would take it for an empty log, and send a snapshot.
		return m.GetIndex() > 0 || m.GetTerm() > c.raft.BasicStatus().GetTerm()
	case pb.MsgApp:
		return !c.stalled() && (c.unapplied <= c.Retention.Memory || c.applied >= c.state.Commit)
	}
	return true
}

// lacks reports whether a leader remembers more of this log than the disk does.
// Raft would believe the heartbeat, and commit entries that are missing or wrong.
func (c *Core) lacks(e Envelope) bool {
	index := e.Confirmed.Index
	if index <= c.log.baseIndex() || c.recovery.phase == listening || e.Raft.GetTerm() < c.raft.BasicStatus().GetTerm() {
		return false
	}
	return index > c.log.lastIndex() || c.log.position(index) != e.Confirmed
}

func (c *Core) progress() map[model.NodeID]tracker.Progress {
	all := map[model.NodeID]tracker.Progress{}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { all[model.NodeID(id)] = p })
	return all
}

// Unreachable reports that messages to a node were lost.
func (c *Core) Unreachable(id model.NodeID) {
	if id != c.Self.ID {
		c.raft.ReportUnreachable(uint64(id))
	}
}

func (c *Core) send(m *pb.Message) {
	to := model.NodeID(m.GetTo())
	switch {
	case to == c.Self.ID:
		c.step(m)
	case m.GetType() == pb.MsgSnap:
		c.askForSnapshot(to)
	case m.GetType() == pb.MsgPreVote || m.GetType() == pb.MsgPreVoteResp:
		if !m.GetReject() {
			c.pledge()
		}
		c.post(Envelope{To: c.locate(to), Raft: m, Committed: c.membership.Position})
	case m.GetType() == pb.MsgHeartbeat:
		e := Envelope{To: c.locate(to), Raft: m, Base: c.log.baseIndex(), Token: c.tokenWith(m)}
		if index := min(c.progress()[to].Match, c.durableIndex()); index >= c.log.baseIndex() {
			e.Confirmed = c.log.position(index)
		}
		m.Commit = new(min(m.GetCommit(), e.Confirmed.Index))
		e.Settled = c.leadership.settledAt != 0 && e.Confirmed.Index >= c.leadership.settledAt
		c.post(e)
	case c.nextEntryTells(m):
	default:
		if m.GetType() == pb.MsgVote && m.GetTerm() == c.state.Term && c.raft.BasicStatus().RaftState == raft.StateCandidate {
			c.awaitVotes()
		}
		c.spareRepeatedProbe(m)
		// Nothing is applied anywhere before it is on the leader's disk, so recovery
		// is sure to find it with a voter.
		if m.Commit != nil {
			m.Commit = new(min(m.GetCommit(), c.durableIndex()))
		}
		c.post(Envelope{To: c.locate(to), Raft: m, Testimony: c.testimonyWith(m), Token: c.tokenWith(m)})
	}
}

// durableIndex is the last index up to which the disk agrees with raft's log.
func (c *Core) durableIndex() uint64 {
	index := c.log.lastIndex()
	for _, w := range c.writes {
		if len(w.Entries) > 0 {
			index = min(index, w.Entries[0].GetIndex()-1)
			if w.Entries[0].GetTerm() == c.state.Term {
				break // entries of the present term are never replaced
			}
		}
	}
	return index
}

func (c *Core) post(e Envelope) {
	if e.To.Addr != "" {
		e.From, e.Group, e.Fit, e.Past = c.Self, c.memberships.newest().Group, c.fit(), c.past()
		c.out.Send = append(c.out.Send, e)
	}
}

// locate prefers the address that a node gave itself to the one in the log. Either
// can be out of date, so while the node is silent it takes turns.
func (c *Core) locate(id model.NodeID) Member {
	listed := c.listed(id)
	if p, ok := c.peers[id]; ok && (c.reachable(id) || listed.Addr == "" || c.now/leaseTicks%2 == 0) {
		return Member{id, p.addr}
	}
	return listed
}

func (c *Core) listed(id model.NodeID) Member {
	for _, membership := range slices.Backward(c.memberships) {
		for _, m := range membership.all() {
			if m.ID == id {
				return m
			}
		}
	}
	return Member{ID: id}
}

func (c *Core) located(members []Member) []Member {
	members = slices.Clone(members)
	for i, m := range members {
		if p, ok := c.peers[m.ID]; ok {
			members[i].Addr = p.addr
		} else if m.ID == c.Self.ID {
			members[i] = c.Self
		}
	}
	return members
}

func (c *Core) forgetPeers() {
	maps.DeleteFunc(c.peers, func(id model.NodeID, p peer) bool {
		return c.now-p.heard > forgetTicks && !has(c.membership.all(), id)
	})
}

// healthy reports whether a node can be counted on just now.
func (c *Core) healthy(id model.NodeID) bool {
	if id == c.Self.ID {
		return c.fit()
	}
	return c.peers[id].fit && c.reachable(id)
}

func (c *Core) reachable(id model.NodeID) bool {
	p, ok := c.peers[id]
	return ok && c.now-p.heard < quorumTicks
}

// unbacked is how long ago a leader last heard from a quorum.
func (c *Core) unbacked() time.Duration {
	ticks := 0
	heard := func(id model.NodeID) bool { return id == c.Self.ID || c.now-c.peers[id].heard <= ticks }
	for c.leadership.term != 0 && ticks < 2*quorumTicks && !isQuorum(c.membership.Voters, heard) {
		ticks++
	}
	return time.Duration(ticks) * TickInterval
}
