// Package machine says how large the machine, or the container, is.
package machine

import (
	"runtime"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Read before the program gives itself more threads than cores.
var cores = min(runtime.GOMAXPROCS(0), runtime.NumCPU())

// Cores is how many the process may use.
func Cores() int { return cores }

// Memory is the bytes that the process may use.
var Memory = sync.OnceValues(memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem))
