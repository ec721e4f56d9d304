package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evict drops a range's clean pages from the page cache. A length of 0 reaches to the end.
func evict(file vfs.File, offset, length uint32) { advise(file, offset, length, unix.FADV_DONTNEED) }

// readOnce keeps reads through file from making its pages look popular, and
// from reading ahead: what follows is as likely to be asked of another copy.
func readOnce(file vfs.File) {
	advise(file, 0, 0, unix.FADV_NOREUSE)
	advise(file, 0, 0, unix.FADV_RANDOM)
}

func advise(file vfs.File, offset, length uint32, advice int) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), int64(offset), int64(length), advice) // only a hint
	}
}

// writeTogether writes a first part of parts, which may be nothing, in few system calls.
func writeTogether(file vfs.File, parts [][]byte, offset uint32) (int, error) {
	if file.Fd() == vfs.InvalidFd {
		return 0, nil
	}
	if size := length(parts); size >= leastDirect {
		return writeDirect(file.Fd(), parts, int64(offset), size), nil
	}
	n, err := unix.Pwritev(int(file.Fd()), parts, int64(offset))
	if errors.Is(err, unix.EINTR) {
		return 0, nil
	}
	return max(n, 0), err
}
