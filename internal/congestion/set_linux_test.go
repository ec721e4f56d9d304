package congestion

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAnAlgorithmIsSetOnlyIfTheSystemHasIt(t *testing.T) {
	listener, err := (&net.ListenConfig{Control: Reno.Control}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := (&net.Dialer{Control: Algorithm("unheard-of").Control}).Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialled.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	socket, err := accepted.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) {
		name, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		require.NoError(t, err)
		require.EqualValues(t, Reno, name)
	}))
}
