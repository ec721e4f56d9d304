// Package socket is the server's end of a one-way WebSocket. It writes messages
// that are already framed, and lets its caller avoid holding shared memory
// while it waits for the peer.
package socket

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/system/congestion"
	"driftwood.example/driftwood/internal/system/gather"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	stageBytes  = 64 << 10
	directBytes = 1 << 20
	// unsentBytes bounds what the kernel queues for a peer that is not reading.
	// Without it each would hold megabytes, and a pong would wait behind them.
	unsentBytes = 256 << 10
	// abandonAfter is how long a stalled peer has to come back for its error.
	abandonAfter = 10 * time.Minute
)

var stages = sync.Pool{New: func() any { return new([stageBytes]byte) }}

// Socket is one connection. Hold its lock from the first byte of a message to
// the last, across Offer, Stage, Flush and Write: control frames take it too.
type Socket struct {
	sync.Mutex
	conn      net.Conn
	transport net.Conn        // conn, without TLS
	kernel    syscall.RawConn // nil for a connection that has no socket
	direct    syscall.RawConn // nil if bytes cannot go straight to the kernel
	gatherer  gatherer        // nil unless it lies below TLS
	gathered  bool            // it holds bytes
	input     *bufio.Reader
	stage     *[stageBytes]byte
	staged    int
	waits     Waits
	closing   bool // a close frame has been sent
	meter     meter
}

// Waits is the time spent waiting for the peer.
type Waits struct {
	Total   time.Duration
	Longest time.Duration // without the peer taking anything
}

// New takes over an upgraded connection, of which input is the reading side.
func New(conn net.Conn, input *bufio.Reader) *Socket {
	s := &Socket{conn: conn, transport: conn, input: input}
	if secure, ok := conn.(*tls.Conn); ok {
		s.transport = secure.NetConn()
		s.gatherer, _ = s.transport.(gatherer)
	}
	if kernel, ok := s.transport.(syscall.Conn); ok {
		if raw, err := kernel.SyscallConn(); err == nil {
			s.kernel = raw
			var handshake usage
			_ = raw.Control(func(fd uintptr) {
				limitUnsent(fd, unsentBytes)
				handshake = usageOf(fd)
			})
			congestion.Suit(raw, handshake.shortestTrip)
			if s.transport == conn {
				s.direct = raw
			}
		}
	}
	return s
}

// limitUnsent may fail: not every kind of socket has the option, and all work without it.
func limitUnsent(fd uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
}

// Direct reports whether bytes go straight to the kernel.
func (s *Socket) Direct() bool { return s.direct != nil }

// Widen lets a direct socket queue a whole round of shared pages, or ends that.
func (s *Socket) Widen(wide bool) {
	limit := unsentBytes
	if wide {
		limit += RoundBytes
	}
	_ = s.direct.Control(func(fd uintptr) { limitUnsent(fd, limit) }) // fails only once closed
}

// Appetite is the most bytes worth offering at once.
func (s *Socket) Appetite() int {
	switch {
	case s.direct != nil:
		return directBytes
	case s.gatherer != nil:
		return gather.Size
	}
	return stageBytes
}

// Offer takes as many bytes as it can without waiting. Flush must follow.
func (s *Socket) Offer(buffers [][]byte) (n int, err error) {
	if s.closing {
		return 0, net.ErrClosed
	}
	if s.gatherer != nil && len(buffers) > 0 {
		return s.offerEncrypted(buffers)
	}
	if s.direct == nil || len(buffers) == 0 {
		for _, buffer := range buffers {
			n += s.Stage(buffer)
		}
		return n, nil
	}
	return s.try(func(fd int) (int, error) { return unix.Writev(fd, buffers) })
}

// OfferReplay is Offer for a consumer that is behind, which takes its turn at the cores.
func (s *Socket) OfferReplay(buffers [][]byte) (int, error) {
	if s.gatherer != nil && len(buffers) > 0 {
		s.gatherer.Hold() // this can wait for the peer, which nothing may do in a slot
	}
	defer work.Enter(work.Replay).Leave()
	return s.Offer(buffers)
}

// try makes one system call, which does not wait.
func (s *Socket) try(write func(fd int) (int, error)) (n int, err error) {
	failure := s.direct.Write(func(fd uintptr) bool {
		n, err = write(int(fd))
		return true
	})
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return 0, nil
	}
	return n, errors.Join(err, failure)
}

// Stage copies as much of p as fits into the socket's own small buffer.
func (s *Socket) Stage(p []byte) int {
	if len(p) == 0 {
		return 0
	}
	if s.stage == nil {
		s.stage = stages.Get().(*[stageBytes]byte)
	}
	n := copy(s.stage[s.staged:], p)
	s.staged += n
	return n
}

// Flush waits until the staged bytes are written.
func (s *Socket) Flush() error {
	if s.gathered {
		s.gathered = false
		if err := s.await(s.gatherer.Send); err != nil {
			return err
		}
	}
	if s.stage == nil {
		return nil
	}
	defer s.dropStage()
	return s.Write(s.stage[:s.staged])
}

func (s *Socket) dropStage() {
	stages.Put(s.stage)
	s.stage, s.staged = nil, 0
}

// Write waits until p is written.
func (s *Socket) Write(p []byte) error {
	if s.closing {
		return net.ErrClosed
	}
	for part := range slices.Chunk(p, stageBytes) {
		err := s.await(func() error {
			_, err := s.conn.Write(part)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// await times a write, and cuts the connection if it fails.
func (s *Socket) await(write func() error) error {
	start := time.Now()
	_ = s.conn.SetWriteDeadline(start.Add(abandonAfter)) // fails only once closed, and then so does the write
	err := write()
	_ = s.conn.SetWriteDeadline(time.Time{})
	waited := time.Since(start)
	s.waits = Waits{Total: s.waits.Total + waited, Longest: max(s.waits.Longest, waited)}
	if err != nil {
		s.Abort()
	}
	return err
}

// TakeWaits returns the waits since it was last called. It needs the lock.
func (s *Socket) TakeWaits() Waits {
	waits := s.waits
	s.waits = Waits{}
	return waits
}

// Abort cuts the connection, and so ends every read and write. It needs no lock.
func (s *Socket) Abort() { s.transport.Close() }
