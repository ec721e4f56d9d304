package sequencer

import (
	"context"
	"errors"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

func (s *Service) sendState(ctx context.Context, caller *rpc.Pipe[[]byte, control.None]) error {
	return s.asLeader(ctx, func(ctx context.Context, o *leadership) error {
		if err := o.noteBackup(ctx); err != nil {
			return err
		}
		snapshot, err := o.state.Snapshot()
		if err != nil {
			return err
		}
		defer snapshot.Close()
		if err := o.noteBackup(ctx); err != nil { // for the files that were begun meanwhile
			return err
		}
		_, err = snapshot.WriteTo(pipeWriter{ctx, caller})
		return err
	})
}

// noteBackup has the files that the state now lists kept for one retention. The state is current when it returns.
func (o *leadership) noteBackup(ctx context.Context) error {
	if !o.state.Summary().View.Reached(model.Version8) {
		return o.term.Barrier(ctx)
	}
	_, err := o.commit(ctx, &state.Command{Segment: &state.SegmentChange{Backup: true}})
	return err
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
