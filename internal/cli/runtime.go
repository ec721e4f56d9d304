package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/dustin/go-humanize"

	"driftwood.example/driftwood/internal/system/memory"
)

// spareThreads stand in for the two that sync the extents and the sequencer's log. The runtime is slow
// to replace a thread that waits for the disk, which on a small machine leaves a large share of the cores idle.
const spareThreads = 2

// tuneRuntime turns --memory and --edge-cache, of which either may be 0, into the process's budget.
// It leaves alone what the operator has set with Go's own variables.
func tuneRuntime(total, edgeCache byteSize) error {
	budget := memory.Divide(cmp.Or(int64(total), memory.Default()))
	if budget.Total < memory.Least {
		return fmt.Errorf("--memory must be at least %s", humanize.IBytes(memory.Least))
	}
	if edgeCache > 0 {
		budget.Edge = int64(edgeCache)
	}
	if total > 0 && budget.Edge > budget.Heap/2 {
		return fmt.Errorf("--edge-cache does not fit in --memory: lower it to %s, or raise --memory", humanize.IBytes(uint64(budget.Heap/2)))
	}
	memory.Use(budget)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(budget.Heap)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spareThreads)
	}
	return nil
}

func spaceCollections(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		memory.SpaceCollections(ctx)
	}
}
