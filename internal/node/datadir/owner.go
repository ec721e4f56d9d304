package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// BecomeOwner makes a process of root's go on as the user whose data folder this is, so that the node can use what
// it writes. It returns the folder's path from then on, since that user may not be able to pass through its parents.
func BecomeOwner(path string) (string, error) {
	info, err := os.Lstat(filepath.Join(path, recordName))
	if err != nil {
		info, err = os.Stat(path)
	}
	if err != nil || os.Geteuid() != 0 {
		return path, nil // opening it says what is wrong
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return path, nil
	}
	if err := errors.Join(os.Chdir(path), syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid))); err != nil {
		return "", fmt.Errorf("cannot act as its owner, user %d: %w", owner.Uid, err)
	}
	return ".", nil
}
