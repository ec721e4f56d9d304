package core

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Nothing on a disk can prove it current, since a copy has the same. But the machine's memory outlasts a process, and is in no
// copy. So a run leaves a memo there of all that it has promised. The next run, if its disk holds all that, has forgotten
// nothing: to the others it is the same run after a pause, which they survive without asking anyone.
//
// The caller has three duties. It keeps Output.Memo before it acts on the rest of that Output. It gives a memo only to the very
// next run of the node on that machine. And it runs that as the same incarnation, so that the others refuse it if a copy has run since.

// Memo is what a run has written, and what it knew of that.
type Memo struct {
	Group uint64
	State State
	Last  Position
	// Recovered is set if the next run need not recover.
	Recovered bool
	// Keeper, if set, may have a Parting. The next run must ask it first, so that no later one is given that.
	Keeper model.NodeID
	// Heir is set until the run has taken part. The next may then ask for a Parting under that name, in case this one was given it.
	Heir uint64 `cbor:",omitempty"`
	// Sure, Newest and Before are the witness's, for the entries that were written.
	Sure           bool
	Newest, Before Position
}

// heldBy reports whether a disk has all that the memo names. A write may have followed the memo.
func (m Memo) heldBy(s Stored) bool {
	voted := s.State.Term > m.State.Term || s.State.Term == m.State.Term && slices.Contains([]uint64{0, s.State.Vote}, m.State.Vote)
	return m.Group != 0 && m.Group == membershipsOf(s).newest().Group && voted && s.State.Commit >= m.State.Commit && s.includes(m.Last)
}

func (s Stored) includes(at Position) bool {
	switch {
	case at.Index > s.Last().Index:
		return false
	case at.Index > s.Base.Index:
		return positionOf(s.Entries[at.Index-s.Base.Index-1]) == at
	}
	return at.Term <= s.Base.Term
}

// written is what the disk is known to hold.
type written struct {
	state State
	held  holdings
	memo  Memo // the last that the caller was given
}

// resume takes over from the last run, if its memo vouches for the disk.
func (c *Core) resume(stored Stored) {
	c.written.state, c.heir = stored.State, c.Seed
	if c.LastMemo.heldBy(stored) {
		c.resumes, c.witness.remembered = c.LastMemo.Recovered, c.LastMemo.Sure
		c.owedKeeper, c.heir = c.LastMemo.Keeper, cmp.Or(c.LastMemo.Heir, c.heir)
		c.written.held = holdings{c.LastMemo.Newest, c.LastMemo.Before}
	}
	c.written.held.note(stored.Last())
	c.witness.holdings = c.written.held
}

// Memo describes the run as it is now.
func (c *Core) Memo() Memo {
	return Memo{
		Group: c.memberships.newest().Group, State: c.written.state, Last: c.log.last(),
		Recovered: c.recovered() || c.resumes, Keeper: c.owedKeeper, Heir: c.heir,
		Sure: c.witness.sure || c.witness.remembered, Newest: c.written.held.newest, Before: c.written.held.before,
	}
}

func (c *Core) changedMemo() *Memo {
	memo := c.Memo()
	if memo == c.written.memo && c.now > 0 {
		return nil
	}
	c.written.memo = memo
	return new(memo)
}

// disownMemo follows any sign that the group has gone on from a copy of this disk, or from a backup.
func (c *Core) disownMemo() { c.resumes, c.witness.remembered = false, false }

// reviewMemo ends the recovery of a run that has forgotten nothing. That still listens for a moment, for such a sign.
func (c *Core) reviewMemo() {
	if c.recovered() || !c.resumes && !c.witness.remembered {
		return
	}
	best, patience := c.bestAnswer(), graceTicks
	if c.alone() {
		patience = callTicks
	}
	switch newest := memberships(best.Memberships).newest(); {
	case len(c.rivalsOf(best)) > 0 || len(c.forks.dissenters) > 0 || c.alone() && !newest.soleVoter(c.Self.ID):
		c.disownMemo()
	case !c.resumes || c.owedKeeper != 0 || c.now < patience:
	case !c.alone() && len(c.awaitedSeeds(newest)) > 0:
	case c.recovery.phase == following && c.raft.BasicStatus().Lead != 0: // it is catching up, and says so until that is done
	default:
		c.SkipRecovery()
	}
}
