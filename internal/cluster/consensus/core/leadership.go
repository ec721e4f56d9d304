package core

import (
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// ErrTermOver means that the node no longer leads the term. What was proposed
// in it may or may not commit.
var ErrTermOver = errors.New("this node's term as leader is over")

// leadership is what a node keeps while raft has it as leader. It opens once all
// earlier entries are applied. Once closed it never opens again, so no proposal
// commits after one that was dropped.
type leadership struct {
	term         uint64 // 0 if the node is not the leader
	open, closed bool
	// proposals are in the log, in this order, and not yet handed to the machine.
	proposals []*Proposal
	barriers  []barrier
	serial    uint64
	inherited uint64 // the commit index when the membership last changed
	handing   int    // ticks spent waiting for a successor to catch up
	// recentCommits holds the commit index of two moments, the older first.
	recentCommits [2]uint64
	flow          flow
	probed        map[model.NodeID]uint64 // where the last large append to each member began

	electedWith Position // the last entry of the earlier terms
	testimonies map[model.NodeID]Testimony
	settledAt   uint64 // the last index at the call of Settle; 0 before
}

type barrier struct {
	serial uint64
	index  uint64 // 0 until a quorum confirms
	done   func(error)
}

// Leading returns the term in which the node takes proposals, or 0.
func (c *Core) Leading() uint64 {
	if c.leadership.open {
		return c.leadership.term
	}
	return 0
}

func (c *Core) leads(term uint64) bool {
	c.followLeadership()
	return c.leadership.open && c.leadership.term == term
}

func (c *Core) followLeadership() {
	var term uint64
	if status := c.raft.BasicStatus(); status.RaftState == raft.StateLeader {
		term = status.GetTerm()
	}
	if term != c.leadership.term {
		c.leadership.close()
		c.leadership = leadership{term: term, recentCommits: [2]uint64{c.state.Commit, c.state.Commit}, probed: map[model.NodeID]uint64{}}
		c.leadership.electedWith, c.leadership.testimonies = c.last, map[model.NodeID]Testimony{}
	}
}

func (o *leadership) close() {
	for _, p := range o.proposals {
		p.Done(ErrTermOver)
	}
	for _, b := range o.barriers {
		b.done(ErrTermOver)
	}
	o.open, o.closed, o.proposals, o.barriers = false, true, nil, nil
}

// claim returns the proposal that a committed entry came from, if there is one.
func (o *leadership) claim(e *pb.Entry) *Proposal {
	if len(o.proposals) == 0 || e.GetType() != pb.EntryNormal {
		return nil
	}
	p := o.proposals[0]
	o.proposals[0], o.proposals = nil, o.proposals[1:]
	return p
}

// Propose appends to the log, if the node still leads term.
func (c *Core) Propose(term uint64, proposals ...*Proposal) {
	if !c.leads(term) {
		for _, p := range proposals {
			p.Done(ErrTermOver)
		}
		return
	}
	entries := make([]*pb.Entry, len(proposals))
	for i, p := range proposals {
		entries[i] = &pb.Entry{Data: p.Data}
	}
	c.leadership.proposals = append(c.leadership.proposals, proposals...)
	c.leadership.flow.note(c.now)
	c.propose(entries...)
}

func (c *Core) propose(entries ...*pb.Entry) {
	if c.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(uint64(c.Self.ID)), Entries: entries}) != nil {
		c.leadership.close()
	}
}

// Barrier calls done once a quorum has confirmed that the node leads term, and
// all that was committed before the call is applied.
func (c *Core) Barrier(term uint64, done func(error)) {
	if !c.leads(term) {
		done(ErrTermOver)
		return
	}
	c.leadership.serial++
	c.leadership.barriers = append(c.leadership.barriers, barrier{serial: c.leadership.serial, done: done})
	c.askQuorum()
}

func (c *Core) askQuorum() {
	c.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.leadership.term), c.leadership.serial))
}

