package core

import (
	"fmt"
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/cluster/model"
)

// This file says when a node that recovers has heard enough, and for whom it waits until then.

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
		case c.provingParting(m) != nil:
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
		return "an operator, since " + strings.Join(rivals, ", ") + " has another history: if that is a rehearsal, keep it off the --join addresses; if a node missed a restore, stop it and move its sequencer/ aside; then restart this one"
	}
	if dissenters := c.dissenterAddrs(); len(dissenters) > 0 && (!c.alone() || len(c.forks.grown.Voters) == 1) {
		return strings.Join(dissenters, ", ") + " to give up a log that contradicts this one: if that lasts, stop whichever node is not to go on, and move its sequencer/ aside"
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
