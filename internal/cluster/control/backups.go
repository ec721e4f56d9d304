package control

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// StateStream gives the leader's whole state, in parts, for a backup. The first is empty if the relay will not keep the files that this lists.
type StateStream = rpc.Stream[None, []byte]

// SendState is for an operator's backup.
var SendState = StateStream{Name: "sequencer.SendState", Lane: rpc.Bulk}

// A store that sees ArchiveStatus.BackupDue makes these calls in turn.
var (
	// BeginBackup gives ErrTaskOver unless the caller is to save one.
	BeginBackup = rpc.Method[None, model.SavedBackup]{Name: "sequencer.BeginBackup"}
	// SendStateForBucket has only the bucket keep the files that the backup names, so that the stores never fill with them.
	SendStateForBucket = StateStream{Name: "sequencer.SendStateForBucket", Lane: rpc.Bulk}
	// AwaitArchived returns once the bucket has every event that has a seq now. For the first backup it waits only a while.
	AwaitArchived = rpc.Method[None, None]{Name: "sequencer.AwaitArchived"}
	FinishBackup  = rpc.Method[model.SavedBackup, None]{Name: "sequencer.FinishBackup"}
)

// BackupStatus is zero unless the relay saves backups in a bucket.
type BackupStatus struct {
	Every time.Duration
	// Age is that of the newest or, if Bytes is 0, how long the relay has run without one.
	Age   time.Duration
	Bytes int64
}

// AdmitCursors lets the cursors that lie in the jumps so far go on.
var AdmitCursors = rpc.Method[None, None]{Name: "sequencer.AdmitCursors"}
