package core

import (
	"cmp"

	"go.etcd.io/raft/v3"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Probe asks a node what it knows.
type Probe struct {
	Run uint64 // ties the answer to this run of the asker
	// Heir, if set, stands for Run as the taker of a Parting. Runs that ended before they took part share it with the next.
	Heir uint64 `cbor:",omitempty"`
	Via  string // the address that was asked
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
	answer.Parting, answer.Unstored = c.partingFor(from.ID, cmp.Or(probe.Heir, probe.Run)), c.Unstored != nil && c.Unstored(from.ID)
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
