package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const usualSync, stallPoll = time.Millisecond, 10 * time.Millisecond

// Disk says how a machine's disk behaves. The zero Disk is sound. The files are real ones, and nothing is really synced.
type Disk struct {
	SyncTime time.Duration
	// InTurn serves the syncs one at a time.
	InTurn bool
	// Stalled keeps every sync from ending.
	Stalled bool
	// Full fails every write that would make a file longer.
	Full bool
	// Unreadable is the path of a file whose reads fail, as at a bad sector.
	Unreadable string
}

// SetDisk also affects the syncs that are under way.
func (m *Machine) SetDisk(disk Disk) {
	m.k.Tell("the disk of %s is %+v", m.Name, disk)
	m.k.mu.Lock()
	defer m.k.mu.Unlock()
	m.disk = disk
}

func (m *Machine) diskNow() Disk {
	m.k.mu.Lock()
	defer m.k.mu.Unlock()
	return m.disk
}

func (p *Process) answerForDisk(c *call) (uintptr, syscall.Errno) {
	switch fd := int(c.args[0]); c.trap {
	case unix.SYS_WRITE, unix.SYS_WRITEV:
		offset, err := unix.Seek(fd, 0, io.SeekCurrent)
		if flags, _ := unix.FcntlInt(c.args[0], unix.F_GETFL, 0); err == nil && flags&unix.O_APPEND != 0 {
			offset = statOf(fd).Size
		}
		return p.write(c, offset)
	case unix.SYS_PWRITE64, unix.SYS_PWRITEV:
		return p.write(c, int64(c.args[3]))
	case unix.SYS_PREAD64:
		if bad := p.machine.diskNow().Unreadable; bad != "" {
			if path, _ := os.Readlink(pathOf(fd)); path == bad { // if that fails, so does the call
				return 0, unix.EIO
			}
		}
	case unix.SYS_FTRUNCATE:
		p.unsynced.noteChange(fd, int64(c.args[1]), max(0, statOf(fd).Size-int64(c.args[1])))
	case unix.SYS_FSYNC, unix.SYS_FDATASYNC:
		return 0, p.sync(fd)
	case unix.SYS_FALLOCATE:
		if p.machine.diskNow().Full {
			return 0, unix.ENOSPC
		} else if c.args[1]&unix.FALLOC_FL_KEEP_SIZE != 0 {
			return 0, 0
		}
	case unix.SYS_SYNC_FILE_RANGE:
		return 0, 0
	case unix.SYS_COPY_FILE_RANGE:
		return 0, unix.EXDEV // so that the bytes pass through write
	case unix.SYS_FCNTL:
		if c.args[1] == unix.F_SETFL {
			c.args[2] &^= unix.O_DIRECT // it would wait for the real disk
		}
	case unix.SYS_STATFS, unix.SYS_FSTATFS:
		result, errno := c.pass()
		usage := p.machine.usage(c.trap == unix.SYS_STATFS && p.machine.inMemory(c.text(0)))
		*(*unix.Statfs_t)(c.pointer(1)) = usage
		return result, errno
	case unix.SYS_CHDIR:
		os.Exit(CannotSimulate) // all processes share one working folder, and one user
	case unix.SYS_OPENAT:
		return p.open(c)
	case unix.SYS_CLOSE:
		p.unsynced.forget(fd)
	case unix.SYS_MKDIRAT, unix.SYS_UNLINKAT:
		if p.machine.inMemory(c.path(0)) {
			break
		}
		return p.unsynced.rename(c, "", c.path(0))
	case unix.SYS_LINKAT:
		return p.unsynced.rename(c, "", c.path(2))
	case unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2:
		return p.unsynced.rename(c, c.path(0), c.path(2))
	}
	return c.pass()
}

// usage says that 64 GiB of 256 are free, whatever the real disk has.
func (m *Machine) usage(inMemory bool) unix.Statfs_t {
	usage := unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC, Bsize: 4096, Frsize: 4096, Blocks: 64 << 20, Bfree: 16 << 20, Bavail: 16 << 20}
	if inMemory {
		usage.Type = unix.TMPFS_MAGIC
	} else if m.diskNow().Full {
		usage.Bfree, usage.Bavail = 0, 0
	}
	return usage
}

func (m *Machine) inMemory(path string) bool {
	return m.Memory != "" && (path == m.Memory || filepath.Dir(path) == m.Memory)
}

func (m *Machine) loseMemory() {
	if m.Memory != "" {
		must(errors.Join(os.RemoveAll(m.Memory), os.Mkdir(m.Memory, 0o700)))
	}
}

func (p *Process) open(c *call) (uintptr, syscall.Errno) {
	if c.path(0) == "/proc/self/mountinfo" { // which leads to a container's limits
		return 0, unix.ENOENT
	}
	if !p.machine.inMemory(c.path(0)) {
		return p.unsynced.open(c)
	}
	fd, errno := c.pass()
	if errno == 0 {
		p.unsynced.noteOpen(int(fd), inMemory)
	}
	return fd, errno
}

func (p *Process) write(c *call, offset int64) (uintptr, syscall.Errno) {
	fd, size := int(c.args[0]), int64(c.size())
	if p.unsynced.mediumOf(fd) == inMemory {
		return c.pass()
	}
	if p.machine.diskNow().Full && offset+size > statOf(fd).Size {
		return 0, unix.ENOSPC
	}
	p.unsynced.noteChange(fd, offset, size)
	return c.pass()
}

// sync takes time, so that a crash can fall between a write and its sync.
// nextSync returns how long a sync that begins now takes.
func (m *Machine) nextSync() time.Duration {
	m.k.mu.Lock()
	defer m.k.mu.Unlock()
	takes := cmp.Or(m.disk.SyncTime, usualSync)
	if m.disk.InTurn {
		takes += max(time.Until(m.diskFree), 0)
		m.diskFree = time.Now().Add(takes)
	}
	return takes
}

func (p *Process) sync(fd int) syscall.Errno {
	done := p.unsynced.beginSync(fd)
	enter(p)
	time.Sleep(p.machine.nextSync())
	for p.machine.diskNow().Stalled {
		time.Sleep(stallPoll)
	}
	enter(nil)
	done()
	return 0
}

// path joins a folder's descriptor and the name that follows it.
func (c *call) path(i int) string {
	name := c.text(i + 1)
	if int(c.args[i]) == unix.AT_FDCWD || filepath.IsAbs(name) {
		return filepath.Clean(name)
	}
	folder, _ := os.Readlink(pathOf(int(c.args[i]))) // if that fails, so does the call
	return filepath.Join(folder, name)
}

func pathOf(fd int) string { return fmt.Sprint("/proc/self/fd/", fd) }

func statOf(fd int) (stat unix.Stat_t) {
	_ = unix.Fstat(fd, &stat) // if that fails, so does the call
	return stat
}

// lockingFS ties a lock to an open file. Pebble ties it to the real process, and so would never release a killed node's.
type lockingFS struct{ vfs.FS }

func (lockingFS) Lock(name string) (io.Closer, error) {
	file, err := os.Create(name)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
