package disk

import (
	"net"
	"slices"
	"sync"
	"unsafe"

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

var directBuffers = sync.Pool{New: func() any {
	memory := make([]byte, directPiece+directUnit)
	skip := -uintptr(unsafe.Pointer(&memory[0])) % directUnit
	return (*[directPiece]byte)(memory[skip:])
}}

func length(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

// writeDirect writes up to the last whole unit, or until anything fails, and returns how far it came. The caller
// writes the rest through the cache, which also serves a file system without direct writes, and tells a lasting error.
func writeDirect(fd uintptr, parts [][]byte, offset int64, size int) (done int) {
	source, buffer := new(net.Buffers(slices.Clone(parts))), directBuffers.Get().(*[directPiece]byte)
	defer directBuffers.Put(buffer)
	write := func(length int) bool {
		_, _ = source.Read(buffer[:length]) // they are there
		n, _ := unix.Pwrite(int(fd), buffer[:length], offset+int64(done))
		done += max(n, 0)
		return n == length
	}

	flags, err := unix.FcntlInt(fd, unix.F_GETFL, 0)
	if err != nil || !write(int(-offset&(directUnit-1))) {
		return done
	}
	if _, err := unix.FcntlInt(fd, unix.F_SETFL, flags|unix.O_DIRECT); err != nil {
		return done
	}
	defer unix.FcntlInt(fd, unix.F_SETFL, flags) //nolint:errcheck // it cannot fail where setting the flag did not
	for ok := true; ok && size-done >= directUnit; {
		ok = write(min(size-done, directPiece) &^ (directUnit - 1))
	}
	return done
}
