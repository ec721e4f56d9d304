//go:build !linux

package idle

import (
	"errors"
	"syscall"
)

// Supported says that Notify works on this system.
const Supported = false

// Notify always fails.
func Notify(syscall.RawConn, func()) error { return errors.ErrUnsupported }
