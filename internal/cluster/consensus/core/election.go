package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"driftwood.example/driftwood/internal/cluster/model"
)

const maxDoublings = 4

// election is a follower's timer. Raft's own is never ticked: it cannot be
// seeded, and knows nothing of recovery or stalled disks.
type election struct {
	lastLeader model.NodeID
	ledTerm    uint64 // in which that was last heard
	leaseEnds  int
	campaignAt int
	failures   int    // candidacies since the last leader; each doubles the next one's time
	contested  uint64 // the last term in which a voter refused it, so that the vote may be split
	restUntil  int    // the node gave its leadership away, and does not want it back
	demoted    bool
	turns      []model.NodeID
	trip       int // the round trip to the farthest voter
	waryUntil  int
	pledged    int    // until when it takes nothing from the leader of ledTerm
	stood      int    // when it last asked for votes
	led        uint64 // the last term that it won
	heardBy    int    // when the first answers of that term are overdue
	complained int    // leaseEnds at the last silence that was logged
}

// restartTimer gives each voter but the last leader a turn of its own, since two
// that stand at the same moment split the vote.
func (c *Core) restartTimer(least int) {
	others := without(c.membership.Voters, c.election.lastLeader)
	if len(c.election.turns) == len(c.membership.Voters) {
		slices.SortStableFunc(others, func(a, b Member) int {
			return slices.Index(c.election.turns, a.ID) - slices.Index(c.election.turns, b.ID)
		})
	}
	turn := slices.IndexFunc(others, func(m Member) bool { return m.ID == c.Self.ID })
	if turn < 0 || c.now < c.election.restUntil || c.applyStall() >= stallTicks {
		turn = len(others)
	} else if c.election.demoted {
		turn += len(others) + 1
	}
	c.election.campaignAt = c.now + least + turn*(turnTicks+c.election.trip/2)<<c.election.failures + c.rand.IntN(2)
}

// SetTurns gives the order in which the voters stand, and the longest round trip between them. Both only change
// how soon there is a leader.
func (c *Core) SetTurns(order []model.NodeID, trip time.Duration) {
	c.election.turns, c.election.trip = order, min(int(trip/TickInterval), waryTicks)
}

// SetDemoted has the node stand after all others, since it would hand over as soon as it had won.
func (c *Core) SetDemoted(demoted bool) { c.election.demoted = demoted }

// NoteLost reports that the leader before this one is still silent. So no load held it up, and the next silence needs no more patience.
func (c *Core) NoteLost() { c.election.waryUntil = 0 }

// silence is how long ago this node last heard another lead.
func (c *Core) silence() int { return c.now - (c.election.leaseEnds - leaseTicks) }

// patience is longer once a leader has fallen silent, whoever led next. Load that holds up one would hold up its successor too.
func (c *Core) patience() int {
	if c.now < c.election.waryUntil {
		return waryTicks
	}
	return electionTicks
}

// pledge follows a pre-vote that this node has asked for or granted. A late message of the leader would now renew its
// lease or lengthen its log, so that the vote itself failed, having deposed the leader.
// Nor does the node stand itself before the request for its vote can have come.
func (c *Core) pledge() {
	o := &c.election
	o.pledged = c.now + pledgeTicks + o.trip
	if o.trip > 0 {
		o.campaignAt = max(o.campaignAt, o.pledged)
	}
}

// breaksPledge reports whether m is such a message, or a later rival's request that has crossed this node's own. Both would then get to split the vote.
func (c *Core) breaksPledge(m *pb.Message) bool {
	switch o := &c.election; {
	case c.now >= o.pledged:
		return false
	case m.GetType() == pb.MsgPreVote:
		return o.trip > 0 && c.raft.BasicStatus().RaftState == raft.StatePreCandidate && c.last.Compare(Position{m.GetLogTerm(), m.GetIndex()}) >= 0 &&
			slices.Index(o.turns, c.Self.ID) < slices.Index(o.turns, model.NodeID(m.GetFrom()))
	default:
		return (m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat) && m.GetTerm() == o.ledTerm
	}
}

