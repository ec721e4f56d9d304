//go:build !linux

package launch

import "net"

func inodeOf(_, _ *net.TCPAddr) uint32 { return 0 }
