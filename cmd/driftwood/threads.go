package main

import (
	"os"
	"runtime"
)

// spareThreads stand in for the two that sync the extents and the sequencer's log.
const spareThreads = 2

// tuneThreads runs more goroutines at once than there are cores, unless the operator
// has set GOMAXPROCS. The runtime is slow to replace a thread that waits for the
// disk, which on a small machine leaves a large share of the cores idle.
func tuneThreads() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spareThreads)
	}
}
