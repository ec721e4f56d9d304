package node

import (
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/node/datadir"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/role/sequencer"
)

var errRemovedFolder = errors.New("its node was removed from the cluster, and cannot lead it: restore on another node, or give a backup to an empty or new folder")

// Restored describes the state that is to go on. At is zero if it is not known.
type Restored struct {
	Head model.Seq
	At   time.Time
}

// Restore marks a stopped node's state to found the cluster anew at its next start: the state in a backup or,
// if that is nil, its own. That must be a voter's, unless formerVoter is set. A restore that fails changes no state.
func Restore(path string, backup io.Reader, formerVoter bool) (_ Restored, err error) {
	if backup == nil && !datadir.Exists(path) {
		return Restored{}, errors.New("it is not a driftwood data folder")
	}
	dir, err := datadir.Open(path)
	if err != nil {
		return Restored{}, err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()
	if err := mark(dir, backup, formerVoter); err != nil {
		return Restored{}, err
	}
	contents, err := sequencer.Inspect(dir.Path(datadir.SequencerFolder), dir.Record().Node)
	return Restored{Head: contents.Head, At: contents.Time}, err
}

func mark(dir *datadir.Dir, backup io.Reader, formerVoter bool) error {
	stamp, err := dir.Stamp()
	switch {
	case err != nil:
		return err
	case backup != nil:
		return load(dir, stamp, backup)
	}
	return markOwnState(dir, stamp, formerVoter)
}

func markOwnState(dir *datadir.Dir, stamp datadir.Stamp, formerVoter bool) error {
	record := dir.Record()
	if stamp.Restore == datadir.Unfinished {
		return errors.New("an earlier restore was cut short: give the backup again")
	}
	contents, err := sequencer.Inspect(dir.Path(datadir.SequencerFolder), record.Node)
	listed := len(record.Voters) == 0 || slices.ContainsFunc(record.Voters, func(m consensus.Member) bool { return m.ID == record.Node })
	switch {
	case err != nil:
		return err
	case contents.Entries == 0:
		return errors.New("its sequencer has committed nothing: give a backup, or run this on a node that was a voter")
	case cmp.Or(stamp.Cluster, record.Cluster) != record.Cluster:
		return errors.New("its sequencer/ belongs to another cluster than the rest of the folder: put the right one back, or delete it and give a backup")
	case contents.Removed:
		return errRemovedFolder
	case stamp.Restore.Founds():
		return nil
	case !formerVoter && !contents.Votes:
		return errors.New("its sequencer/ does not name this node as a voter, so it is out of date or another node's: " +
			"run this on a node that was a voter to the end, or give a backup; if there is neither, add --former-voter")
	case !formerVoter && !listed:
		return fmt.Errorf("it had lost its vote, so its state lacks all that came later: run this on one of the last voters, %v, "+
			"or give a backup; if there is neither, add --former-voter", record.Voters)
	}
	stamp.Restore = datadir.FromOwnState
	return dir.SetStamp(stamp)
}

func load(dir *datadir.Dir, stamp datadir.Stamp, backup io.Reader) error {
	var format model.ClusterVersion
	var cluster uint64
	file, err := gzip.NewReader(backup)
	if err == nil {
		_, err = fmt.Sscanf(file.Comment, backupComment, &format, &cluster)
	}
	folder := dir.Path(datadir.SequencerFolder)
	switch {
	case errors.Is(err, archive.ErrBackupUnread):
		return err
	case err != nil:
		return errors.New("the file was not written by driftwood backup")
	case format > model.NewestVersion:
		return fmt.Errorf("the backup has format %d, and this program reads up to %d: run a newer driftwood", format, model.NewestVersion)
	case cmp.Or(dir.Record().Cluster, cluster) != cluster:
		return errors.New("the backup is of another cluster: give --data an empty or new folder")
	case stamp.Restore != datadir.Unfinished && stamp.Restore != datadir.FromBackup: // those have never run
		if contents, err := sequencer.Inspect(folder, dir.Record().Node); err != nil || contents.Entries > 0 {
			return fmt.Errorf("it has a state, which may be newer than the backup: to give that up, delete its %s/", datadir.SequencerFolder)
		}
	}
	_, absent := os.Lstat(folder)
	err = sequencer.Load(folder, file, func(view *model.View) error {
		if slices.Contains(view.Removed, dir.Record().Node) {
			return errRemovedFolder
		}
		err := dir.Update(func(r *datadir.Record) {
			r.Cluster, r.Format, r.Founders, r.Fingerprint = cluster, max(r.Format, format), nil, r.Fingerprint.Unsettled()
		})
		if err != nil {
			return err
		}
		return dir.SetStamp(datadir.Stamp{Restore: datadir.Unfinished})
	})
	if err != nil {
		if absent != nil {
			_ = os.Remove(folder) // only if it is empty
		}
		return err
	}
	return dir.SetStamp(datadir.Stamp{Restore: datadir.FromBackup})
}
