// Package congestion chooses TCP's congestion control for connections that stay within
// one site. BBR, which some systems default to, suits long and lossy paths. On a short
// one it paces each burst, and all but stops for 200 ms every ten seconds.
package congestion

import "syscall"

// Algorithm is a name that Linux knows.
type Algorithm string

const (
	Cubic Algorithm = "cubic"
	// Reno is allowed by every kernel, and is enough where there is no link at all.
	Reno Algorithm = "reno"
)

// Control fits net.Dialer and net.ListenConfig.
func (a Algorithm) Control(_, _ string, socket syscall.RawConn) error {
	a.Set(socket)
	return nil
}

// Set leaves the system's choice where this one is not allowed.
func (a Algorithm) Set(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) { set(int(fd), a) }) // fails only once closed
}
