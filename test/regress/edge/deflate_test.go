//go:build regress

package edge

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/gobwas/httphead"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsflate"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// inflater is a consumer of deflated frames, and what it is yet to get.
type inflater struct {
	t      *testing.T
	conn   net.Conn
	input  io.Reader
	window []byte
	owed   harness.History
}

func (w *world) inflate(owed harness.History) *inflater {
	dialer := ws.Dialer{Extensions: []httphead.Option{wsflate.Parameters{}.Option()}}
	conn, early, _, err := dialer.Dial(w.t.Context(), fmt.Sprint("ws://", w.relay.Listen, "/xrpc/com.atproto.sync.subscribeRepos?compress=deflate&cursor=", owed[0].Seq-1))
	require.NoError(w.t, err)
	w.t.Cleanup(func() { conn.Close() })
	require.NoError(w.t, conn.(*net.TCPConn).SetReadBuffer(128<<10))
	c := &inflater{t: w.t, conn: conn, input: conn, owed: owed}
	if early != nil {
		c.input = early
	}
	return c
}

func (c *inflater) read(count int) {
	const flushAndEnd, windowSize = "\x00\x00\xff\xff\x01\x00\x00\xff\xff", 32 << 10
	for count > 0 {
		require.NoError(c.t, c.conn.SetReadDeadline(time.Now().Add(harness.Patience)))
		header, err := ws.ReadHeader(c.input)
		require.NoError(c.t, err)
		message := make([]byte, header.Length)
		_, err = io.ReadFull(c.input, message)
		require.NoError(c.t, err)
		if header.OpCode == ws.OpPing {
			continue
		}
		if header.Rsv1() {
			message, err = io.ReadAll(flate.NewReaderDict(bytes.NewReader(append(message, flushAndEnd...)), c.window))
			require.NoError(c.t, err, "seq %d", c.owed[0].Seq)
			c.window = append(c.window, message...)
			c.window = c.window[max(0, len(c.window)-windowSize):]
		}
		require.True(c.t, bytes.Equal(c.owed[0].Frame, message), "seq %d has other bytes than the log", c.owed[0].Seq)
		c.owed, count = c.owed[1:], count-1
	}
}

// The crowd stalls all over one deflated block. A newcomer's block then begins before that one, and ends within it.
func TestACrowdThatPausesInflatesTheLogBesideANewcomer(t *testing.T) {
	harness.NeedsReal(t, "the relay's own collector")
	const commits, crowdFrom, newcomerFrom = 160, 25, 5
	w := newWorld(t, "--rewrite-after", "10m")
	a, feed := w.author(), harness.Subscribe(t, w.relay.URL, 0)
	for i := 1; i <= commits; i++ {
		if a.send(a.commit(10_000)); i%5 == 0 { // blocks end only where batches do
			feed.AwaitHead(t, a.DID, a.host.Sent().Last().Head.CID)
		}
	}
	log := feed.History()
	w.relay.Stop(t)                               // so that the edge has no block at hand
	w.relay.Env = append(w.relay.Env, "GOGC=off") // a stalled reader keeps its page until a collection
	w.relay.Start(t, "--rewrite-after", "10m")
	harness.AwaitHealth(t, w.relay)

	w.inflate(log[crowdFrom:]).read(commits - crowdFrom)
	time.Sleep(6 * time.Second) // the edge drops the frames, and keeps what it made of them
	crowd := make([]*inflater, 24)
	for i := range crowd {
		crowd[i] = w.inflate(log[crowdFrom:])
	}
	for i, c := range crowd {
		c.read(i)
	}
	time.Sleep(time.Second) // their sockets fill
	w.inflate(log[newcomerFrom:]).read(1)
	for _, c := range crowd {
		c.read(len(c.owed))
	}
}