// noteActivity restarts the timer if m came from the leader or won this node's vote.
func (c *Core) noteActivity(m *pb.Message) {
	status := c.raft.BasicStatus()
	if c.election.demoted && m.GetType() == pb.MsgPreVote && status.Lead == raft.None && c.last.Compare(Position{m.GetLogTerm(), m.GetIndex()}) > 0 {
		c.election.campaignAt = min(c.election.campaignAt, c.now+turnTicks/2) // perhaps only its log can win
	}
	if m.GetTerm() != status.GetTerm() {
		return
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap, pb.MsgTimeoutNow:
		// A lost packet costs a round trip, and no load explains a silence of stuckTicks.
		if c.election.lastLeader != 0 && c.silence() >= hiccupTicks+c.election.trip && c.silence() < stuckTicks {
			c.election.waryUntil = c.now + forgetTicks
		}
		c.election.lastLeader, c.election.leaseEnds = model.NodeID(m.GetFrom()), c.now+leaseTicks
		c.election.ledTerm, c.election.failures = m.GetTerm(), 0
		c.restartTimer(c.patience())
	case pb.MsgVote:
		if status.GetVote() == m.GetFrom() {
			c.restartTimer(electionTicks + c.election.trip)
		} else if status.GetVote() == raft.None && status.Lead == raft.None { // its own log is longer, and the leader is deposed
			c.restartTimer(turnTicks)
		}
	case pb.MsgVoteResp:
		if status.RaftState == raft.StateCandidate && m.GetReject() && c.election.contested != m.GetTerm() {
			c.election.contested = m.GetTerm()
			c.restartTimer(electionTicks << c.election.failures) // rivals stand again in their turns
		} else if status.RaftState == raft.StateLeader && c.leadership.term != m.GetTerm() && c.election.trip > 0 {
			c.sendUncommitted(m.GetTerm(), status.GetCommit())
		}
	}
}

// sendUncommitted has a new leader begin with all that it does not know to be committed. A more distant voter lacks the last
// entries, and to learn that would take a round trip. A refusal, which this feigns, only makes Raft send more.
func (c *Core) sendUncommitted(term, commit uint64) {
	for _, voter := range without(c.membership.Voters, c.Self.ID) {
		c.step(&pb.Message{
			Type: pb.MsgAppResp.Enum(), From: new(uint64(voter.ID)), Term: new(term), Index: new(c.last.Index), Reject: new(true), RejectHint: new(commit),
		})
	}
}

// awaitVotes allows for slow disks. To stand again would discard the votes that they are writing, and give them more to write.
func (c *Core) awaitVotes() {
	c.election.stood = c.now
	c.restartTimer(stallTicks + electionTicks<<c.election.failures)
}

