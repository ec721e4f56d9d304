package congestion

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyPublicPeersAreDialledWithTheSystemsChoice(t *testing.T) {
	for address, want := range map[string]string{
		"127.0.0.1:1": "reno", "[::1]:1": "reno", "10.1.2.3:1": "cubic", "[fd00::1]:1": "cubic", "203.0.113.9:1": "", "[2001:db8::1]:1": "",
	} {
		require.Equal(t, want, choice(address), address)
	}
}

func TestBothEndsOfALoopbackConnectionUseReno(t *testing.T) {
	l, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	dialled, err := Dial(t.Context(), l.Addr().String())
	require.NoError(t, err)
	defer dialled.Close()
	accepted, err := l.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	for _, conn := range []net.Conn{dialled, accepted} {
		socket, err := conn.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		use(socket, "unheard-of")
		require.NoError(t, socket.Control(func(fd uintptr) {
			algorithm, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			require.NoError(t, err)
			require.Equal(t, "reno", algorithm)
		}))
	}
}
