package core

import (
	"fmt"
	"maps"
	"slices"
	"strings"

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

// Probe asks a node what it knows.
type Probe struct {
	Run uint64 // ties the answer to this run of the asker
	Via string // the address that was asked
	// Fence is a term that the node must reach before it answers.
	Fence uint64
}

// Answer describes what a node has on its disk.
type Answer struct {
	Probe Probe
	Term  uint64
	Last  Position
	// Memberships begins with the newest that the node knows to be committed.
	Memberships []Membership
	// Addrs is where it last knew others to be, which may be newer than any log says.
	Addrs map[model.NodeID]string
	// Voters are those that it last heard of, also if it is a spare or no sequencer.
	Voters []Member `cbor:",omitempty"`
	// Left is its Config.LeftGroups.
	Left []uint64 `cbor:",omitempty"`
	// Cluster is its Config.Cluster. Only an abstention has it.
	Cluster uint64 `cbor:",omitempty"`
	// Led is set while it has a leader.
	Led bool `cbor:",omitempty"`
	// Unstored says that a restart would make it forget the asker's process, and hear an earlier one.
	Unstored bool `cbor:",omitempty"`
	// Parting is what the asker's last run left with it.
	Parting *Parting `cbor:",omitempty"`
}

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
			c.post(Envelope{To: Member{Addr: addr}, Probe: &Probe{Run: c.Seed, Via: addr, Fence: c.recovery.fence}})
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

func (c *Core) ownAnswer() Answer {
	answer := Answer{Term: c.state.Term, Last: c.last, Memberships: c.memberships.since(c.state.Commit)}
	if c.LeftGroups != nil {
		answer.Left = c.LeftGroups()
	}
	return answer
}

func (c *Core) answerTo(probe Probe) Answer {
	answer := c.ownAnswer()
	answer.Probe, answer.Addrs, answer.Led = probe, map[model.NodeID]string{}, c.raft.BasicStatus().Lead != raft.None
	if c.LastVoters != nil {
		answer.Voters = c.LastVoters()
	}
	for _, m := range c.memberships.newest().all() {
		answer.Addrs[m.ID] = c.locate(m.ID).Addr
	}
	return answer
}

func (c *Core) answerProbe(from Member, probe Probe) {
	c.raiseTerm(probe.Fence)
	if c.election.lastLeader == c.Self.ID && c.raft.BasicStatus().GetTerm() == probe.Fence && c.fit() { // the fence alone has deposed it
		c.standAtOnce()
	}
	c.advance()
	answer := c.answerTo(probe)
	answer.Parting, answer.Unstored = c.partingFor(from.ID, probe.Run), c.Unstored != nil && c.Unstored(from.ID)
	if reply := (Envelope{To: from, Answer: &answer}); !c.stalled() {
		c.queue(write{answer: &reply})
	} else if probe.Fence == 0 { // to claim more than the disk has is safe, unless it is a promise
		c.post(reply)
	}
}

// Abstention answers a probe for a node that can never be in the asker's group.
func Abstention(probe Envelope, voters []Member) Envelope {
	return Envelope{To: probe.From, Answer: &Answer{Probe: *probe.Probe, Voters: voters}}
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
			"after a restore, delete only the sequencer folder of the node that was not restored; "+
			"otherwise empty the data folder of the node that is to join the other", "other", e.From)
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
		if r.lowest[id] = at; at.Compare(r.floor) > 0 {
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
	c.raiseTerm(r.term)
	c.restartTimer(2 * heartbeatTicks)
}

func (c *Core) highestTerm() uint64 {
	term := c.raft.BasicStatus().GetTerm()
	for _, answer := range c.recovery.answers {
		term = max(term, answer.Term)
		if answer.Parting != nil {
			term = max(term, answer.Parting.Term)
		}
	}
	return term
}

func (c *Core) answered(id model.NodeID) bool {
	_, ok := c.recovery.answers[id]
	return ok
}

func (c *Core) heardEnough() bool {
	r := &c.recovery
	best := c.bestAnswer()
	if best.Last.Index == 0 || len(c.rivalsOf(best)) > 0 {
		return false
	}
	fenced := func(id model.NodeID) bool { return c.answered(id) && r.answers[id].Probe.Fence == r.fence }
	heard := func(id model.NodeID) bool { return c.answered(id) || c.dissents(id) }
	needsFence, needsGrace := false, false
	for _, m := range best.Memberships {
		others := without(m.Voters, c.Self.ID)
		switch {
		case m.soleVoter(c.Self.ID):
			// The group may have grown since. No share of the seeds will do, as those
			// that answer may all be spares, whose logs show nothing of it.
			if len(c.silentSeeds()) > 0 || count(m.Learners, heard) < len(m.Learners) {
				return false
			}
			if len(c.Seeds) > 0 && c.now < callTicks || memberships(best.Memberships).rivalledBy(c.forks.grown) {
				return false
			}
		case len(c.forgetful(m)) > 0:
			return false
		case c.forgotNothing(m):
		case len(c.awaitedSeeds(m)) > 0:
			return false
		case count(others, c.answered) == len(others):
			// They may all be out of date, which only a node outside that membership can say.
			needsGrace = needsGrace || has(m.Voters, c.Self.ID) && len(c.silentSeeds()) > 0
		case !isQuorum(m.Voters, fenced):
			return false
		case has(m.Voters, c.Self.ID):
			needsFence, needsGrace = r.fence == 0, true
		}
	}
	if r.enoughAt == 0 {
		r.enoughAt = c.now + 1
	}
	if needsGrace && c.now < r.enoughAt+graceTicks {
		return false
	}
	if needsFence {
		r.fence = c.highestTerm() + fenceTerms
	}
	return !needsFence
}

// forgetful returns the voters that could not store this process, unless so many have that an earlier one can gather no quorum of others.
func (c *Core) forgetful(m Membership) []Member {
	failed := slices.DeleteFunc(slices.Clone(m.Voters), func(v Member) bool { return !c.recovery.answers[v.ID].Unstored })
	if stored := count(without(m.Voters, c.Self.ID), c.answered) - len(failed); !has(m.Voters, c.Self.ID) || stored >= (len(m.Voters)-1)/2 {
		return nil
	}
	return failed
}

// rivalsOf returns those that show a log to have been given up: one of its voters, or any whom an only voter must ask.
// If this node could help to revive the log, so does a successor, and any at one of the NewSeeds.
// One whose own group was left for this one shows nothing. It counts as silent.
func (c *Core) rivalsOf(log Answer) (addrs []string) {
	newest := memberships(log.Memberships).newest()
	left := slices.Clone(c.ownAnswer().Left)
	for _, answer := range c.recovery.answers {
		left = append(left, answer.Left...)
	}
	for addr, r := range c.recovery.rivals {
		stale := slices.Contains(left, r.group) && !slices.Contains(left, newest.Group)
		if !stale && (has(newest.Voters, r.id) || newest.soleVoter(c.Self.ID) || c.couldRevive(newest) && (r.successor || slices.Contains(c.NewSeeds, addr))) {
			addrs = append(addrs, addr)
		}
	}
	slices.Sort(addrs)
	return addrs
}

func (c *Core) silentSeeds() (silent []string) {
	for addr, answered := range c.recovery.seeds {
		if !answered && !c.answered(c.recovery.named[addr]) { // a voter may have moved
			silent = append(silent, addr)
		}
	}
	slices.Sort(silent)
	return silent
}

// couldRevive reports whether this node is to vote in a membership whose voters show no leader.
func (c *Core) couldRevive(m Membership) bool {
	return has(m.Voters, c.Self.ID) && !slices.ContainsFunc(m.Voters, func(v Member) bool { return c.recovery.answers[v.ID].Led })
}

// awaitedSeeds are the silent NewSeeds, which may know that a membership has been replaced.
func (c *Core) awaitedSeeds(m Membership) []string {
	if len(c.NewSeeds) == 0 || !c.couldRevive(m) {
		return nil
	}
	return slices.DeleteFunc(c.silentSeeds(), func(addr string) bool { return !slices.Contains(c.NewSeeds, addr) })
}

// waitingFor says what holds recovery up. It is empty for a node that has
// recovered, or is in no group.
func (c *Core) waitingFor() string {
	if c.recovered() {
		return ""
	}
	best := c.bestAnswer()
	if best.Last.Index == 0 {
		return ""
	}
	if c.recovery.phase == following {
		if !has(memberships(best.Memberships).newest().all(), c.Self.ID) {
			return ""
		}
		return fmt.Sprintf("a leader to send the log up to entry %d, which %s has", c.recovery.floor.Index, c.locate(c.recovery.holder))
	}
	if rivals := c.rivalsOf(best); len(rivals) > 0 {
		return "an operator, since " + strings.Join(rivals, ", ") + " has another history: stop whichever node missed a restore, and delete its sequencer/, and then restart this one"
	}
	if dissenters := c.dissenterAddrs(); len(dissenters) > 0 && (!c.alone() || len(c.forks.grown.Voters) == 1) {
		return strings.Join(dissenters, ", ") + " to give up a log that contradicts this one: if that lasts, stop whichever node is not to go on, and delete its sequencer/"
	}
	var silent []string
	for _, m := range best.Memberships {
		if failed := c.forgetful(m); len(failed) > 0 {
			return fmt.Sprintf("%s to store that this node has started: mend the disk that has its node.json", c.locate(failed[0].ID))
		}
		needed := without(m.Voters, c.Self.ID)
		silent = append(silent, c.awaitedSeeds(m)...)
		if m.soleVoter(c.Self.ID) {
			needed, silent = slices.Concat(m.Learners, without(c.forks.grown.Voters, c.Self.ID)), append(silent, c.silentSeeds()...)
		}
		for _, member := range c.located(needed) {
			if !c.answered(member.ID) && !c.dissents(member.ID) {
				silent = append(silent, member.String())
			}
		}
	}
	if len(silent) == 0 {
		return "an answer from the other members"
	}
	slices.Sort(silent)
	return "an answer from " + strings.Join(slices.Compact(silent), ", ")
}
