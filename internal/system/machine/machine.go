// Package machine says how large the machine, or the container, is.
package machine

import (
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Read before the program gives itself more threads than cores.
var cores = min(runtime.GOMAXPROCS(0), runtime.NumCPU())

// Cores is how many the process may use.
func Cores() int { return cores }

// CPUTime is what the process has used of them.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Memory is the bytes that the process may use.
var Memory = sync.OnceValues(memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem))
