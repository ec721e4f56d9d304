package main

import (
	"os"
	"runtime/debug"
)

// tuneGarbageCollector trades memory for time, unless the operator has chosen:
// the live heap is mostly bounded caches, and frames pass through at high rates.
func tuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(150)
	}
}
