package core

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Raft elects a leader with every committed entry only if no voter has forgotten any. Recovery makes up
// for one old disk, but not for many, so a leader also asks who can vouch for its log. If most voters do,
// one of them was in every quorum. If not, it must allow for a lost past before it calls Settle.

// Testimony is what a running process knows of its own log. It goes with its answers to a leader.
type Testimony struct {
	// Sure is set once the process has held all that a settled leader counted on it for.
	Sure bool `cbor:",omitempty"`
	// Remembered is set in its place while only the Memo or Parting of an earlier run says so.
	Remembered bool `cbor:",omitempty"`
	// Held is the most current entry of an earlier term that it has ever had.
	Held Position `cbor:",omitzero"`
}

// witness is a process's memory of its log, which no old disk can take back.
type witness struct {
	sure, remembered bool
	holdings
}

// holdings are the most current entry that a log has had, and that of the terms before that one's.
type holdings struct{ newest, before Position }

func (h *holdings) note(last Position) {
	if last.Term > h.newest.Term {
		h.before = h.newest
	}
	if last.Compare(h.newest) > 0 {
		h.newest = last
	}
}

func (w *witness) testify(term uint64) Testimony {
	said := Testimony{Sure: w.sure, Remembered: w.remembered && !w.sure, Held: w.before}
	if w.newest.Term < term {
		said.Held = w.newest
	}
	return said
}

// BeginsTheLog says that this process has made the group's first entry, so that there is no past to forget.
func (c *Core) BeginsTheLog() { c.witness.sure = true }

// Roll is what a leader knows of the voters.
type Roll struct {
	Voters int
	// Vouches has those that have acknowledged the leader's first entry, and whether each vouches for its log.
	Vouches map[model.NodeID]bool
	// Running is how many of those that vouch need neither a Memo nor a Parting for it.
	Running int
}

// Unbroken reports whether most voters are Running. Otherwise the whole group may have been stopped for a while.
func (r Roll) Unbroken() bool { return r.Running > r.Voters/2 }

// Vouched reports whether the leader has every entry that was ever committed.
func (r Roll) Vouched() bool {
	return model.Count(slices.Collect(maps.Values(r.Vouches)), func(vouches bool) bool { return vouches }) > r.Voters/2
}

// Decided reports whether there is nobody left to wait for.
func (r Roll) Decided() bool { return r.Vouched() || len(r.Vouches) == r.Voters }

// Roll returns what the voters have said in a term that this node leads.
func (c *Core) Roll(term uint64) (Roll, error) {
	if !c.leads(term) {
		return Roll{}, ErrTermOver
	}
	o, progress := &c.leadership, c.progress()
	o.testimonies[c.Self.ID] = c.witness.testify(term)
	roll := Roll{Voters: len(c.membership.Voters), Vouches: map[model.NodeID]bool{}}
	for _, voter := range c.membership.Voters {
		if said := o.testimonies[voter.ID]; progress[voter.ID].Match > o.electedWith.Index {
			roll.Vouches[voter.ID] = (said.Sure || said.Remembered) && said.Held.Compare(o.electedWith) <= 0
			if roll.Vouches[voter.ID] && said.Sure {
				roll.Running++
			}
		}
	}
	return roll, nil
}

// Settle says that the log, as it is now, allows for whatever was lost before this term.
func (c *Core) Settle(term uint64) {
	c.advance()
	if c.leads(term) {
		c.leadership.settledAt, c.witness.sure = c.last.Index, true
	}
}

// takeTestimony follows a message that raft has been given.
func (c *Core) takeTestimony(e Envelope) {
	c.followLeadership()
	status := c.raft.BasicStatus()
	switch {
	case e.Raft.GetTerm() != status.GetTerm() || c.recovery.phase == listening:
	case e.Settled:
		c.witness.sure = true
	case e.Raft.GetType() == pb.MsgAppResp && c.leadership.term != 0:
		c.leadership.testimonies[e.From.ID] = e.Testimony
	}
}

func (c *Core) testimonyWith(m *pb.Message) Testimony {
	if m.GetType() != pb.MsgAppResp {
		return Testimony{}
	}
	return c.witness.testify(m.GetTerm())
}
