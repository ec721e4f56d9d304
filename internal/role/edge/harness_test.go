package edge

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/congestion"
	"driftwood.example/driftwood/internal/system/gather"
)

const (
	deadline = 30 * time.Second
	poll     = 5 * time.Millisecond
)

// testEdge is an edge behind an HTTP server.
type testEdge struct {
	*Edge
	log    *fakeLog
	stores *fakeStores
	disk   *testDisk
	server *httptest.Server
	stop   func() // returns once Run has
}

type setup struct {
	Config
	tuning
	secure                      bool
	MaxConsumers, MaxPerAddress int
}

// gathering accepts connections as a node's port does.
type gathering struct{ net.Listener }

func (l gathering) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &gather.Conn{TCPConn: conn.(*net.TCPConn)}, nil
}

// startLone starts an edge on a log of its own.
func startLone(tb testing.TB, adjust ...func(*setup)) *testEdge {
	network := rpc.NewLone()
	log := newFakeLog(network)
	log.join(model.Node{ID: 1, Addr: rpc.LoneAddr, Roles: model.AllRoles, Retention: time.Hour})
	return startEdge(tb, log, 1, network, rpc.LoneAddr, adjust...)
}

func startEdge(tb testing.TB, log *fakeLog, id model.NodeID, network *rpc.Network, leader string, adjust ...func(*setup)) *testEdge {
	client := control.NewClient(network, []string{leader}, func() control.Heartbeat { return control.Heartbeat{} })
	s := setup{Config: Config{Self: id, Net: network, Control: client, Log: slog.New(slog.DiscardHandler)}, tuning: defaultTuning}
	disk := &testDisk{FS: vfs.Default}
	s.fs, s.Dir, s.DiskBytes = disk, tb.TempDir(), 1<<30
	s.CoreWaits = func() time.Duration { return 0 } // the tests of a process share its cores
	for _, f := range adjust {
		f(&s)
	}
	s.Gate = access.NewGate(access.Config{Control: client, MaxConsumers: s.MaxConsumers, MaxPerAddress: s.MaxPerAddress})
	e := &testEdge{log: log, disk: disk, stores: &fakeStores{log: log}}
	e.Edge = newEdge(s.Config, e.stores, s.tuning)
	listener, err := congestion.Listen("127.0.0.1:0")
	require.NoError(tb, err)
	e.server = &httptest.Server{Listener: gathering{listener}, Config: &http.Server{Handler: bothFeeds(e.Edge), ReadHeaderTimeout: deadline}}
	if s.secure {
		e.server.TLS = &tls.Config{Certificates: []tls.Certificate{newCertificate(tb)}}
		e.server.StartTLS()
	} else {
		e.server.Start()
	}
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() { client.Run(ctx) })
	tasks.Go(func() { _ = s.Gate.Run(ctx) })
	tasks.Go(func() { _ = e.Run(ctx) })
	e.stop = func() { cancel(); tasks.Wait() }
	tb.Cleanup(func() { e.stop(); e.server.Close() })
	require.Eventually(tb, func() bool { return e.Health() == nil }, deadline, poll)
	return e
}

// newCertificate signs at a twentieth of the cost of httptest's.
func newCertificate(tb testing.TB) tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(tb, err)
	signed, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), key.Public(), key)
	require.NoError(tb, err)
	return tls.Certificate{Certificate: [][]byte{signed}, PrivateKey: key}
}

func smallCache(s *setup) { s.CacheBytes = 3 << 20 }
func withTLS(s *setup)    { s.secure = true }

// eachTransport runs a test over plain TCP and over TLS, which are written to differently.
func eachTransport(t *testing.T, test func(*testing.T, func(*setup))) {
	t.Parallel()
	for name, transport := range map[string]func(*setup){"plain": func(*setup) {}, "tls": withTLS} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t, transport) })
	}
}

// client is a consumer that checks what it reads against the log.
type client struct {
	tb     testing.TB
	log    *fakeLog
	conn   net.Conn
	input  io.Reader
	shard  model.Shard
	cursor model.Seq
}

