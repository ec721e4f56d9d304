package sequencer

import (
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// noteTime is ample for an entry to be committed, unless the voters' disks are full.
const noteTime = 10 * time.Second

func (s *Service) sendState(ctx context.Context, caller *rpc.Pipe[[]byte, control.None]) error {
	return s.mainDesk().run(ctx, func(ctx context.Context, o *leadership) error {
		noted := o.noteBackup(ctx)
		if err := o.Raft.Barrier(ctx); err != nil {
			return err
		}
		snapshot, err := o.State.Snapshot()
		if err != nil {
			return err
		}
		defer snapshot.Close()
		out := pipeWriter{ctx, caller}
		if !noted || !o.noteBackup(ctx) { // again, for the files that were begun meanwhile
			if _, err := out.Write([]byte{}); err != nil {
				return err
			}
		}
		_, err = snapshot.WriteTo(out)
		return err
	})
}

// noteBackup reports whether the files that the state now lists will be kept for one retention.
func (o *leadership) noteBackup(ctx context.Context) bool {
	if !o.State.Summary().View.Reached(model.Version8) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, noteTime)
	defer cancel()
	_, err := o.Commit(ctx, &state.Command{Segment: &state.SegmentChange{Backup: true}})
	return err == nil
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
