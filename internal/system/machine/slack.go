package machine

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	timerSlack = time.Millisecond
	fewCores   = 2
)

// SlackenTimers lets the kernel wake the threads of a small machine's process a millisecond late. The runtime's monitor
// would otherwise take a core from its work every 70 µs. A thread can set that only for itself and for those
// that it starts, so this executes the program again, and must come first. If that is refused, the program goes on as it is.
func SlackenTimers() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	program, err := os.Executable()
	if err != nil || cores > fewCores || isSlack() {
		return
	}
	if _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); isSlack() { // a real-time thread's stays 0
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}

func isSlack() bool {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(slack) >= timerSlack
}
