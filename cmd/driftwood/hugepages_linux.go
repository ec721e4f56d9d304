package main

import (
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// useHugePages asks for huge pages under the next size bytes of heap, which spares
// most page faults. The runtime has no setting for that. But it keeps the addresses
// of freed memory and uses the lowest first, so advice on one large block outlasts it.
// The block is never touched, and takes no memory.
func useHugePages(size int) {
	if strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	var block strings.Builder
	block.Grow(size) // unlike make, it never clears the memory
	block.WriteByte(0)
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(block.String()), size), unix.MADV_HUGEPAGE) // only a hint
	block.Reset()
	debug.FreeOSMemory()
}
