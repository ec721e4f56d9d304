package members

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/successor"
)

const (
	ballotInterval = 250 * time.Millisecond
	// No load holds a process up for lostSilence.
	lostSilence = 5 * time.Second
)

// ballot tells Raft what a voter knows that will shorten the next election.
type ballot struct {
	prepared       time.Time
	leader, former model.NodeID
}

func (b *ballot) prepare(view *model.View, contacts *liveness.Monitor, raft *consensus.Node) {
	now, leader := time.Now(), raft.Status().Leader
	if leader == 0 || now.Sub(b.prepared) < ballotInterval {
		return
	}
	b.prepared = now
	if leader != b.leader {
		b.leader, b.former = leader, b.leader
	}
	roll := contacts.Roll(now)
	raft.SetTurns(successor.Turns(view, roll, leader))
	if b.former != 0 && roll.Silence(b.former) > lostSilence {
		raft.NoteLost()
		b.former = 0
	}
}
