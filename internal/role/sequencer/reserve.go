package sequencer

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

// Events expire only by a commit, and a commit needs room on most voters' disks.
// So the state stops growing while those are down to their reserve.

const reserveInterval = 100 * time.Millisecond

// Short reports whether this sequencer's disk is down to its reserve.
func (s *Service) Short() bool { return s.short.Load() }

func (s *Service) watchReserve(ctx context.Context) error {
	for wait.Tick(ctx, reserveInterval) {
		s.short.Store(s.state.Short())
	}
	return nil
}

// awaitRoom returns once the state may grow.
func (o *leadership) awaitRoom(ctx context.Context) error {
	for !o.mostVotersHaveRoom() {
		if !wait.Sleep(ctx, reserveInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (o *leadership) mostVotersHaveRoom() bool {
	nodes := o.state.Summary().View.Nodes
	short := model.Count(nodes, func(n model.Node) bool { return n.Voter && o.contacts.Vitals(n.ID).Short })
	return 2*short <= model.Count(nodes, func(n model.Node) bool { return n.Voter })
}
