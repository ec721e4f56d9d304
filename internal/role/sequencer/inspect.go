package sequencer

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/consensus/wal"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Inspect returns a seq that the stopped replica in dir has reached. It fails
// unless the replica is readable, and has committed something.
func Inspect(dir string) (model.Seq, error) {
	log, stored, err := wal.Open(vfs.Default, logFolder(dir), wal.DefaultSegmentBytes)
	if err != nil {
		return 0, err
	}
	if err := log.Close(); err != nil {
		return 0, err
	}
	machine, err := state.Open(vfs.Default, stateFolder(dir), slog.New(slog.DiscardHandler))
	if err != nil {
		return 0, err
	}
	summary := machine.Summary()
	if stored.Last().Index == 0 || stored.Committed(summary.Applied) == 0 {
		err = errors.New("its sequencer's log holds nothing that was committed")
	}
	return summary.Bounds.Head, errors.Join(err, machine.Close())
}
