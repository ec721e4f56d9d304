package congestion

import "golang.org/x/sys/unix"

func set(fd int, a Algorithm) {
	_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, string(a))
}
