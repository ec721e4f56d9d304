package sequencer

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/consensus/wal"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Inspect fails unless the stopped replica in dir is readable, and has committed something.
func Inspect(dir string) error {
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
	if stored.Last().Index == 0 || stored.Committed(machine.Applied()) == 0 {
		err = errors.New("its sequencer's log holds nothing that was committed")
	}
	return errors.Join(err, machine.Close())
}
