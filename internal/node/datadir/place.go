package datadir

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// Place has digests of the machine and the inode, as far as they are known, with the path and with the device. Containers all have
// the same path and no machine id, but a copy of their folder has another inode. Only an image of the whole disk keeps that.
type Place struct {
	ByPath   string `json:"byPath"`
	ByDevice string `json:"byDevice"`
}

// MovedFrom is false if only the path has changed, as with a new mount point, or only the device, as with a reboot.
func (p Place) MovedFrom(was Place) bool {
	return was != Place{} && p.ByPath != was.ByPath && p.ByDevice != was.ByDevice
}

// Place says where the folder lies.
func (d *Dir) Place() Place {
	machine, _ := os.ReadFile("/etc/machine-id")
	path, _ := filepath.Abs(d.path)
	var stat syscall.Stat_t
	if info, err := os.Stat(path); err == nil {
		stat = *info.Sys().(*syscall.Stat_t)
	}
	digest := func(where any) string {
		return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendln(machine, where, stat.Ino)))
	}
	return Place{digest(path), digest(stat.Dev)}
}
