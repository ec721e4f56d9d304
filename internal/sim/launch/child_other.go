//go:build !linux

package launch

import "syscall"

// childAttributes keep a terminal's Ctrl-C from the child.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// allowedCPUs returns none, so that nothing is pinned.
func allowedCPUs() []int { return nil }
