package datadir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"driftwood.example/driftwood/internal/system/volume"
)

// Fingerprint has digests of the machine and the inode, as far as they are known, with the path and with the device. Containers all have
// the same path and no machine id, and the root of each volume has the same inode. But a copy of a file is born later. Only an image of the whole disk keeps that.
type Fingerprint struct {
	ByPath   string `json:"byPath"`
	ByDevice string `json:"byDevice"`
	// Born is when the file birthName was made, in Unix nanoseconds, if the file system says.
	Born int64 `json:"born,string,omitempty"`
	// Contested is set while the state that the folder follows may share its archive with another relay.
	Contested bool `json:"contested,omitempty"`
}

// birthName is an empty file that is never replaced.
const birthName = ".born"

// Unsettled is the place to record when the state is replaced. Its contest must not go with it.
func (p Fingerprint) Unsettled() Fingerprint {
	if p.Contested {
		return Fingerprint{Contested: true}
	}
	return p
}

// MovedFrom is false if only the path has changed, as with a new mount point, or only the device, as with a reboot.
func (p Fingerprint) MovedFrom(was Fingerprint) bool {
	copied := p.Born != 0 && was.Born != 0 && p.Born != was.Born
	return copied || was != Fingerprint{} && p.ByPath != was.ByPath && p.ByDevice != was.ByDevice
}

// Fingerprint says where the folder lies.
func (d *Dir) Fingerprint() Fingerprint {
	machine, _ := os.ReadFile("/etc/machine-id")
	path, _ := filepath.Abs(d.path)
	var stat syscall.Stat_t
	if info, err := os.Stat(path); err == nil {
		stat = *info.Sys().(*syscall.Stat_t)
	}
	digest := func(where any) string {
		return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendln(machine, where, stat.Ino)))
	}
	return Fingerprint{ByPath: digest(path), ByDevice: digest(stat.Dev), Born: d.born()}
}

func (d *Dir) born() int64 {
	path := d.Path(birthName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && volume.Replace(path, func(io.Writer) error { return nil }) != nil {
		return 0
	}
	return birthTime(path)
}
