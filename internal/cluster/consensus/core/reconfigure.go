package core

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Reconfigure takes one step toward a group of exactly these voters, if there is
// a safe one. Call it until it is done.
func (c *Core) Reconfigure(term uint64, want []Member) (done bool, err error) {
	if err := validate(want); err != nil {
		return false, err
	}
	c.advance()
	if !c.leads(term) {
		return false, ErrTermOver
	}
	if c.memberships.newest().Index > c.applied || c.raft.BasicStatus().LeadTransferee != raft.None {
		return false, nil
	}
	m := c.membership
	if next, ok := c.nextMembership(want); ok {
		c.Log.Info("changing the sequencer group", "voters", next.Voters, "learners", next.Learners)
		c.propose(next.entry())
		return false, nil
	}
	if len(m.Learners) == 0 && len(m.Voters) == len(want)+1 && !has(want, c.Self.ID) && isQuorum(want, c.healthy) {
		c.transfer(want, "this node is to vote no more")
	}
	return len(m.Learners) == 0 && len(m.Voters) == len(want) && c.settled(), nil
}

// settled reports whether a quorum of the present voters has all that earlier ones committed, and
// knows that they have been succeeded. Until then the group can bear no more loss than they could.
func (c *Core) settled() bool {
	progress := c.progress()
	return isQuorum(c.membership.Voters, func(id model.NodeID) bool {
		return progress[id].Match >= c.leadership.inherited && (id == c.Self.ID || c.peers[id].seats == c.membership.Position)
	})
}

func validate(want []Member) error {
	if len(want) == 0 {
		return errors.New("a group needs at least one voter")
	}
	for i, m := range want {
		if m.ID == 0 || m.Addr == "" || has(want[:i], m.ID) {
			return fmt.Errorf("voter %s needs an ID of its own and an address", m)
		}
	}
	return nil
}

// nextMembership changes at most one voter, and never removes the leader. A healthy voter leaves once all wanted ones have
// joined. A silent one leaves just before its successor joins, which could not restart while both had seats.
func (c *Core) nextMembership(want []Member) (Membership, bool) {
	m := c.membership
	next := Membership{Group: m.Group, Voters: c.readdress(m.Voters, want), Earlier: m.lineage()}
	for _, w := range want {
		if !has(m.Voters, w.ID) {
			next.Learners = append(next.Learners, w)
		}
	}
	if !slices.Equal(next.Voters, m.Voters) || !model.SameItems(next.Learners, m.Learners) {
		return next, true
	}
	ready := slices.IndexFunc(m.Learners, func(learner Member) bool { return c.caughtUp(learner.ID) })
	seatIsFree := len(m.Voters)%2 == 0 && len(m.Voters) < len(want) // filling it leaves the quorum as it is
	mayLeave := len(m.Learners) == 0 || ready >= 0 && len(m.Voters) > 2 && !seatIsFree
	for _, healthy := range []bool{false, true} {
		if healthy && ready >= 0 {
			next.Voters, next.Learners = append(slices.Clip(m.Voters), m.Learners[ready]), without(m.Learners, m.Learners[ready].ID)
			return next, isQuorum(next.Voters, c.healthy)
		}
		for _, voter := range without(m.Voters, c.Self.ID) {
			next.Voters = without(m.Voters, voter.ID)
			if mayLeave && !has(want, voter.ID) && c.healthy(voter.ID) == healthy && isQuorum(next.Voters, c.caughtUp) {
				return next, true
			}
		}
	}
	return m, false
}

// fromLeaver reports whether m confirms a voter's own removal, where counting that
// would commit it before a quorum of the rest has the log. Entries could then be
// left with one voter, and with a node that can never lead.
func (c *Core) fromLeaver(m *pb.Message) bool {
	coming := c.memberships.since(c.membership.Index)
	if m.GetType() != pb.MsgAppResp || m.GetReject() || len(coming) < 2 || m.GetIndex() < coming[1].Index {
		return false
	}
	from, before, after := model.NodeID(m.GetFrom()), c.membership.Voters, coming[1].Voters
	// From an even number of voters, every quorum includes one of the rest.
	return has(before, from) && !has(after, from) && len(before)%2 == 1
}

// adopt makes raft use a committed membership.
func (c *Core) adopt(next Membership) {
	for _, change := range c.membership.changesTo(next) {
		c.raft.ApplyConfChange(change)
	}
	c.membership, c.leadership.inherited = next, c.raft.BasicStatus().GetCommit()
	if len(c.leadership.barriers) > 0 && c.membership.soleVoter(c.Self.ID) {
		c.askQuorum() // again, for barriers that wait for a voter who has just left
	}
}

// readdress covers those that are to leave as well: until they have, others must find them.
func (c *Core) readdress(members, want []Member) []Member {
	members = slices.Clone(members)
	for i, m := range members {
		if j := slices.IndexFunc(want, func(w Member) bool { return w.ID == m.ID }); j >= 0 {
			members[i] = want[j]
		} else if m.ID == c.Self.ID {
			members[i] = c.Self
		} else if c.reachable(m.ID) {
			members[i] = c.locate(m.ID)
		}
	}
	return members
}

// caughtUp reports whether a node is healthy, and at most a moment behind.
func (c *Core) caughtUp(id model.NodeID) bool {
	p := c.progress()[id]
	return c.healthy(id) && p.State == tracker.StateReplicate && p.Match >= max(c.leadership.recentCommits[0], c.membership.Index)
}

// Behind returns the voters that have not caught up with this leader.
func (c *Core) Behind() (behind []model.NodeID) {
	for _, m := range c.membership.Voters {
		if !c.caughtUp(m.ID) {
			behind = append(behind, m.ID)
		}
	}
	return behind
}
