package congestion

import (
	"io"
	"math"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALimitHoldsBytesBackUntilItIsLifted(t *testing.T) {
	const bytes = 64 << 20
	l, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	dialled, err := Dial(t.Context(), l.Addr().String())
	require.NoError(t, err)
	defer dialled.Close()
	accepted, err := l.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	raw, err := dialled.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	socket := Socket{raw}

	socket.Limit(256 << 10)
	go func() { _, _ = io.Copy(io.Discard, accepted) }()
	go func() { _, _ = dialled.Write(make([]byte, bytes)) }()
	require.Eventually(t, func() bool { s := socket.Sending(); return s.Waiting && s.Shortest > 0 }, time.Minute, time.Millisecond)
	require.Never(t, func() bool { return socket.Sending().Arrived > bytes/2 }, 300*time.Millisecond, 10*time.Millisecond)
	socket.Limit(math.MaxUint32)
	require.Eventually(t, func() bool { s := socket.Sending(); return s.Arrived >= bytes && !s.Waiting }, time.Minute, time.Millisecond)

	dialled.Close()
	require.Zero(t, socket.Sending())
}
