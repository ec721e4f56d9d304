package sequencer

import (
	"context"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

func (s *Service) sendState(ctx context.Context, caller *rpc.Pipe[[]byte, control.None]) error {
	return s.asLeader(ctx, func(ctx context.Context, o *leadership) error {
		if err := o.term.Barrier(ctx); err != nil {
			return err
		}
		snapshot, err := o.state.Snapshot()
		if err != nil {
			return err
		}
		defer snapshot.Close()
		_, err = snapshot.WriteTo(pipeWriter{caller})
		return err
	})
}

type pipeWriter struct {
	*rpc.Pipe[[]byte, control.None]
}

func (w pipeWriter) Write(data []byte) (int, error) {
	return len(data), w.Send(new(slices.Clone(data)))
}
