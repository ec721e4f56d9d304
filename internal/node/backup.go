package node

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/system/wait"
)

// A backup is the sequencer's state in gzip, for its checksum and its marked end. This is its comment.
const backupComment = "driftwood backup, format %d, of cluster %d"

// pruneInterval is how often a store looks for old backups, beside the times when it saves one.
const pruneInterval = 10 * time.Minute

// Backup writes the leader's state as of one entry, which includes all that was committed before the call.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	return n.writeBackup(ctx, w, control.SendState)
}

func (n *Node) writeBackup(ctx context.Context, w io.Writer, from control.StateStream) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leader, err := control.Open(rpc.For(ctx, rpc.Upkeep), n.control, from)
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

// saveBackups is a store's share of the backups in the bucket. Only stores need keys that can write there.
func (n *Node) saveBackups(ctx context.Context) error {
	for pruned := time.Now(); wait.Sleep(ctx, 2*control.HeartbeatInterval); {
		reply, led := n.control.LastReply()
		if led && time.Since(pruned) >= pruneInterval {
			n.pruneBackups(ctx)
			pruned = time.Now()
		}
		if !led || !reply.Archive.BackupDue || !n.archive.Lease.IsHeld() {
			continue
		}
		saved, err := control.CallOrGiveUp(ctx, n.control, control.BeginBackup, &control.None{})
		if err != nil { // another store is saving it
			continue
		}
		if err := n.saveBackup(ctx, saved); err != nil && ctx.Err() == nil {
			n.Log.Warn("cannot save a backup in the bucket", "problem", err)
			wait.Sleep(ctx, time.Second) // so that another store is first next time
		}
		n.pruneBackups(ctx)
	}
	return nil
}

func (n *Node) pruneBackups(ctx context.Context) {
	if err := n.archive.PruneBackups(ctx, n.expiry()); err != nil && ctx.Err() == nil {
		n.Log.Warn("cannot delete old backups in the bucket", "problem", err)
	}
}

func (n *Node) saveBackup(ctx context.Context, saved *model.SavedBackup) error {
	saving, cancel := context.WithTimeout(ctx, archive.SaveTime)
	defer cancel()
	at := time.UnixMicro(saved.Micros)
	upload := n.archive.NewBackup(saving, at)
	if err := n.uploadBackup(saving, upload, saved); err != nil {
		return errors.Join(err, upload.Abandon(ctx))
	}
	n.Log.Info("saved a backup in the bucket", "of", at.UTC(), "bytes", saved.Bytes)
	return nil
}

func (n *Node) uploadBackup(ctx context.Context, upload *archive.BackupWriter, saved *model.SavedBackup) error {
	if err := n.writeBackup(ctx, upload, control.SendStateForBucket); err != nil {
		return err
	}
	if err := upload.Flush(); err != nil {
		return err
	}
	_, err := control.Call(ctx, n.control, control.AwaitArchived, &control.None{})
	if err != nil {
		return err
	}
	if saved.Bytes, err = upload.Finish(); err != nil {
		return err
	}
	_, err = control.Call(ctx, n.control, control.FinishBackup, saved)
	return err
}
