package node

import (
	"context"
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/node/datadir"
)

// forkError ends a node whose log contradicts that of some voters. Its other roles may hold events of that log.
type forkError struct{ voters []consensus.Member }

func (e forkError) Error() string {
	return fmt.Sprintf("this node's log contradicts that of the voters %v, since an old disk has run without them", e.voters)
}

// watchForFork stops a node whose log is to be given up, and has one that has done so look for the voters.
func (n *Node) watchForFork(ctx context.Context) error {
	for _, voter := range n.dir.Record().Rejoin {
		n.control.Meet(voter.Addr)
	}
	return n.onChange(ctx, helloInterval, func() error {
		if voters := n.sequencer.Load().SupersededBy(); voters != nil {
			return fmt.Errorf("%w: %w", forkError{voters}, errStartAgain)
		}
		return nil
	})
}

// giveUpFork follows the end of the sequencer.
func (n *Node) giveUpFork(cause error) error {
	fork, forked := errors.AsType[forkError](cause)
	if !forked {
		return nil
	}
	if err := n.dir.Update(func(r *datadir.Record) { r.Rejoin = fork.voters }); err != nil {
		return err
	}
	return n.yield(fork.Error())
}

// followed returns the seats of the last leader that this folder has followed.
func (n *Node) followed() consensus.Seats {
	if beatReply, _ := n.control.LastReply(); beatReply.Leading {
		return beatReply.Seats
	}
	return n.dir.Record().Followed
}