// connect opens a stream, and expects its events to be those above cursor.
func (e *testEdge) connect(tb testing.TB, query string, cursor model.Seq) *client {
	dialer := ws.Dialer{Timeout: deadline, TLSConfig: &tls.Config{InsecureSkipVerify: true}}
	dialer.Header = ws.HandshakeHeaderString("User-Agent: checker/1\r\n")
	conn, buffered, _, err := dialer.Dial(context.Background(), "ws"+strings.TrimPrefix(e.server.URL, "http")+"/?"+query)
	require.NoError(tb, err)
	tb.Cleanup(func() { conn.Close() })
	if buffered == nil {
		buffered = bufio.NewReader(conn)
	}
	c := &client{tb: tb, log: e.log, conn: conn, input: buffered, cursor: cursor}
	if startsLive(query) {
		c.expectNotice(c.frame(), event.Info, "Progress")
	}
	return c
}

// frame joins the fragments of a message, but returns a control frame that comes among them.
func (c *client) frame() ws.Frame {
	frame := c.fragment()
	for !frame.Header.Fin {
		next := c.fragment()
		if next.Header.OpCode.IsControl() {
			return next
		}
		require.Equal(c.tb, ws.Header{Fin: next.Header.Fin, OpCode: ws.OpContinuation, Length: next.Header.Length}, next.Header)
		frame.Header.Fin, frame.Payload = next.Header.Fin, append(frame.Payload, next.Payload...)
	}
	return frame
}

func (c *client) fragment() ws.Frame {
	require.NoError(c.tb, c.conn.SetReadDeadline(time.Now().Add(deadline)))
	header, err := ws.ReadHeader(c.input)
	require.NoError(c.tb, err, "after seq %d", c.cursor)
	require.Less(c.tb, header.Length, int64(5e6), "after seq %d", c.cursor)
	frame := ws.Frame{Header: header, Payload: make([]byte, header.Length)}
	_, err = io.ReadFull(c.input, frame.Payload)
	require.NoError(c.tb, err, "after seq %d", c.cursor)
	if header.OpCode == ws.OpPing && header.Length > 0 { // it times the events, and needs no answer
		return c.fragment()
	}
	return frame
}

func (c *client) send(frame ws.Frame) {
	require.NoError(c.tb, ws.WriteFrame(c.conn, ws.MaskFrame(frame)))
}

// read checks events until the log has no more, or returns the first frame that
// is not the next event.
func (c *client) read() *ws.Frame {
	for _, want := range c.log.since(c.cursor) {
		if c.shard.Has(want.ShardKey) {
			got := c.frame()
			if got.Header.OpCode == ws.OpPing { // a slow read lasts until one is due
				got = c.frame()
			}
			if got.Header.OpCode != ws.OpBinary || !bytes.Equal(got.Payload, want.frame()) {
				return &got
			}
		}
		c.cursor = want.seq
	}
	return nil
}

func (c *client) expectAll() {
	c.tb.Helper()
	if wrong := c.read(); wrong != nil {
		c.tb.Fatalf("a wrong frame came after seq %d: %+v %.200q", c.cursor, wrong.Header, wrong.Payload)
	}
}

// expectError reads the events that still come, then an error and a close frame.
func (c *client) expectError(name string) {
	c.tb.Helper()
	frame := c.read()
	if frame == nil {
		frame = new(c.frame())
	}
	c.expectNotice(*frame, event.Error, name)
	c.expectClose(c.frame(), ws.StatusPolicyViolation)
}

func (c *client) expectNotice(frame ws.Frame, kind event.Kind, name string) {
	c.tb.Helper()
	notice, err := event.Parse(frame.Payload)
	require.NoError(c.tb, err)
	require.Equal(c.tb, kind, notice.Kind)
	require.Equal(c.tb, name, notice.Name)
}

func (c *client) expectClose(frame ws.Frame, want ws.StatusCode) {
	c.tb.Helper()
	require.Equal(c.tb, ws.OpClose, frame.Header.OpCode)
	code, _ := ws.ParseCloseFrameData(frame.Payload)
	require.Equal(c.tb, want, code)
}

// awaitStall waits until n consumers have been blocked in a write for a time.
func (e *testEdge) awaitStall(tb testing.TB, n int, length time.Duration) {
	require.Eventually(tb, func() bool {
		stalled := 0
		for _, c := range e.Consumers() {
			if c.Blocked > length {
				stalled++
			}
		}
		return stalled == n
	}, deadline, poll)
}
