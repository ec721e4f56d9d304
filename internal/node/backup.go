package node

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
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
	// The state's version, not the program's: until the cluster's rises, the old program can be put back.
	file.Comment = fmt.Sprintf(backupComment, max(n.control.View().ClusterVersion, n.dir.Record().Format), n.cluster())
	for first := true; ; first = false {
		part, err := leader.Recv()
		if errors.Is(err, io.EOF) {
			return file.Close()
		} else if err != nil {
			return err
		}
		if first && len(*part) == 0 {
			file.Name = wire.FilesNotKept
		}
		if _, err := file.Write(*part); err != nil {
			return err
		}
	}
}
