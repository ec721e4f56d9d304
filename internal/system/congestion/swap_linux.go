package congestion

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// swap gives a socket an algorithm, and returns the one that it had.
func swap(socket syscall.RawConn, algorithm string) (before string) {
	_ = socket.Control(func(fd uintptr) { // fails only once closed
		before, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
	})
	return before
}
