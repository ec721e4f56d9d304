package disk

import (
	"net"
	"slices"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// A write of leastDirect bytes or more goes around the page cache, whose pages cost more
	// to find, clear and evict than the bytes do to copy. A smaller one would wait for the disk twice.
	leastDirect = 512 << 10
	directPiece = 4 << 20
	// directUnit is a multiple of what usual disks demand of an address, an offset and a length.
	directUnit = 4 << 10
)

// idleBuffers are few. A sync.Pool would keep one for each core.
var idleBuffers struct {
	sync.Mutex
	all [][]byte
}

const mostIdleBuffers = 8

func takeBuffer() (buffer []byte) {
	idleBuffers.Lock()
	defer idleBuffers.Unlock()
	last := len(idleBuffers.all) - 1
	if last < 0 {
		return aligned(directPiece)
	}
	buffer, idleBuffers.all = idleBuffers.all[last], idleBuffers.all[:last]
	return buffer
}

func leaveBuffer(buffer []byte) {
	idleBuffers.Lock()
	defer idleBuffers.Unlock()
	if len(idleBuffers.all) < mostIdleBuffers {
		idleBuffers.all = append(idleBuffers.all, buffer)
	}
}

func aligned(size uint32) []byte {
	memory := make([]byte, size+directUnit)
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%directUnit:][:size]
}

// directly does I/O on a file around the page cache, or else not at all.
func directly(fd uintptr, do func()) {
	flags, err := unix.FcntlInt(fd, unix.F_GETFL, 0)
	if err != nil {
		return
	}
	if _, err := unix.FcntlInt(fd, unix.F_SETFL, flags|unix.O_DIRECT); err == nil {
		defer unix.FcntlInt(fd, unix.F_SETFL, flags) //nolint:errcheck // it cannot fail where setting the flag did not
		do()
	}
}

// readDirect returns nil if anything fails. The caller then reads through the cache, as for writeDirect.
func readDirect(file vfs.File, offset, length uint32) (data []byte) {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	directly(file.Fd(), func() {
		skip := offset % directUnit
		buffer := aligned((skip + length + directUnit - 1) &^ (directUnit - 1))
		if n, _ := file.ReadAt(buffer, int64(offset-skip)); n >= int(skip+length) {
			data = buffer[skip : skip+length]
		}
	})
	return data
}

func length(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

// writeDirect writes up to the last whole unit, or until anything fails, and returns how far it came. The caller
// writes the rest through the cache, which also serves a file system without direct writes, and tells a lasting error.
func writeDirect(fd uintptr, parts [][]byte, offset int64, size int) (done int) {
	source, buffer := new(net.Buffers(slices.Clone(parts))), takeBuffer()
	defer leaveBuffer(buffer)
	write := func(length int) bool {
		_, _ = source.Read(buffer[:length]) // they are there
		n, _ := unix.Pwrite(int(fd), buffer[:length], offset+int64(done))
		done += max(n, 0)
		return n == length
	}

	if write(int(-offset & (directUnit - 1))) {
		directly(fd, func() {
			for ok := true; ok && size-done >= directUnit; {
				ok = write(min(size-done, directPiece) &^ (directUnit - 1))
			}
		})
	}
	return done
}
