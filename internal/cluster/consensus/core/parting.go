package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A Memo does not outlast a reboot. So a voter that stops in good order and expects to lose its memo
// leaves its last state in the memory of some others. Each gives it to the next run that asks, and to no later one.
//
// They are so many that no run can take part without asking one of them, unless it was told to skip
// recovery, and no more. A run that is given the parting by all of them is thus the very next, and if its log
// is as current as the parting says, it has forgotten nothing and need not wait for the other voters.
//
// A run that goes on by a memo must ask a keeper too, or that could give the parting to an old disk. That is why a memo that lasts gets no parting.

// tokenTicks is how often voters that exchange no heartbeats offer each other a token.
const tokenTicks = 5

// keepersAmong is the fewest of the other voters that share one with every quorum of the others.
func keepersAmong(m Membership) int { return len(m.Voters) / 2 }

// Parting is all that a run had promised when it ended.
type Parting struct {
	Run  uint64
	Term uint64
	Last Position
	// Membership is that of the voters among which it holds.
	Membership Position
	// Token is the keeper's newest. Every probe outdates it, so a parting that a later run has overtaken is refused.
	Token uint64
	// Sure, Newest and Before are as in its Memo.
	Sure           bool     `cbor:",omitempty"`
	Newest, Before Position `cbor:",omitzero"`
}

// keeping is what a node holds for another.
type keeping struct {
	probes  uint64
	parting *Parting
	heir    uint64 // the run that was given it, or 0
}

// keeper is a voter that has offered a token.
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

// offerTokens is needed only where a follower's leader is not keeper enough.
func (c *Core) offerTokens() {
	if m := c.membership; c.now%tokenTicks == 0 && keepersAmong(m) > 1 && has(m.Voters, c.Self.ID) && c.recovery.phase != listening {
		for _, voter := range without(m.Voters, c.Self.ID) {
			c.post(Envelope{To: c.locate(voter.ID), Token: c.tokenFor(voter.ID)})
		}
	}
}

func (c *Core) noteToken(e Envelope) {
	if e.Token != 0 && has(c.membership.Voters, e.From.ID) {
		others := slices.DeleteFunc(c.keepers, func(k keeper) bool { return k.id == e.From.ID || !has(c.membership.Voters, k.id) })
		c.keepers = slices.Insert(others, 0, keeper{e.From.ID, e.Token})
	}
}

// Part returns the last messages of a run, if it has any. The caller must keep the Memo before it sends them, and use the core no more.
func (c *Core) Part() (last []Envelope) {
	if c.MemoLasts != nil && c.MemoLasts() {
		return nil
	}
	m, memo := c.memberships.newest(), c.Memo()
	for _, k := range c.keepers {
		if has(m.Voters, k.id) && c.reachable(k.id) && len(last) < keepersAmong(m) {
			parting := &Parting{
				Run: c.Seed, Term: c.raft.BasicStatus().GetTerm(), Last: memo.Last, Membership: m.Position, Token: k.token,
				Sure: memo.Sure, Newest: memo.Newest, Before: memo.Before,
			}
			last = append(last, Envelope{From: c.Self, To: c.locate(k.id), Group: m.Group, Parting: parting})
		}
	}
	if c.recovery.phase == listening || !memo.Recovered || !has(m.Voters, c.Self.ID) || len(last) < keepersAmong(m) {
		return nil
	}
	if len(last) > 0 {
		c.owedKeeper = last[0].To.ID
	}
	return last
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

// provingParting returns the one that proves this disk current for the voters of a membership, or nil.
func (c *Core) provingParting(m Membership) *Parting {
	given := map[uint64]int{} // by run
	for _, voter := range m.Voters {
		if p := c.recovery.answers[voter.ID].Parting; p != nil && p.Membership == m.Position && c.last.Compare(p.Last) >= 0 {
			if given[p.Run]++; given[p.Run] >= keepersAmong(m) {
				return p
			}
		}
	}
	return nil
}

// inherit makes a parting as good as a memo, since no later run is given it. It must come before the run takes any entry.
func (c *Core) inherit() {
	p := c.provingParting(memberships(c.bestAnswer().Memberships).newest())
	if p == nil || len(c.forks.dissenters) > 0 {
		return
	}
	c.resumes = c.resumes || c.last == p.Last && c.written.state.Term >= p.Term
	if p.Sure {
		c.written.held = holdings{p.Newest, p.Before}
		c.written.held.note(c.last)
		c.witness.holdings, c.witness.remembered = c.written.held, true
	}
}
