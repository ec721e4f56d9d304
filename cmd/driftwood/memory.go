package main

import (
	"cmp"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/dustin/go-humanize"

	"driftwood.example/driftwood/internal/system/memory"
)

const gcPercent = 120

// divideMemory turns --memory and --edge-cache, of which either may be 0, into a budget.
func divideMemory(total, edgeCache byteSize) (memory.Budget, error) {
	budget := memory.Divide(cmp.Or(int64(total), memory.Default()))
	if budget.Total < memory.Least {
		return budget, fmt.Errorf("--memory must be at least %s", humanize.IBytes(memory.Least))
	}
	if edgeCache > 0 {
		budget.Edge = int64(edgeCache)
	}
	if total > 0 && budget.Edge > budget.Heap/2 {
		return budget, fmt.Errorf("--edge-cache does not fit in --memory: lower it to %s, or raise --memory", humanize.IBytes(uint64(budget.Heap/2)))
	}
	return budget, nil
}

// tuneMemory trades memory for time while there is enough, unless the operator
// has set GOGC or GOMEMLIMIT: the live heap is mostly bounded caches, and frames
// pass through at high rates.
func tuneMemory(budget memory.Budget) {
	memory.Use(budget)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(budget.Heap)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
