package machine

import (
	"os"
	"os/exec"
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
	program, _ := exec.LookPath(os.Args[0]) // the process is named after it
	if cores > fewCores || isSlack() || !isRunning(program) {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	if isSlack() { // a real-time thread's stays 0
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}

// isRunning is false for a file that has replaced ours, and for ours if a loader was started in its place.
func isRunning(program string) bool {
	named, _ := os.Stat(program)
	running, _ := os.Stat("/proc/self/exe")
	return os.SameFile(named, running)
}

func isSlack() bool {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(slack) >= timerSlack
}
