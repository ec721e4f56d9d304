// Package memory divides one budget among everything in the process that holds much.
package memory

import (
	"sync/atomic"

	"driftwood.example/driftwood/internal/system/machine"
)

// Units of a budget.
const (
	MiB = 1 << 20
	GiB = 1 << 30
)

const (
	// Least is the smallest budget in which a node works.
	Least = 512 * MiB
	// program is what the code and the runtime's own tables take.
	program = 48 * MiB
	// unknownMachine is assumed where the system does not tell its size.
	unknownMachine = 4 * GiB
)

// Budget is the most bytes that each part of the process may hold.
type Budget struct {
	Total int64

	// These two lie outside the collector's heap.
	Accounts int64 // the sequencer's changed accounts; the kernel caches the rest
	Database int64 // the sequencer's block cache and memtables

	// Heap is where the collector aims. It holds the rest, and leaves them room for garbage.
	Heap       int64
	Intake     int64 // hosts' events, from their first byte to their receipt
	Identities int64 // ingest's cache of keys
	Sockets    int64 // open connections to hosts and clients
	Store      int64 // a store's newest payloads and its working buffers
	Edge       int64 // events that consumers are reading
	Log        int64 // the entries that a sequencer keeps for voters that are behind
}

// Divide shares out a total. Parts stop growing where more would gain nothing.
func Divide(total int64) Budget {
	b := Budget{
		Total:      total,
		Accounts:   min(total/5, total/4-56*MiB, 3584*MiB), // a start reads them all
		Database:   min(total/16, 256*MiB),
		Intake:     min(total/8, GiB),
		Identities: min(total/32, 64*MiB),
		Sockets:    total / 4,
		Store:      min(total/32, 256*MiB),
		Edge:       min(total/8, 384*MiB),
		Log:        min(total/16, GiB),
	}
	// The collector's limit is a soft one, which a burst overshoots.
	b.Heap = (total - b.Accounts - b.Database - program) / 10 * 9
	return b
}

// Default leaves a fifth of the machine or container to the kernel's sockets and page cache.
func Default() int64 {
	size, err := machine.Memory()
	if err != nil {
		size = unknownMachine
	}
	return max(int64(min(size, 1<<50))/5*4, Least)
}

var chosen atomic.Pointer[Budget]

// Use sets the process's budget. Call it before any role opens.
func Use(b Budget) { chosen.Store(&b) }

// Shares returns the process's budget.
func Shares() Budget {
	if b := chosen.Load(); b != nil {
		return *b
	}
	return Divide(Default())
}
