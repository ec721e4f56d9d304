package sequencer

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/system/wait"
)

// Events expire only by a commit, and a commit needs room on most voters' disks.
// So the state stops growing while those are down to their reserve.

const reserveInterval = 100 * time.Millisecond

// Short reports whether this sequencer's disk is down to its reserve.
func (s *Service) Short() bool { return s.short.Load() }

func (s *Service) watchReserve(ctx context.Context) error {
	for wait.Sleep(ctx, reserveInterval) {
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
	lead := 0
	for _, n := range o.state.Summary().View.Nodes {
		switch {
		case !n.Voter:
		case o.contacts.Vitals(n.ID).Short:
			lead--
		default:
			lead++
		}
	}
	return lead >= 0
}
