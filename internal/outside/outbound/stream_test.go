package outbound

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func allocate(n int) []byte { return make([]byte, n, n+10) }

func growWith(alloc func(n int) []byte) Grow {
	return func(message []byte, size int) ([]byte, error) { return append(alloc(size)[:0], message...), nil }
}

func upgrading(script func(net.Conn)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if conn, _, _, err := ws.UpgradeHTTP(r, w); err == nil {
			defer conn.Close()
			script(conn)
		}
	}
}

func subscribe(tb testing.TB, script func(net.Conn)) *Stream {
	client, host := local(tb, upgrading(script))
	ctx, cancel := context.WithCancel(tb.Context())
	defer cancel() // the stream outlives it
	stream, err := client.Subscribe(ctx, host, model.Live)
	require.NoError(tb, err)
	tb.Cleanup(func() { stream.Close() })
	return stream
}

func send(conn net.Conn, frames ...ws.Frame) {
	for _, frame := range frames {
		_ = ws.WriteFrame(conn, frame)
	}
}

func requireNext(t *testing.T, stream *Stream, want []byte) {
	t.Helper()
	got, err := stream.Receive(growWith(allocate))
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got), "got %d bytes: %.20q", len(got), got)
}

func TestMessagesOfEverySizeArriveWhole(t *testing.T) {
	var messages [][]byte
	for i, size := range []int{0, 1, 125, 126, 5000, readAheadSize - 4, readAheadSize, 70_000, MaxMessage, 3} {
		messages = append(messages, bytes.Repeat([]byte{byte(i)}, size))
	}
	stream := subscribe(t, func(conn net.Conn) {
		for _, message := range messages {
			send(conn, ws.NewBinaryFrame(message))
		}
	})
	for _, message := range messages {
		requireNext(t, stream, message)
	}
	_, err := stream.Receive(growWith(allocate))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestMemoryIsAskedForAsBytesArrive(t *testing.T) {
	for _, whole := range []bool{true, false} {
		stream := subscribe(t, func(conn net.Conn) {
			_ = ws.WriteHeader(conn, ws.Header{OpCode: ws.OpBinary, Fin: whole, Length: MaxMessage - 1})
			_, _ = conn.Write(make([]byte, 40_000))
		})
		var sizes []int
		_, err := stream.Receive(growWith(func(n int) []byte { sizes = append(sizes, n); return make([]byte, n) }))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.Equal(t, []int{8 << 10, 32 << 10, 128 << 10}, sizes)
	}
}

func TestFragmentsAreJoinedAroundPings(t *testing.T) {
	stream := subscribe(t, func(conn net.Conn) {
		send(conn, ws.NewFrame(ws.OpBinary, false, []byte("ab")), ws.NewPongFrame(nil), ws.NewPingFrame([]byte("cd")))
		pong, _ := wsutil.ReadClientMessage(conn, nil)
		send(conn, ws.NewFrame(ws.OpContinuation, true, pong[0].Payload),
			ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusPolicyViolation, "Future\nCursor")))
	})
	requireNext(t, stream, []byte("abcd"))
	_, err := stream.Receive(growWith(allocate))
	require.Equal(t, &CloseError{Code: 1008, Reason: "Future Cursor"}, err)
}

func TestUnreadableMessagesArePassedOver(t *testing.T) {
	half := make([]byte, MaxMessage/2+1)
	bad := [][]ws.Frame{
		{ws.NewTextFrame([]byte("text"))},
		{ws.NewBinaryFrame(make([]byte, MaxMessage+1))},
		{ws.NewFrame(ws.OpBinary, false, half), ws.NewFrame(ws.OpContinuation, true, half)},
		{
			ws.NewFrame(ws.OpBinary, false, half), ws.NewFrame(ws.OpContinuation, false, half),
			ws.NewPongFrame(nil), ws.NewFrame(ws.OpContinuation, true, []byte("end")),
		},
	}
	stream := subscribe(t, func(conn net.Conn) {
		for _, frames := range bad {
			send(conn, append(frames, ws.NewBinaryFrame([]byte("good")))...)
		}
	})
	for range bad {
		_, err := stream.Receive(growWith(func(n int) []byte { require.LessOrEqual(t, n, MaxMessage); return allocate(n) }))
		require.ErrorIs(t, err, ErrUnreadable)
		requireNext(t, stream, []byte("good"))
	}
}

func TestIdleStreamHoldsNoBufferAndHearsPongs(t *testing.T) {
	stream := subscribe(t, func(conn net.Conn) {
		_, _, _ = wsutil.ReadClientData(conn) // answers pings
	})
	ended := make(chan error)
	go func() { _, err := stream.Receive(nil); ended <- err }()
	before := stream.LastHeard()
	require.NoError(t, stream.Ping(nil))
	require.Eventually(t, func() bool { return stream.LastHeard().After(before) }, 10*time.Second, time.Millisecond)
	require.Eventually(t, func() bool { return stream.wire.slots.TryAcquire(maxReadAheads) }, 10*time.Second, time.Millisecond)
	stream.Close()
	require.ErrorIs(t, <-ended, net.ErrClosed)
}

func TestStreamsGoOnWithoutReadAhead(t *testing.T) {
	taken := make(chan struct{})
	stream := subscribe(t, func(conn net.Conn) { <-taken; send(conn, ws.NewBinaryFrame([]byte("one"))) })
	require.NoError(t, stream.wire.slots.Acquire(t.Context(), maxReadAheads))
	close(taken)
	requireNext(t, stream, []byte("one"))
}

func TestPublicHostIsReadOverTLS(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		upgrading(func(conn net.Conn) { send(conn, ws.NewBinaryFrame([]byte(r.Host+r.URL.String()))) })(w, r)
	}))
	defer server.Close()
	client := New(Config{Dial: dialOnly(server), TLS: server.Client().Transport.(*http.Transport).TLSClientConfig})
	stream, err := client.Subscribe(t.Context(), "example.com", 0)
	require.NoError(t, err)
	defer stream.Close()
	requireNext(t, stream, []byte("example.com/xrpc/com.atproto.sync.subscribeRepos?cursor=0"))
	state := stream.conn.(*tls.Conn).ConnectionState()
	require.Equal(t, []*x509.Certificate{nil}, slices.Concat(append(state.VerifiedChains, state.PeerCertificates)...), "no certificate stays in memory")

	_, err = client.Subscribe(t.Context(), "another.test", 0)
	require.ErrorContains(t, err, "certificate")
}

func BenchmarkReceive(b *testing.B) {
	frames := bytes.Repeat(ws.MustCompileFrame(ws.NewBinaryFrame(make([]byte, 5000))), 200)
	stream := subscribe(b, func(conn net.Conn) {
		for err := error(nil); err == nil; {
			_, err = conn.Write(frames)
		}
	})
	buffer := make([]byte, 5000)
	b.SetBytes(5000)
	for b.Loop() {
		if _, err := stream.Receive(growWith(func(int) []byte { return buffer })); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAProxyMayAddToTheConnectionHeader(t *testing.T) {
	client, host := local(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, _, _, err := (ws.HTTPUpgrader{Header: http.Header{"Connection": {"keep-alive"}}}).Upgrade(r, w); err == nil {
			defer conn.Close()
			send(conn, ws.NewBinaryFrame([]byte("event")))
		}
	}))
	stream, err := client.Subscribe(t.Context(), host, model.Live)
	require.NoError(t, err)
	defer stream.Close()
	requireNext(t, stream, []byte("event"))
}
