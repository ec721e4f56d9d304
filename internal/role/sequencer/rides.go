package sequencer

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/beat"
	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// ride is the small jobs that wait for the next beat, and share its round of the log. By itself
// each would cost every voter as many messages and syncs as a whole beat's events do.
type ride struct {
	commands []*state.Command
	overdue  *time.Timer
	left     chan struct{}

	// These are set before it has left.
	proposals []leading.Proposal
	entry     *consensus.Proposal // nil if no beat came
}

// board adds a command, if there is one, to the next ride. There is no ride while there are no beats.
func (b *beats) board(command *state.Command) (r *ride, place int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if r = b.ride; r == nil {
		patience := time.Until(b.last.Add(2 * max(b.roll.Interval, beat.Interval)))
		if patience <= 0 {
			return nil, 0
		}
		next := &ride{left: make(chan struct{})}
		next.overdue = time.AfterFunc(patience, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			if b.ride == next {
				b.depart(nil)
			}
		})
		r, b.ride = next, next
	}
	if command != nil {
		r.commands = append(r.commands, command)
	}
	return r, len(r.commands) - 1
}

// depart needs the mutex to have been held since before the entry was proposed.
func (b *beats) depart(entry *consensus.Proposal) {
	r := b.ride
	if r == nil {
		return
	}
	r.overdue.Stop()
	for _, command := range r.commands {
		r.proposals = append(r.proposals, b.o.Propose(command))
	}
	b.ride, r.entry = nil, entry
	close(r.left)
}

// commitWithBeat is commit for a small command that is in no hurry, and needs none of that one's other waits.
func (o *leadership) commitWithBeat(ctx context.Context, c *state.Command) (*state.Result, error) {
	r, place := o.beats.board(c)
	if r == nil {
		return o.Commit(ctx, c)
	}
	if _, err := wait.Receive(ctx, r.left); err != nil {
		return nil, err
	}
	return r.proposals[place].Wait(ctx)
}

// barrierWithBeat proves what Term.Barrier does, by the commit of an entry that is proposed after the call.
func (o *leadership) barrierWithBeat(ctx context.Context) error {
	if r, _ := o.beats.board(nil); r != nil {
		if _, err := wait.Receive(ctx, r.left); err != nil {
			return err
		}
		if r.entry != nil {
			return r.entry.Wait(ctx)
		}
	}
	return o.Raft.Barrier(ctx)
}
