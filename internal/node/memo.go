package node

import (
	"cmp"
	"fmt"
	"os"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/incarnation"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/node/memo"
)

const defaultRuntimeDir = "/dev/shm"

// lastRun is what the machine's memory has of this folder's last process.
type lastRun struct {
	file *memo.File // nil if there is no place for a memo
	memo.Contents
	// resumed is set while this process goes on as that one.
	resumed bool
}

func (n *Node) memoOwner(process incarnation.Process) memo.Owner {
	here := n.dir.Fingerprint()
	return memo.Owner{Cluster: n.cluster(), Node: n.dir.Record().Node, Folder: fmt.Sprint(here.ByPath, here.Born), Process: process}
}

// findMemo goes on without one if only the default folder is unfit.
func (n *Node) findMemo() error {
	if !n.Roles.Has(model.Sequencer) {
		return nil
	}
	file, err := memo.Open(cmp.Or(n.RuntimeDir, defaultRuntimeDir), n.Log)
	switch {
	case err != nil && n.RuntimeDir != "":
		return fmt.Errorf("--runtime-dir: %w", err)
	case err != nil:
		n.Log.Warn("each restart will count as a reboot, and may wait for other voters or the bucket: give --runtime-dir a folder on a tmpfs", "problem", err)
		return nil
	}
	n.last.file = file
	n.last.Contents, n.last.resumed = file.Find(n.memoOwner(n.dir.Record().Process))
	if n.last.resumed && n.hasNoWitness() && n.dir.WasCopied() {
		n.Log.Info("this start counts as one after a reboot, since the data folder has been read, and a copy may have run elsewhere")
		n.last.resumed = false
	}
	return nil
}

// hasNoWitness reports that no peer and no bucket could show this node that a copy of it has run.
func (n *Node) hasNoWitness() bool { return n.ClusterListen == "" && n.ArchiveURL == "" }

// beginMemo returns the last run's memo of the log, and where this run's goes.
func (n *Node) beginMemo(found bool) (last consensus.Memo, keep func(consensus.Memo)) {
	file := n.last.file
	if file == nil {
		return last, nil
	}
	if found {
		file.ForgetCluster(n.cluster())
	}
	if err := file.Begin(n.memoOwner(n.process), n.peers.Book()); err != nil {
		n.Log.Warn("cannot keep a memo, so the next start counts as one after a reboot", "problem", err)
		return last, nil
	}
	if n.last.resumed {
		last = n.last.Log
	}
	if n.hasNoWitness() { // only now, since a memo from before a copy is gone
		if err := n.dir.ArmTripwire(); err != nil {
			n.Log.Warn("cannot watch for copies of the data folder", "problem", err)
		}
	}
	return last, file.KeepLog
}

func (n *Node) rememberPeers(peers incarnation.Book) {
	if n.last.file != nil {
		n.last.file.KeepPeers(peers)
	}
}

// memoLasts is false in a container's or a pod's own memory, since one that is stopped in good order is mostly being replaced.
func (l *lastRun) memoLasts() bool {
	return l.file != nil && l.file.Exists() && (os.Getpid() != 1 || !l.file.HasOwnMount())
}

func (l *lastRun) close() {
	if l.file != nil {
		l.file.Close()
	}
}
