package core

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	probeTicks = 2
	// graceTicks is how long recovery waits for those that it could do without.
	graceTicks = 25
	// callTicks is how long an only voter waits to be called by voters that joined after its disk's time.
	callTicks = 2 * graceTicks
	// fenceTerms is more terms than a candidate can stand in unnoticed.
	fenceTerms = 1000
)

// recovery makes up for what a node may have forgotten: it cannot tell an old
// disk from its own.
//
// First the node listens. It takes no part in raft until it has heard from all
// other voters of the most current log that anyone shows it. If some stay
// silent, a quorum without itself will do, once that quorum has moved to a term
// in which the silent ones can no longer use its forgotten votes and confirmations.
// A Memo or a Parting that proves its disk current will do as well.
//
// Then it follows. It votes only in later terms than it heard of, for logs as
// current as the best voter's, and does not stand until its own log is one.
type recovery struct {
	phase   phase
	answers map[model.NodeID]Answer
	group   uint64                  // the first that has counted this node in, while its log is empty
	seeds   map[string]bool         // the seed addresses and the voters that answers name, and whether each has answered
	named   map[string]model.NodeID // those voters, by address
	// rivals are the addresses that last answered with the log of another group, such as one that a restore founded.
	rivals map[string]rival
	// enoughAt is when the answers first sufficed, but for the grace; 0 before.
	enoughAt int
	fence    uint64
	term     uint64
	floor    Position
	holder   model.NodeID              // of the floor
	lowest   map[model.NodeID]Position // of each node's answers, since this one follows
}

type rival struct {
	id    model.NodeID
	group uint64
	// successor is set once it has had a leader, unless it is of another cluster, which no restore can have made of this one.
	successor bool
}

type phase uint8

const (
	listening phase = iota
	following
	recovered
)

func (c *Core) startRecovery() {
	c.recovery = recovery{answers: map[model.NodeID]Answer{}, seeds: map[string]bool{}, named: map[string]model.NodeID{}, rivals: map[string]rival{}}
	for _, addr := range c.Seeds {
		c.recovery.seeds[addr] = false
	}
	c.recovery.seeds[c.Self.Addr] = true
	c.reviewRecovery()
	c.probe()
}

// SkipRecovery trusts the disk, and whatever terms have been heard of so far.
func (c *Core) SkipRecovery() {
	if c.recovery.phase == listening {
		c.follow()
	}
	c.recovery.phase, c.recovery.floor, c.owedKeeper = recovered, Position{}, 0
}

func (c *Core) recovered() bool { return c.recovery.phase == recovered }

func (r *recovery) admits(m *pb.Message) bool {
	if r.phase == listening {
		return false
	}
	current := Position{m.GetLogTerm(), m.GetIndex()}.Compare(r.floor) >= 0
	switch m.GetType() {
	case pb.MsgPreVote:
		return current
	case pb.MsgVote:
		return current && m.GetTerm() > r.term
	}
	return true
}

func (c *Core) tickRecovery() {
	c.reviewRecovery()
	if c.now%probeTicks == 0 && (c.recovery.phase == listening && c.bestAnswer().Last.Index > 0 || c.now%(5*probeTicks) == 0) {
		c.probe()
	}
}

