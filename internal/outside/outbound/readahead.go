package outbound

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/system/idle"
)

const (
	readAheadSize = 32 << 10
	// maxReadAheads bounds what paused streams can hold, to 32 MiB in all.
	// Beyond it, streams read no more than they are asked for.
	maxReadAheads = 1024
	// A stream that has brought busyRun bytes without a pause is never held, or its socket's buffer would limit its rate.
	busyRun = 32 << 10
)

// ErrIdle says that no message has begun. TLS survives it, since it is a temporary net.Error.
var ErrIdle error = syscall.EAGAIN

var readAheads = sync.Pool{New: func() any { return new([readAheadSize]byte) }}

// readAheadConn takes many frames from the kernel with one system call, but
// holds a buffer only while that has unread bytes, and none while it waits.
type readAheadConn struct {
	net.Conn
	// out is Conn, until the socket is taken from the runtime.
	out         output
	slots       *semaphore.Weighted
	quiet, busy *idle.Watcher
	raw         syscall.RawConn // nil if Conn is not a socket
	heard       atomic.Int64    // as time since born, which keeps it monotonic
	born        time.Time
	hasty       bool // Read gives ErrIdle where it would wait; it belongs to the reader
	wake        atomic.Pointer[func()]

	mu     sync.Mutex
	buffer *[readAheadSize]byte
	unread []byte
	// run is the bytes that were read since it was last idle, and emptied is set if the last read left none in the socket.
	run     int
	emptied bool
}

type output interface {
	io.WriteCloser
	SetWriteDeadline(time.Time) error
}

func (client *Client) readAhead(conn net.Conn) *readAheadConn {
	c := &readAheadConn{Conn: conn, out: conn, slots: client.readAheads, quiet: &client.Quiet, busy: &client.busy, born: time.Now()}
	if socket, ok := conn.(syscall.Conn); ok {
		c.raw, _ = socket.SyscallConn() // fails only if closed, which Read then reports
	}
	return c
}

// leaveRuntime spares a thread its wake-up for each frame that is left to wait. Nothing else may use the connection meanwhile.
func (c *readAheadConn) leaveRuntime() error {
	conn, ok := c.Conn.(*net.TCPConn)
	if !ok { // Config.Dial has given no socket
		return nil
	}
	socket, err := c.busy.Adopt(conn)
	if err == nil {
		c.out, c.raw = socket, socket.Raw()
	}
	return err
}

func (c *readAheadConn) Write(p []byte) (int, error)         { return c.out.Write(p) }
func (c *readAheadConn) SetWriteDeadline(by time.Time) error { return c.out.SetWriteDeadline(by) }

func (c *readAheadConn) Read(p []byte) (n int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case len(c.unread) > 0:
		n = c.take(p)
	case len(p) == 0:
	case c.raw == nil:
		n, err = c.Conn.Read(p)
	case c.hasty && c.emptied && c.run < busyRun:
		c.emptied, err = false, ErrIdle
	default:
		n, err = c.await(p)
	}
	if n > 0 {
		c.heard.Store(int64(time.Since(c.born)))
	}
	return n, err
}

func (c *readAheadConn) hasUnread() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.unread) > 0
}

func (c *readAheadConn) await(p []byte) (int, error) {
	var (
		n     int
		errno error
	)
	err := c.raw.Read(func(fd uintptr) bool {
		for n, errno = c.poll(int(fd), p); errors.Is(errno, syscall.EINTR); {
			n, errno = c.poll(int(fd), p)
		}
		return c.hasty || !errors.Is(errno, syscall.EAGAIN)
	})
	switch {
	case err != nil:
		return 0, err
	case errors.Is(errno, syscall.EAGAIN):
		return 0, ErrIdle
	case errno != nil:
		return 0, os.NewSyscallError("read", errno)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// poll reads without waiting.
func (c *readAheadConn) poll(fd int, p []byte) (int, error) {
	if len(p) >= readAheadSize || !c.slots.TryAcquire(1) {
		return c.readSocket(fd, p)
	}
	c.buffer = readAheads.Get().(*[readAheadSize]byte)
	n, err := c.readSocket(fd, c.buffer[:])
	c.unread = c.buffer[:n]
	return c.take(p), err
}

// readSocket never waits, so the scheduler is not told. It would give the core away during any large read.
func (c *readAheadConn) readSocket(fd int, p []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(syscall.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
	c.emptied = false
	if errno != 0 {
		return 0, errno
	}
	n := int(count)
	c.run, c.emptied = c.run+n, 0 < n && n < len(p)
	return n, nil
}

func (c *readAheadConn) take(p []byte) int {
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	if len(c.unread) == 0 {
		c.release()
	}
	return n
}

func (c *readAheadConn) release() {
	if c.buffer != nil {
		readAheads.Put(c.buffer)
		c.slots.Release(1)
		c.buffer, c.unread = nil, nil
	}
}

// notify calls wake once there may be something to read, or the connection is closed.
func (c *readAheadConn) notify(wake func()) {
	watcher := c.quiet
	if c.run >= busyRun {
		watcher = c.busy
	}
	c.run, c.emptied = 0, false
	c.wake.Store(&wake)
	if watcher.Notify(c.raw, c.woken) != nil {
		c.Close()
	}
}

func (c *readAheadConn) woken() {
	if wake := c.wake.Swap(nil); wake != nil {
		(*wake)()
	}
}

func (c *readAheadConn) Close() error {
	err := c.out.Close() // ends a waiting Read, which frees the lock
	if wake := c.wake.Swap(nil); wake != nil {
		go (*wake)()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.release()
	return err
}
