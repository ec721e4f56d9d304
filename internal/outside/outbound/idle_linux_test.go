package outbound

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/wait"
)

// The host cuts its frames at random bytes, so a poll can find any part of a header or a message.
func TestPollingLosesNothingWhereverTheBytesAreCut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var messages [][]byte
	var wire bytes.Buffer
	for i := range 200 {
		message := bytes.Repeat([]byte{byte(i)}, 2+random.IntN(1<<random.IntN(10)))
		messages = append(messages, message)
		for _, frame := range []ws.Frame{ws.NewFrame(ws.OpBinary, false, message[:1]), ws.NewPongFrame(nil), ws.NewFrame(ws.OpContinuation, true, message[1:])} {
			require.NoError(t, ws.WriteFrame(&wire, frame))
		}
	}
	begin := make(chan struct{})
	server := httptest.NewTLSServer(upgrading(func(conn net.Conn) {
		for <-begin; wire.Len() > 0; time.Sleep(100 * time.Microsecond) {
			_, _ = conn.Write(wire.Next(1 + random.IntN(1<<random.IntN(8))))
		}
		<-t.Context().Done()
	}))
	t.Cleanup(server.Close)
	client := New(Config{Dial: dialOnly(server), TLS: server.Client().Transport.(*http.Transport).TLSClientConfig})
	stream, err := client.Subscribe(t.Context(), "example.com", 0)
	require.NoError(t, err)

	woken, grow := make(chan struct{}, 1), growWith(allocate)
	_, err = stream.Poll(grow)
	require.ErrorIs(t, err, ErrIdle)
	close(begin)
	for len(messages) > 0 {
		message, err := stream.Poll(grow)
		if err != nil {
			require.ErrorIs(t, err, ErrIdle)
			stream.Notify(func() { wait.Signal(woken) })
			<-woken
			continue
		}
		require.Equal(t, messages[0], message)
		messages = messages[1:]
	}

	stream.Notify(func() { wait.Signal(woken) })
	stream.Close()
	<-woken
	_, err = stream.Poll(grow)
	require.ErrorIs(t, err, net.ErrClosed)
}