// probe asks everyone that this node has heard of.
func (c *Core) probe() {
	if c.recovered() {
		return
	}
	asked := map[string]bool{c.Self.Addr: true, "": true}
	ask := func(addr string) {
		if !asked[addr] {
			asked[addr] = true
			c.post(Envelope{To: Member{Addr: addr}, Probe: &Probe{Run: c.Seed, Heir: c.heir, Via: addr, Fence: c.recovery.fence}})
		}
	}
	for _, membership := range c.bestAnswer().Memberships {
		for _, m := range membership.all() {
			ask(m.Addr)
			for _, id := range slices.Sorted(maps.Keys(c.recovery.answers)) {
				ask(c.recovery.answers[id].Addrs[m.ID])
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		ask(c.peers[id].addr)
	}
	for _, voter := range c.forks.grown.Voters {
		ask(voter.Addr)
	}
	for _, addr := range slices.Concat(c.Seeds, c.silentSeeds()) {
		ask(addr)
	}
}

func (c *Core) cluster() (id uint64) {
	if c.Cluster != nil {
		id = c.Cluster()
	}
	return id
}

// meetStranger deals with a message for another node, from another group, from a
// node that is no sequencer, or from this node under another address.
func (c *Core) meetStranger(e Envelope) {
	switch {
	case e.Probe != nil:
		reply := Abstention(e, nil)
		reply.Answer.Cluster, reply.Answer.Led = c.cluster(), c.raft.BasicStatus().Lead != raft.None
		c.post(reply)
	case e.Answer != nil && e.Answer.Probe.Run == c.Seed:
		known := c.recovery.rivals[e.Answer.Probe.Via]
		c.noteSeed(*e.Answer)
		if c.foreign(e.Group) {
			successor := known.group == e.Group && known.successor || e.Answer.Led && e.Answer.Cluster == c.cluster()
			c.recovery.rivals[e.Answer.Probe.Via] = rival{e.From.ID, e.Group, successor}
		}
	case e.Raft != nil && e.To.ID == c.Self.ID && c.now >= c.warnAt:
		c.warnAt = c.now + forgetTicks
		c.Log.Error("another sequencer's log has no common history with this one; "+
			"after a restore, move aside only the sequencer/ of the node that was not restored; "+
			"otherwise correct --join, or give a new data folder to the node that is to join the other", "other", e.From)
	}
}

func (c *Core) takeAnswer(from Member, answer Answer) {
	if c.recovered() || answer.Probe.Run != c.Seed || len(answer.Memberships) == 0 {
		return
	}
	c.noteSeed(answer)
	if c.recovery.phase == following && answer.Probe.Fence != c.recovery.fence {
		return // it was delayed, and would lower the floor to before what the silent ones could still commit
	}
	if c.last.Index == 0 && c.recovery.group == 0 {
		newest := memberships(answer.Memberships).newest()
		if !has(newest.all(), c.Self.ID) && !has(answer.Memberships[0].all(), c.Self.ID) {
			return
		}
		c.recovery.group = newest.Group
	}
	c.recovery.answers[from.ID] = answer
	if from.ID == c.owedKeeper {
		c.owedKeeper = 0
	}
	c.reviewRecovery()
}

// noteSeed records that an address has answered, and whom else it says to ask.
func (c *Core) noteSeed(answer Answer) {
	seeds := c.recovery.seeds
	seeds[answer.Probe.Via] = true
	delete(c.recovery.rivals, answer.Probe.Via)
	for _, voter := range without(answer.Voters, c.Self.ID) {
		if c.alone() {
			c.disownMemo()
		}
		if _, known := seeds[voter.Addr]; !known {
			seeds[voter.Addr], c.recovery.named[voter.Addr] = false, voter.ID
		}
	}
}

// bestAnswer is the one with the most current log, this node's included.
func (c *Core) bestAnswer() Answer {
	best := c.ownAnswer()
	for _, id := range slices.Sorted(maps.Keys(c.recovery.answers)) {
		answer := c.recovery.answers[id]
		order := answer.Last.Compare(best.Last)
		if order > 0 || order == 0 && answer.Memberships[0].Index > best.Memberships[0].Index {
			best = answer
		}
	}
	return best
}

func (c *Core) reviewRecovery() {
	c.reviewMemo()
	r := &c.recovery
	if r.phase == listening && c.heardEnough() {
		if c.alone() && memberships(c.bestAnswer().Memberships).newest().soleVoter(c.Self.ID) {
			c.leap()
		}
		c.inherit()
		c.follow()
	}
	if r.phase != following {
		return
	}
	// The floor falls with the answers, as a leader may replace what was never committed. It need not rise, and a slow disk would never reach it.
	r.floor = Position{}
	for _, id := range slices.Sorted(maps.Keys(r.answers)) {
		at := c.floorOf(id, r.answers[id])
		if lowest, known := r.lowest[id]; known && lowest.Compare(at) < 0 {
			at = lowest
		}
		r.lowest[id] = at
		if at.Compare(r.floor) > 0 {
			r.floor, r.holder = at, id
		}
	}
	if c.log.last().Compare(r.floor) >= 0 && c.last.Compare(r.floor) >= 0 {
		r.phase, r.answers, c.owedKeeper = recovered, nil, 0
	}
}

// floorOf is how much of a node's log counts. Of one that cannot be elected, only
// what is committed does: the rest could hold back every candidate for ever.
func (c *Core) floorOf(id model.NodeID, answer Answer) Position {
	if has(answer.Memberships[0].Voters, id) || c.recovery.fence != 0 && has(c.bestAnswer().Memberships[0].Voters, id) {
		return answer.Last
	}
	return answer.Memberships[0].Position
}

func (c *Core) follow() {
	r := &c.recovery
	r.phase, r.term, r.lowest = following, c.highestTerm(), map[model.NodeID]Position{}
	c.heir = 0
	c.raiseTerm(r.term)
	c.restartTimer(2 * heartbeatTicks)
}
