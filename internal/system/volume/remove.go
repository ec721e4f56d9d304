package volume

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// freeStep is how much of a file is freed at a time. While a disk discards a large one's blocks, every sync waits (journal/healthy-tail.md).
const freeStep = 8 << 20

// Remove removes a file, and frees a large one in steps. Whoever has it open or by another name can go on reading it.
func Remove(fs vfs.FS, path string) error {
	if info, err := fs.Stat(path); err != nil || info.Size() <= freeStep {
		return fs.Remove(path)
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fs.Remove(path)
	}
	defer file.Close()
	if err := fs.Remove(path); err != nil {
		return err
	}
	// The sync keeps a crash from leaving the name with a part of the file.
	if isForsaken(file.Fd()) && SyncFolder(fs, fs.PathDir(path)) == nil {
		Shrink(file)
	}
	return nil
}

// isForsaken reports that a file has no name and is open nowhere else, which is when the kernel grants a lease to write.
func isForsaken(fd uintptr) bool {
	var stat unix.Stat_t
	if fd == vfs.InvalidFd || unix.Fstat(int(fd), &stat) != nil || stat.Nlink > 0 {
		return false
	}
	_, err := unix.FcntlInt(fd, unix.F_SETLEASE, unix.F_WRLCK)
	return err == nil
}

// Shrink frees most of a file that nobody needs, and leaves the disk to others for half of the time. Closing it frees the rest.
func Shrink(file vfs.File) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	for size := stat.Size - freeStep; size > 0 && err == nil; size -= freeStep {
		began := time.Now()
		err = unix.Ftruncate(int(file.Fd()), size)
		time.Sleep(time.Since(began))
	}
}
