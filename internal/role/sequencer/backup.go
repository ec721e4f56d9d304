package sequencer

import (
	"context"
	"errors"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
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
		_, err = snapshot.WriteTo(pipeWriter{ctx, caller})
		return err
	})
}

// pipeWriter gives up when its context ends, since the next term cannot begin while a call of this one waits for a slow reader.
type pipeWriter struct {
	ctx  context.Context
	pipe *rpc.Pipe[[]byte, control.None]
}

func (w pipeWriter) Write(data []byte) (int, error) {
	part, sent := slices.Clone(data), make(chan error, 1)
	go func() { sent <- w.pipe.Send(&part) }() // it ends with the call
	err, ended := wait.Receive(w.ctx, sent)
	return len(data), errors.Join(err, ended)
}
