package sequencer

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/consensus/wal"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/volume"
)

// Contents describes the folder of a stopped sequencer.
type Contents struct {
	Entries uint64 // known to be committed; 0 if it is empty
	Votes   bool   // its log names the node as a voter
	Members []model.Node
	Removed bool // its state says so of the node
	// Head and Time are those of its state, which may be a little behind its log. Time is zero if it was never proved.
	Head model.Seq
	Time time.Time
}

// Inspect changes no state, and makes none.
func Inspect(dir string, self model.NodeID) (c Contents, err error) {
	if !Exists(dir) {
		return c, nil
	}
	log, stored, err := wal.Open(vfs.Default, logFolder(dir), wal.DefaultSegmentBytes, math.MaxUint64) // no entry's data is needed
	if err != nil {
		return c, err
	}
	if err := log.Close(); err != nil {
		return c, err
	}
	machine, err := openQuietly(dir)
	if err != nil {
		return c, err
	}
	summary := machine.Summary()
	c = Contents{Entries: stored.Committed(machine.Applied()), Votes: stored.Votes(self), Members: summary.View.Nodes, Removed: summary.WasRemoved(self)}
	c.Head = summary.Head
	if summary.Clocks.Micros != 0 {
		c.Time = time.UnixMicro(summary.Clocks.Micros)
	}
	return c, machine.Close()
}

// Exists reports whether dir has a log or a state, which may be empty.
func Exists(dir string) bool { return !isMissing(logFolder(dir)) || !isMissing(stateFolder(dir)) }

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func openQuietly(dir string) (*state.Machine, error) {
	return state.Open(vfs.Default, stateFolder(dir), slog.New(slog.DiscardHandler))
}

// Load replaces the log and the state in dir by what control.SendState gave. It calls
// replacing with its view once that is known to be whole, and has changed neither if it fails before.
func Load(dir string, saved io.Reader, replacing func(*model.View) error) (err error) {
	incoming := filepath.Join(dir, "incoming")
	defer func() { err = errors.Join(err, os.RemoveAll(incoming)) }()
	if err := os.RemoveAll(incoming); err != nil {
		return err
	}
	machine, err := openQuietly(incoming)
	if err != nil {
		return err
	}
	if err = machine.Restore(saved); err == nil && machine.Applied() == 0 {
		err = errors.New("the backup holds no state")
	}
	view := machine.Summary().View
	if err := errors.Join(err, machine.Close()); err != nil {
		return err
	}
	if err := replacing(view); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(logFolder(dir)), os.RemoveAll(stateFolder(dir))); err != nil {
		return err
	}
	return errors.Join(os.Rename(stateFolder(incoming), stateFolder(dir)), volume.SyncFolder(vfs.Default, dir))
}

// SetAside empties a stopped sequencer, and returns where its log and state are now.
func SetAside(dir string) (aside string, err error) {
	if aside, err = os.MkdirTemp(dir, "set-aside-"); err != nil {
		return "", err
	}
	for _, folder := range []func(string) string{logFolder, stateFolder} {
		if !isMissing(folder(dir)) {
			err = errors.Join(err, os.Rename(folder(dir), folder(aside)))
		}
	}
	return aside, errors.Join(err, volume.SyncFolder(vfs.Default, aside), volume.SyncFolder(vfs.Default, dir))
}

// Empty reports whether this replica has applied nothing.
func (s *Service) Empty() bool { return s.state.Applied() == 0 }

// Follows reports whether this replica's group has a leader, and has given it a state.
func (s *Service) Follows() bool { return s.raft.Status().Leader != 0 && !s.Empty() }

// Votes reports whether this replica's log names it as a voter.
func (s *Service) Votes() bool {
	return slices.ContainsFunc(s.raft.Status().Voters, func(m consensus.Member) bool { return m.ID == s.Self.ID })
}

// Group names the history of this replica's log, or is 0 while that is empty.
func (s *Service) Group() uint64 { return s.raft.Status().Group }
