package idle

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/wait"
)

func TestAHeldSocketWaitsForTakeOrTheRelease(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	socket, err := reader.SyscallConn()
	require.NoError(t, err)
	_, err = writer.WriteString("frame")
	require.NoError(t, err)

	var w Watcher
	woken := make(chan struct{}, 1)
	for _, taken := range []bool{true, false} {
		w.Hold(true)
		require.NoError(t, w.Notify(socket, func() { woken <- struct{}{} }))
		require.Never(t, func() bool { return len(woken) > 0 }, 20*time.Millisecond, time.Millisecond)
		if taken {
			wakes := w.Take()
			require.Len(t, wakes, 1)
			wakes[0]()
		}
		w.Hold(false)
		<-woken
		require.Empty(t, w.Take())
	}
}

func adopted(t *testing.T) (*Socket, net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	near, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	far, err := listener.Accept()
	require.NoError(t, err)
	socket, err := new(Watcher).Adopt(near)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close(); far.Close() })
	return socket, far
}

func TestAnAdoptedSocketsReadWaitsForBytesOrTheClose(t *testing.T) {
	socket, far := adopted(t)
	waiting, ended := make(chan struct{}, 1), make(chan error)
	read := func() {
		ended <- socket.Raw().Read(func(fd uintptr) bool {
			n, _ := syscall.Read(int(fd), make([]byte, 1))
			if n < 1 {
				wait.Signal(waiting)
			}
			return n == 1
		})
	}
	go read()
	<-waiting
	_, err := far.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, <-ended)

	go read()
	<-waiting
	require.NoError(t, socket.Close())
	require.ErrorIs(t, <-ended, net.ErrClosed)
	_, err = far.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF, "the runtime's descriptor is closed too")
}

func TestAWriteToAPeerThatReadsNothingEndsAtItsDeadline(t *testing.T) {
	socket, far := adopted(t)
	require.NoError(t, socket.SetWriteDeadline(time.Now()))
	written, err := socket.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, socket.Close())
	received, err := io.Copy(io.Discard, far)
	require.NoError(t, err)
	require.EqualValues(t, written, received)
}
