package core

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Nothing on a disk can prove it current, since a copy has the same. So a voter that stops in good order
// leaves its last state in the memory of one other, which gives it to the next run that asks, and to no later one.
//
// Among at most three voters no run can take part without asking that one, unless it was told to skip
// recovery. A run that is given the parting is thus the very next, and if its log is as current as the
// parting says, it has forgotten nothing and need not wait for the third voter.

const mostVotersForParting = 3

// Parting is all that a run had promised when it ended.
type Parting struct {
	Term uint64
	Last Position
	// Membership is that of the voters among which it holds.
	Membership Position
	// Token is the keeper's newest. Every probe outdates it, so a parting that a later run has overtaken is refused.
	Token uint64
}

// keeping is what a node holds for another.
type keeping struct {
	probes  uint64
	parting *Parting
	heir    uint64 // the run that was given it, or 0
}

// keeper is the voter that was last heard to offer a token.
type keeper struct {
	id    model.NodeID
	token uint64
}

func (c *Core) tokenWith(m *pb.Message) uint64 {
	if m.GetType() != pb.MsgHeartbeat && m.GetType() != pb.MsgHeartbeatResp {
		return 0
	}
	return c.tokenFor(model.NodeID(m.GetTo()))
}

func (c *Core) tokenFor(id model.NodeID) uint64 { return c.Seed + c.keepings[id].probes }

func (c *Core) noteToken(e Envelope) {
	if e.Token != 0 && has(c.membership.Voters, e.From.ID) {
		c.keeper = keeper{e.From.ID, e.Token}
	}
}

// Part returns the last message of a run, if it has one. The core must not be used afterwards.
func (c *Core) Part() (_ Envelope, ok bool) {
	m := c.history.newest()
	parting := &Parting{Term: c.raft.BasicStatus().GetTerm(), Last: c.log.last(), Membership: m.Position, Token: c.keeper.token}
	return Envelope{From: c.Self, To: c.locate(c.keeper.id), Group: m.Group, Parting: parting},
		c.recovered() && len(m.Voters) <= mostVotersForParting && has(m.Voters, c.Self.ID) && has(m.Voters, c.keeper.id)
}

func (c *Core) keepParting(from model.NodeID, parting *Parting) {
	if parting.Token == c.tokenFor(from) {
		c.keepings[from] = keeping{probes: c.keepings[from].probes + 1, parting: parting}
	}
}

// partingFor notes a probe, and returns the parting that its run may have.
func (c *Core) partingFor(from model.NodeID, run uint64) *Parting {
	k := c.keepings[from]
	if k.heir != 0 && k.heir != run {
		k.parting = nil
	}
	k.probes, k.heir = k.probes+1, run
	c.keepings[from] = k
	return k.parting
}

// forgotNothing reports whether a parting proves this disk current, for the voters of a membership.
func (c *Core) forgotNothing(m Membership) bool {
	return count(m.Voters, func(id model.NodeID) bool {
		p := c.recovery.answers[id].Parting
		return p != nil && p.Membership == m.Position && c.last.Compare(p.Last) >= 0
	}) > 0
}
