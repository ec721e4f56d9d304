package node

import (
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/node/datadir"
	"driftwood.example/driftwood/internal/role/sequencer"
)

// A backup is the sequencer's state in gzip, for its checksum and its marked end. This is its comment.
const backupComment = "driftwood backup, format %d, of cluster %d"

// Backup writes the leader's state as of one entry, which includes all that was committed before the call.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leader, err := control.Open(ctx, n.control, control.SendState)
	if err != nil {
		return err
	}
	file, _ := gzip.NewWriterLevel(w, gzip.BestSpeed) // the level is valid
	file.Comment = fmt.Sprintf(backupComment, model.NewestVersion, n.cluster())
	for {
		part, err := leader.Recv()
		if errors.Is(err, io.EOF) {
			return file.Close()
		} else if err != nil {
			return err
		}
		if _, err := file.Write(*part); err != nil {
			return err
		}
	}
}

// Restore makes a stopped node the only member of its cluster at its next start,
// with the state in a backup or, if that is nil, with its own.
func Restore(path string, backup *os.File) (err error) {
	if backup == nil && !datadir.Exists(path) {
		return errors.New("it is not a driftwood data folder")
	}
	dir, err := datadir.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()
	if backup != nil {
		err = load(dir, backup)
	} else {
		err = sequencer.Prepare(dir.Path(datadir.SequencerFolder), nil)
	}
	if err != nil {
		return err
	}
	return dir.Update(func(r *datadir.Record) { r.ForceAlone, r.Founders, r.Voters, r.Clustered = true, nil, nil, false })
}

func load(dir *datadir.Dir, backup io.Reader) error {
	var format model.ClusterVersion
	var cluster uint64
	file, err := gzip.NewReader(backup)
	if err == nil {
		_, err = fmt.Sscanf(file.Comment, backupComment, &format, &cluster)
	}
	folder := dir.Path(datadir.SequencerFolder)
	switch present, _ := os.ReadDir(folder); {
	case err != nil:
		return errors.New("the file was not written by driftwood backup")
	case format > model.NewestVersion:
		return fmt.Errorf("the backup has format %d, and this program reads up to %d: run a newer driftwood", format, model.NewestVersion)
	case cmp.Or(dir.Record().Cluster, cluster) != cluster:
		return errors.New("the backup is of another cluster: give --data an empty or new folder")
	case len(present) > 0:
		return fmt.Errorf("it has a state, which may be newer than the backup: to give that up, delete %s", folder)
	}
	if err := sequencer.Prepare(folder, file); err != nil {
		return errors.Join(err, os.RemoveAll(folder))
	}
	return dir.Update(func(r *datadir.Record) { r.Cluster, r.Format = cluster, max(r.Format, format) })
}