func (c *Core) confirmBarriers(reads []raft.ReadState) {
	for _, read := range reads {
		term, serial := binary.BigEndian.Uint64(read.RequestCtx), binary.BigEndian.Uint64(read.RequestCtx[8:])
		barriers := c.leadership.barriers
		if term != c.leadership.term || len(barriers) == 0 || serial < barriers[0].serial {
			continue
		}
		for i := int(serial - barriers[0].serial); i >= 0 && barriers[i].index == 0; i-- {
			barriers[i].index = read.Index
		}
	}
	c.releaseBarriers()
}

func (c *Core) releaseBarriers() {
	o := &c.leadership
	for len(o.barriers) > 0 && o.barriers[0].index != 0 && o.barriers[0].index <= c.applied {
		o.barriers[0].done(nil)
		o.barriers = o.barriers[1:]
	}
}

func (c *Core) tickLeadership() {
	c.followLeadership()
	o := &c.leadership
	if o.term == 0 {
		return
	}
	if c.now%leaseTicks == 0 {
		o.recentCommits = [2]uint64{o.recentCommits[1], c.state.Commit}
	}
	switch {
	case c.raft.BasicStatus().LeadTransferee != raft.None:
		c.hurrySuccessor()
	// A disk that still takes writes is only slow, and the others may be so too. Package liveness compares them.
	case c.stalled() && c.now-c.lastWritten >= stallTicks && isQuorum(c.membership.Voters, c.healthy):
		c.transfer(c.membership.Voters, "the log's disk has stalled")
	// An entry that is slow to apply is so everywhere, and by now the others have said that they are unfit.
	case c.applyStall() >= 2*stallTicks && c.transfer(c.membership.Voters, "the state takes no more entries"):
	case o.closed && c.now < c.election.restUntil:
		// The hand-over has failed, perhaps on a bad link. Standing again would only repeat it.
		c.Log.Warn("giving up the lead: the hand-over has failed")
		c.raiseTerm(o.term + 1)
	case o.closed && c.state.Commit == c.last.Index:
		c.Log.Info("starting a new term: an entry was dropped")
		c.renewTerm()
	}
}

// hurryTicks is far more than a successor needs to catch up over a sound link.
const hurryTicks = 4

// hurrySuccessor has the successor stand with the log that it has. It wins if that is
// as long as most voters', and what it lacks is then not committed.
func (c *Core) hurrySuccessor() {
	c.leadership.handing++
	if c.leadership.handing%hurryTicks == 0 && c.now < c.election.restUntil {
		to := c.raft.BasicStatus().LeadTransferee
		c.send(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(c.Self.ID)), To: new(to), Term: new(c.leadership.term)})
	}
}

// ErrNoSuccessor means that no other voter is fit to lead.
var ErrNoSuccessor = errors.New("no other voter is fit to take over as leader")

// HandOver moves leadership to one of some voters or, with none, to any other, and has the node
// stand last for a while. Call it until it is done. The only voter is done at once.
func (c *Core) HandOver(why string, among ...model.NodeID) (done bool, err error) {
	c.followLeadership()
	if c.leadership.term == 0 || c.membership.soleVoter(c.Self.ID) {
		return true, nil
	}
	if !c.transfer(slices.DeleteFunc(slices.Clone(c.membership.Voters), func(m Member) bool { return len(among) > 0 && !slices.Contains(among, m.ID) }), why) {
		return false, ErrNoSuccessor
	}
	c.election.restUntil = c.now + restTicks
	return false, nil
}

// transfer starts to hand over to the healthy candidate with the longest log. One that is far behind would depose
// the leader, and then lose.
func (c *Core) transfer(candidates []Member, why string) bool {
	if c.raft.BasicStatus().LeadTransferee != raft.None {
		return true
	}
	progress := c.progress()
	var best model.NodeID
	for _, m := range slices.Backward(without(candidates, c.Self.ID)) {
		if c.healthy(m.ID) && !c.isFarBehind(progress[m.ID]) && progress[m.ID].Match >= progress[best].Match {
			best = m.ID
		}
	}
	if best != 0 {
		c.Log.Warn("handing over the lead", "to", best, "cause", why)
		c.raft.TransferLeader(uint64(best))
	}
	return best != 0
}
