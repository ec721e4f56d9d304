package sequencer

import (
	"context"

	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/system/wait"
)

// Short reports whether this sequencer's disk is down to its reserve.
func (s *Service) Short() bool { return s.short.Load() }

func (s *Service) watchReserve(ctx context.Context) error {
	for wait.Tick(ctx, leading.ReserveInterval) {
		s.short.Store(s.state.Short())
	}
	return nil
}
