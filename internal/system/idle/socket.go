package idle

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/system/wait"
)

// roomPause spaces the tries of a write that finds the socket full, which only a peer that reads nothing brings about.
const roomPause = 50 * time.Millisecond

// Socket is a connection that the runtime does not poll. The runtime would wake a thread for each packet,
// even while nothing waits for it. It suits one that is seldom written to, and is safe for concurrent use.
type Socket struct {
	watcher *Watcher
	writeBy atomic.Pointer[time.Time]
	// changed holds a token once the socket may be readable, or is closed.
	changed chan struct{}

	mu sync.RWMutex // held shared while fd is in use, which never waits
	fd int          // -1 once closed
}

// Adopt takes a connection from the runtime, and closes it there. The watcher wakes the reads that must wait, so it must not be held.
// After an error the connection is as it was.
func (w *Watcher) Adopt(conn *net.TCPConn) (*Socket, error) {
	s := &Socket{watcher: w, changed: make(chan struct{}, 1)}
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	closed := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(closed, err); err != nil {
		return nil, err
	}
	conn.Close()
	return s, nil
}

// Raw is the socket for system calls. Only one goroutine at a time may read.
func (s *Socket) Raw() syscall.RawConn { return rawSocket{s} }

type rawSocket struct{ *Socket }

func (s rawSocket) Control(use func(fd uintptr)) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	use(uintptr(s.fd))
	return nil
}

func (s rawSocket) Read(try func(fd uintptr) (done bool)) error {
	return s.repeat(try, func() error {
		err := s.watcher.Notify(s, func() { wait.Signal(s.changed) })
		if err == nil {
			<-s.changed
		}
		return err
	})
}

func (s rawSocket) Write(try func(fd uintptr) (done bool)) error {
	return s.repeat(try, func() error {
		if by := s.writeBy.Load(); by != nil && !by.IsZero() && time.Now().After(*by) {
			return os.ErrDeadlineExceeded
		}
		time.Sleep(roomPause)
		return nil
	})
}

func (s rawSocket) repeat(try func(fd uintptr) (done bool), pause func() error) error {
	for {
		var done bool
		if err := s.Control(func(fd uintptr) { done = try(fd) }); done || err != nil {
			return err
		}
		if err := pause(); err != nil {
			return err
		}
	}
}

func (s *Socket) Write(p []byte) (written int, failure error) {
	err := s.Raw().Write(func(fd uintptr) bool {
		n, err := unix.Write(int(fd), p[written:])
		written += max(n, 0)
		if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			failure = os.NewSyscallError("write", err)
		}
		return written == len(p) || failure != nil
	})
	return written, errors.Join(err, failure)
}

// Close ends a read or a write that waits.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	fd := s.fd
	if fd < 0 {
		return net.ErrClosed
	}
	s.fd = -1
	wait.Signal(s.changed)
	return os.NewSyscallError("close", unix.Close(fd))
}

// SetWriteDeadline is as for a net.Conn, but a write may outlast it by roomPause.
func (s *Socket) SetWriteDeadline(by time.Time) error {
	s.writeBy.Store(&by)
	return nil
}
