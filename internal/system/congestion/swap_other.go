//go:build !linux

package congestion

import "syscall"

func swap(syscall.RawConn, string) string { return "" }