// tickLeader has a new leader only send heartbeats for as long as its votes took. Until then no answer can be missed.
func (c *Core) tickLeader(term uint64) {
	o := &c.election
	if o.led != term {
		o.led, o.heardBy = term, c.now+min(c.now-o.stood, stallTicks)
	}
	if c.now >= o.heardBy || isQuorum(c.membership.Voters, func(id model.NodeID) bool { return c.progress()[id].RecentActive }) {
		o.heardBy = 0
		c.raft.Tick()
	} else if c.now%heartbeatTicks == 0 {
		c.step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// writesVote reports whether this node's vote for another is on its way to the disk.
func (c *Core) writesVote() bool {
	return slices.ContainsFunc(c.writes, func(w write) bool {
		return slices.ContainsFunc(w.responses, func(m *pb.Message) bool {
			return m.GetType() == pb.MsgVoteResp && !m.GetReject() && m.GetTo() != uint64(c.Self.ID)
		})
	})
}

func (c *Core) tickElection() {
	status := c.raft.BasicStatus()
	if status.RaftState == raft.StateLeader {
		heir := c.bestOfTheSilent()
		c.tickLeader(status.GetTerm())
		if c.raft.BasicStatus().RaftState != raft.StateLeader {
			c.Log.Warn("giving up the lead: most voters do not answer")
			if heir != 0 { // if the way to it is only slow, it is spared the wait for a silence
				c.send(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(c.Self.ID)), To: new(uint64(heir)), Term: new(status.GetTerm())})
			}
		}
		c.election.lastLeader, c.election.failures = c.Self.ID, 0
		c.restartTimer(electionTicks)
		return
	}
	if status.Lead != raft.None && c.now >= c.election.leaseEnds {
		check(c.raft.ForgetLeader())
	}
	if status.Lead == raft.None && slices.ContainsFunc(c.writes, func(w write) bool { return w.Sync }) {
		// A vote counts only once it is on disk, so time spent writing is not silence.
		c.restartTimer(electionTicks << c.election.failures)
	}
	if c.now >= c.election.campaignAt && c.able() {
		if status.RaftState == raft.StateCandidate { // the others' disks may be slow
			c.election.failures = min(c.election.failures+1, maxDoublings)
		}
		if o := &c.election; o.lastLeader != c.Self.ID && o.complained != o.leaseEnds {
			o.complained = o.leaseEnds
			c.Log.Info("standing for election: the leader is silent", "leader", o.lastLeader, "for", time.Duration(c.silence())*TickInterval)
		}
		c.restartTimer(electionTicks + c.election.trip)
		check(c.raft.Campaign())
	}
}

// bestOfTheSilent is the voter with the longest log among those that have not answered lately, or 0.
func (c *Core) bestOfTheSilent() (best model.NodeID) {
	var longest uint64
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if model.NodeID(id) != c.Self.ID && !p.IsLearner && !p.RecentActive && p.Match > longest {
			best, longest = model.NodeID(id), p.Match
		}
	})
	return best
}

// campaignAlone spares the only voter the wait for a timer.
func (c *Core) campaignAlone() bool {
	if !c.membership.soleVoter(c.Self.ID) || c.raft.BasicStatus().RaftState != raft.StateFollower || !c.able() {
		return false
	}
	check(c.raft.Campaign())
	return true
}

// able reports whether this node could lead.
func (c *Core) able() bool { return c.recovered() && !c.stalled() && !c.installing }

// fit reports whether leadership may be handed to this node. Raft does not stand while a committed change of the group waits to be applied.
func (c *Core) fit() bool {
	return c.able() && c.applyStall() < stallTicks && c.now >= c.election.restUntil && c.memberships.since(c.state.Commit)[0].Index <= c.applied
}

// learnCommit commits an entry that another node knows to be committed. Without a
// leader, nodes that disagree on who votes could refuse each other for ever.
func (c *Core) learnCommit(from model.NodeID, at Position) {
	status := c.raft.BasicStatus()
	if at.Index <= status.GetCommit() || status.Lead != raft.None || c.recovery.phase == listening ||
		at.Index > c.log.lastIndex() || c.log.position(at.Index) != at {
		return
	}
	c.step(&pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(from)),
		Index: new(at.Index), LogTerm: new(at.Term), Commit: new(at.Index), Term: new(status.GetTerm()),
	})
	check(c.raft.ForgetLeader())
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
	c.raiseTerm(c.leadership.term + 1)
	c.standAtOnce()
}

func (c *Core) standAtOnce() {
	c.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(c.Self.ID))})
}

// Refused reports that nothing listens at an address. If that is the leader's, no load explains its silence.
func (c *Core) Refused(addr string) {
	if o := &c.election; o.lastLeader != 0 && c.peers[o.lastLeader].addr == addr && o.ledTerm == c.state.Term && o.complained != o.leaseEnds {
		wary := o.campaignAt
		c.restartTimer(max(0, electionTicks-c.silence()))
		o.campaignAt = min(o.campaignAt, wary)
	}
}
