package socket

import "golang.org/x/sys/unix"

// Reset is Abort, and also drops what the kernel has yet to send, so that the peer need not wait for it.
func (s *Socket) Reset() {
	if s.kernel != nil { // these fail only once it is closed
		_ = s.kernel.Control(func(fd uintptr) {
			_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		})
	}
	s.Abort()
}
