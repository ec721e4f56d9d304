package kernel

import (
	"bytes"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// call is one system call. Its arguments may point into the goroutine's stack, which moves as it grows. So they are
// turned into pointers only at the last moment, and what they point to is never kept, or captured by a closure.
type call struct {
	trap               uintptr
	args               [6]uintptr
	stackLow, stackTop uintptr
}

//go:nosplit
func (c *call) address(i int) uintptr {
	if _, top := stackBounds(); c.stackLow <= c.args[i] && c.args[i] < c.stackTop {
		return c.args[i] - c.stackTop + top
	}
	return c.args[i]
}

//go:nosplit
func (c *call) pointer(i int) unsafe.Pointer { return unsafe.Add(nil, c.address(i)) }

// parts returns the buffers of a read or a write, whether it has one or a vector.
func (c *call) parts(yield func([]byte) bool) {
	if c.trap != unix.SYS_WRITEV && c.trap != unix.SYS_PWRITEV {
		yield(unsafe.Slice((*byte)(c.pointer(1)), c.args[2]))
		return
	}
	for _, part := range unsafe.Slice((*unix.Iovec)(c.pointer(1)), c.args[2]) {
		if !yield(unsafe.Slice(part.Base, part.Len)) {
			return
		}
	}
}

func (c *call) size() (size int) {
	for part := range c.parts {
		size += len(part)
	}
	return size
}

// written returns a copy of the first bytes of a write.
func (c *call) written(most int) []byte {
	data := make([]byte, 0, min(most, c.size()))
	for part := range c.parts {
		data = append(data, part[:min(len(part), cap(data)-len(data))]...)
	}
	return data
}

func (c *call) text(i int) string {
	var text bytes.Buffer
	for at := c.pointer(i); *(*byte)(at) != 0; at = unsafe.Add(at, 1) {
		text.WriteByte(*(*byte)(at))
	}
	return text.String()
}

// pass leaves the call to the real kernel.
func (c *call) pass() (uintptr, syscall.Errno) {
	result, _, errno := syscall.Syscall6(c.trap, c.address(0), c.address(1), c.address(2), c.address(3), c.address(4), c.address(5))
	return result, errno
}

// Call is for the overlay, which brings it every system call of the process.
func (p *Process) Call(trap uintptr, args [6]uintptr, stackLow, stackTop uintptr) (uintptr, uintptr) {
	defer enter(enter(nil))
	result, errno := p.answer(&call{trap, args, stackLow, stackTop})
	if errno != 0 {
		return ^uintptr(0), uintptr(errno)
	}
	return result, 0
}

func (p *Process) answer(c *call) (uintptr, syscall.Errno) {
	switch fd := c.args[0]; {
	case c.trap == unix.SYS_SOCKET, c.trap == unix.SYS_EPOLL_CREATE1, p.Simulates(fd):
		return p.answerForNetwork(c)
	case c.answerForSize():
		return 0, 0
	case p.first:
		return c.pass()
	case c.trap == unix.SYS_WRITE && (fd == 1 || fd == 2):
		n, _ := p.output.Write(c.written(c.size()))
		return uintptr(n), 0
	}
	return p.answerForDisk(c)
}

// answerForSize gives every machine the same size, whatever the real one has or is doing.
func (c *call) answerForSize() (answered bool) {
	switch {
	case c.trap == unix.SYS_GETRUSAGE: // computing takes no time
		*(*unix.Rusage)(c.pointer(1)) = unix.Rusage{}
	case c.trap == unix.SYS_SYSINFO:
		*(*unix.Sysinfo_t)(c.pointer(0)) = unix.Sysinfo_t{Totalram: 128 << 30, Unit: 1}
	case c.trap == unix.SYS_PRLIMIT64 && c.args[1] == unix.RLIMIT_NOFILE && c.args[2] == 0:
		*(*unix.Rlimit)(c.pointer(3)) = unix.Rlimit{Cur: 20_000, Max: 20_000}
	default:
		return false
	}
	return true
}
