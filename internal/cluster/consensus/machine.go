// Package consensus replicates a state machine with etcd's raft library. It
// knows nothing of what the entries mean.
package consensus

import (
	"io"

	"driftwood.example/driftwood/internal/system/volume"
)

// Entry is a committed log entry. Data is nil for an entry that raft made for
// itself; the machine only notes its index.
type Entry struct {
	Index uint64
	Data  []byte
	// Local is what was passed to Propose, if this process proposed the entry.
	// It saves decoding, and carries results back.
	Local any
}

// Machine is a replicated state. It keeps its own data on disk, and after a
// crash it is at some index no lower than the last that Sync returned.
//
// Apply, Restore and Adopt are called from one goroutine. The others may run beside Apply.
type Machine interface {
	// Applied is the index of the last entry that the state includes.
	Applied() uint64
	// Apply applies consecutive entries. An error stops the node.
	Apply(entries []Entry) error
	// Sync makes the state durable at least up to the index that it returns.
	Sync() (uint64, error)
	// Snapshot captures the state as it is now.
	Snapshot() (Snapshot, error)
	// Restore replaces the state, atomically and durably, with a snapshot's, which is known to be
	// sound only once the reader gives io.EOF. If it finds the disk full, it may drop the old state.
	Restore(r io.Reader) error

	// Folder is where the state is, and Bytes about its size. Folders of exported files are kept in it.
	Folder() volume.Folder
	Bytes() int64
	// Export makes a new, durable folder of files with the state as it is now, and returns its index.
	Export(to volume.Folder) (uint64, error)
	// Check reads such a file, so that no damage is passed on. It may run beside any other call.
	Check(in volume.Folder, name string) error
	// Adopt is Restore from such a folder, which it leaves as it is.
	Adopt(from volume.Folder) error
}

// Snapshot is a machine's state at one index.
type Snapshot interface {
	Index() uint64
	io.WriterTo
	io.Closer
}
