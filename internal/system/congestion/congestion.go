// Package congestion chooses TCP's congestion control. BBR, which some systems default
// to, suits long and lossy paths. Within a site it paces each burst, and all but stops
// for 200 ms every ten seconds. So only peers on public addresses get the system's choice.
//
// All this is a hint: where an algorithm is not allowed, the socket keeps what it has.
package congestion

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// choice returns "" for the system's. Reno is allowed by every kernel, and is enough where there is no link at all.
func choice(address string) string {
	switch at, _ := netip.ParseAddrPort(address); {
	case at.Addr().IsLoopback():
		return "reno"
	case at.Addr().IsPrivate():
		return "cubic"
	}
	return ""
}

// Dial opens a connection with the algorithm that suits its peer.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, resolved string, socket syscall.RawConn) error {
		if algorithm := choice(resolved); algorithm != "" {
			swap(socket, algorithm)
		}
		return nil
	}}
	return dialer.DialContext(ctx, "tcp", address)
}

// Listen opens a port whose connections have the algorithm that suits each peer.
// They all begin without BBR, since one that began with it goes on pacing.
func Listen(address string) (net.Listener, error) {
	var l listener
	config := net.ListenConfig{Control: func(_, bound string, socket syscall.RawConn) error {
		l.system = swap(socket, cmp.Or(choice(bound), "cubic"))
		return nil
	}}
	inner, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	l.TCPListener = inner.(*net.TCPListener)
	return l, nil
}

type listener struct {
	*net.TCPListener
	system string
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	if socket, err := conn.SyscallConn(); err == nil && choice(conn.RemoteAddr().String()) == "" {
		swap(socket, l.system)
	}
	return conn, nil
}

// farAway is the least round trip of a peer outside the site.
const farAway = 20 * time.Millisecond

// Suit gives BBR to a connection whose shortest round trip shows a distant peer, whatever its address. The
// algorithms that slow down for each lost packet carry under 1 MB/s over 150 ms with a loss of 0.1%.
func Suit(socket syscall.RawConn, shortestRoundTrip time.Duration) {
	if shortestRoundTrip >= farAway {
		swap(socket, "bbr")
	}
}

// swap gives a socket an algorithm, and returns the one that it had.
func swap(socket syscall.RawConn, algorithm string) (before string) {
	_ = socket.Control(func(fd uintptr) { // fails only once closed
		before, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
	})
	return before
}
