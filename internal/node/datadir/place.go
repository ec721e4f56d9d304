package datadir

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// Place is a digest of the machine, the path and the inode, as far as they are known. Containers all have the same
// path and no machine id, but a copy of their folder has another inode. Only an image of the whole disk keeps all three.
func (d *Dir) Place() string {
	machine, _ := os.ReadFile("/etc/machine-id")
	path, _ := filepath.Abs(d.path)
	var inode uint64
	if info, err := os.Stat(path); err == nil {
		inode = info.Sys().(*syscall.Stat_t).Ino
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendln(machine, path, inode)))
}
