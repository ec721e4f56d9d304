package sequencer

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/consensus/wal"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/state"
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

// Prepare fails unless the stopped replica in dir can start with Config.ForceAlone.
// If saved is not nil, it is what control.SendState gave, and replaces the state.
func Prepare(dir string, saved io.Reader) error {
	log, stored, err := wal.Open(vfs.Default, logFolder(dir), wal.DefaultSegmentBytes)
	if err != nil {
		return err
	}
	if err := log.Close(); err != nil {
		return err
	}
	machine, err := state.Open(vfs.Default, stateFolder(dir), slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	if saved != nil {
		err = machine.Restore(saved)
	}
	// An empty state knows of no extent, so the stores would delete them all.
	if err == nil && stored.Committed(machine.Applied()) == 0 {
		err = errors.New("its sequencer has committed nothing: give a backup, or run this on a node that was a voter")
	}
	return errors.Join(err, machine.Close())
}
