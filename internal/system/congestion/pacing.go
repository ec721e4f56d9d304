package congestion

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// unsentBytes is all that a limited socket takes ahead, so that a short message does not wait seconds behind a long one.
const unsentBytes = 256 << 10

// Sending is what the kernel knows of the bytes that a socket sends.
type Sending struct {
	Arrived uint64 // all that the peer has acknowledged
	Waiting bool   // some are yet to be sent
	// Trip is the recent round trip, Jitter its mean deviation, and Shortest the least in some minutes.
	Trip, Jitter, Shortest time.Duration
}

// Socket is that of a TCP connection.
type Socket struct{ syscall.RawConn }

// Sending returns the zero value once the socket is closed.
func (socket Socket) Sending() (s Sending) {
	_ = socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			s = Sending{info.Bytes_acked, info.Notsent_bytes > 0, micros(info.Rtt), micros(info.Rttvar), micros(info.Min_rtt)}
		}
	})
	return s
}

func micros(n uint32) time.Duration { return time.Duration(n) * time.Microsecond }

// Limit has the kernel space the packets, to so many bytes a second. The largest number is no limit.
func (socket Socket) Limit(rate uint32) {
	_ = socket.Control(func(fd uintptr) { // fails only once closed
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(rate))
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}

// Acknowledge has the kernel do so now for what has come, and not wait for something to send that with.
func (socket Socket) Acknowledge() {
	_ = socket.Control(func(fd uintptr) { // fails only once closed
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
	})
}
