package memory

import "golang.org/x/sys/unix"

// Reserve returns zeroed memory that the collector neither scans nor counts, and so leaves
// no room for garbage beside. A page takes memory only once it is touched.
func Reserve(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
}

// Release gives back all that Reserve returned. Nothing may refer to it afterwards.
func Release(reserved []byte) error { return unix.Munmap(reserved) }
