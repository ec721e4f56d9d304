package main

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"driftwood.example/driftwood/internal/system/machine"
)

const (
	gcPercent = 150
	// memoryShare leaves the rest of the machine or container to sockets, the page
	// cache and the sequencer's database.
	memoryShare = 0.6
	// hugeHeap is how much of the heap may be backed by huge pages.
	hugeHeap = 2 << 30
)

// tuneMemory trades memory for time while there is enough, unless the operator
// has set GOGC or GOMEMLIMIT: the live heap is mostly bounded caches, and frames
// pass through at high rates.
func tuneMemory() {
	// If the size of memory is unknown, there is no limit.
	limit, _ := memlimit.Set(memlimit.WithRatio(memoryShare), memlimit.WithProvider(machine.Memory))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	useHugePages(int(min(limit, hugeHeap)))
}
