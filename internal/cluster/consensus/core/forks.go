package core

import (
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// An only voter that hears nobody cannot tell a disk from before the group grew from a current one, so it leads, and its log forks.
// So may that of voters who were told to skip recovery. Raft would merge two such logs, or prefer the one with the higher term.
//
// So each message says what its sender has committed, and Raft is given none that contradicts this log. Its sender is a dissenter.
// An only voter stops leading when it learns of voters that its log lacks, and gives the log up once those have answered.
// A node without a vote gives its log up when its voters lead another. One voter among several never does.

// leapTerms is how many values a leap can take, and so the odds against two copies of a disk making the same.
const leapTerms = 1 << 20

// Past is what a node has committed: the last entry, and that of its membership.
type Past struct {
	_                struct{} `cbor:",toarray"`
	Last, Membership Position
}

type forks struct {
	suspects   map[string]int // addresses to ask, and when each last gave cause
	dissenters map[model.NodeID]dissenter
	// grown is a committed membership of which an only voter's log knows nothing.
	grown Membership
	// trusted is set once an operator has chosen this log.
	trusted bool
}

type dissenter struct {
	addr  string
	heard int
	led   bool
}

// leap moves to a term that no lost part of the log has used, so that an entry's position still tells it from any other.
// It goes by whole fences, which leaves a term's last digits to count the elections.
func (c *Core) leap() {
	c.raiseTerm(c.highestTerm() + fenceTerms*(1+c.rand.Uint64N(leapTerms)))
}

// TrustDisk is SkipRecovery on an operator's word, which may be wrong.
func (c *Core) TrustDisk() {
	if c.recovery.phase == listening {
		c.leap()
	}
	c.forks.trusted, c.forks.grown = true, Membership{}
	c.disownMemo()
	c.SkipRecovery()
}

func (c *Core) alone() bool {
	return c.membership.soleVoter(c.Self.ID) && c.memberships.newest().soleVoter(c.Self.ID)
}

func (c *Core) past() Past {
	last := max(c.applied, c.log.baseIndex())
	switch {
	case c.installing:
	case c.alone(): // its disk alone commits
		last = max(last, c.durableIndex())
	default:
		last = max(last, min(c.state.Commit, c.durableIndex()))
	}
	return Past{Last: c.log.position(last), Membership: c.memberships.since(max(last, c.state.Commit))[0].Position}
}

// contradicts reports whether no single log can have both another node's past and this one's.
func (c *Core) contradicts(other Past) bool {
	own, theirs := c.past().Last, other.Last
	if theirs.Index == 0 || own.Index == 0 {
		return false
	}
	if shared := max(other.Membership.Index, min(theirs.Index, own.Index)); shared <= own.Index {
		if inForce, known := c.memberships.inForceAt(shared); known && inForce != other.Membership {
			return true
		}
	}
	switch base := c.log.position(c.log.baseIndex()); {
	case theirs.Index > own.Index:
		return theirs.Term < own.Term || c.alone() && c.recovered() && theirs.Index > c.last.Index
	case theirs.Index < base.Index:
		return theirs.Term > base.Term
	}
	return c.log.position(theirs.Index) != theirs
}

// disputes deals with a message if it comes from a log that contradicts this one. Either side may be the only one that can tell.
func (c *Core) disputes(e Envelope) bool {
	forked := c.contradicts(e.Past)
	switch {
	case e.Answer != nil && e.Answer.Probe.Run != c.Seed:
		return true
	case e.Answer != nil:
		delete(c.forks.suspects, e.Answer.Probe.Via)
		if forked || e.Forked {
			c.noteDissent(e.From, *e.Answer)
			return true
		}
		delete(c.forks.dissenters, e.From.ID)
		return false
	case forked || e.Forked: // only an answer is sure to speak of this run's log
		c.forks.suspects[e.From.Addr] = c.now
	}
	if e.Probe == nil {
		return forked || e.Forked || c.dissents(e.From.ID)
	}
	if forked {
		c.post(Envelope{To: e.From, Answer: new(c.answerTo(*e.Probe)), Forked: true})
	}
	return forked
}

func (c *Core) dissents(id model.NodeID) bool {
	_, known := c.forks.dissenters[id]
	return known
}

func (c *Core) noteDissent(from Member, answer Answer) {
	if !c.dissents(from.ID) {
		c.Log.Error("another sequencer's log contradicts this one, since one of them has run on an old disk; neither follows the other", "other", from)
	}
	c.forks.dissenters[from.ID] = dissenter{from.Addr, c.now, answer.Led}
	if len(answer.Memberships) > 0 {
		c.LearnOf(answer.Memberships[0])
	}
	if !c.recovered() {
		c.noteSeed(answer)
		delete(c.recovery.answers, from.ID)
	}
}

// LearnOf reports a membership that has been committed. If it shows an only voter's disk to be old, that recovers anew.
func (c *Core) LearnOf(m Membership) {
	if !c.alone() || !c.Status().Disputes(m) || m.Index <= c.forks.grown.Index {
		return
	}
	c.forks.grown = m
	c.disownMemo()
	if c.recovered() {
		c.Log.Error("giving up the lead: the cluster has had other voters since this disk's time", "voters", m.Voters)
		c.raiseTerm(c.highestTerm() + 1)
		c.startRecovery()
	}
}

func (c *Core) tickForks() {
	f := &c.forks
	if c.now%(5*probeTicks) != 0 {
		return
	}
	maps.DeleteFunc(f.suspects, func(_ string, since int) bool { return c.now-since > restTicks })
	maps.DeleteFunc(f.dissenters, func(_ model.NodeID, d dissenter) bool { return c.now-d.heard > restTicks })
	dissenters := c.dissenterAddrs()
	asked := slices.AppendSeq(slices.Clone(dissenters), maps.Keys(f.suspects))
	slices.Sort(asked)
	for _, addr := range slices.Compact(asked) {
		c.post(Envelope{To: Member{Addr: addr}, Probe: &Probe{Run: c.Seed, Via: addr}, Forked: slices.Contains(dissenters, addr)})
	}
}

func (c *Core) dissenterAddrs() (addrs []string) {
	for _, d := range c.forks.dissenters {
		addrs = append(addrs, d.addr)
	}
	slices.Sort(addrs)
	return addrs
}

// outgrown reports whether this log names an only voter, and is known to be wrong in that.
func (c *Core) outgrown() bool { return c.alone() && c.memberships.rivalledBy(c.forks.grown) }

// supersededBy returns the voters for whose log this one is to be given up, if it is.
func (c *Core) supersededBy() []Member {
	f := &c.forks
	if len(f.dissenters) == 0 {
		return nil
	}
	if c.outgrown() && len(f.grown.Voters) > 1 { // or two only voters could each give way to the other
		heard := func(id model.NodeID) bool {
			return c.dissents(id) || c.recovery.answers[id].Last.Index >= f.grown.Index
		}
		others := without(f.grown.Voters, c.Self.ID)
		if count(others, heard) == len(others) || isQuorum(f.grown.Voters, heard) {
			return others
		}
	}
	voters := c.memberships.newest().Voters
	leads := func(id model.NodeID) bool { return f.dissenters[id].led }
	if !has(voters, c.Self.ID) && !has(c.membership.Voters, c.Self.ID) && isQuorum(voters, leads) {
		return voters
	}
	return nil
}
