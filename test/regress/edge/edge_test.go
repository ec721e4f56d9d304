//go:build regress

// Package edge tests what consumers and strangers meet.
package edge

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

func TestMain(m *testing.M) { harness.Main(m) }

type world struct {
	t         *testing.T
	directory *harness.Directory
	relay     *harness.Node
	authors   int
}

func newWorld(t *testing.T, flags ...string) *world {
	t.Parallel()
	w := &world{t: t, directory: harness.NewDirectory(t)}
	w.relay = harness.StartRelay(t, w.directory.URL, 1, flags...)[0]
	return w
}

// author is an account on a host of its own.
type author struct {
	*atptest.Account
	t    *testing.T
	host *harness.Host
}

func (w *world) author() *author {
	w.authors++
	a := &author{atptest.NewAccount(fmt.Sprint("author", w.authors)), w.t, harness.NewHost(w.t)}
	w.directory.Publish(a.DID, a.Document(a.host.URL))
	w.relay.Do(w.t, "hosts", "add", a.host.Name)
	return a
}

// commit writes a record of so many bytes, which do not compress.
func (a *author) commit(size int) *atptest.Commit {
	noise := make([]byte, size)
	_, _ = rand.Read(noise) // it never fails
	return a.Commit(atptest.Write{Path: "a.b.c/" + rand.Text(), Record: cbor.AppendBytes([]byte("\xa1\x61a"), noise)})
}

func (a *author) seq() int64 { return a.host.Sent().Last().Seq }

func (a *author) send(c *atptest.Commit) { a.host.Send(a.t, c.Frame(a.seq()+1), nil) }

func (w *world) dial(target string) (net.Conn, io.Reader) {
	conn, early, _, err := ws.Dial(w.t.Context(), "ws://"+w.relay.Listen+target)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { conn.Close() })
	if early != nil {
		return conn, early
	}
	return conn, conn
}

// awaitStall waits until the relay has written nothing more to its one consumer for so long.
func (w *world) awaitStall(span time.Duration) {
	var written int64
	for since, deadline := time.Now(), time.Now().Add(span+harness.Patience); written == 0 || time.Since(since) < span; time.Sleep(time.Second) {
		require.True(w.t, time.Now().Before(deadline), "the relay has written %d bytes, and does not stall", written)
		var listed []wire.Consumer
		require.NoError(w.t, json.Unmarshal([]byte(w.relay.Do(w.t, "consumers", "list", "--json")), &listed))
		if len(listed) > 0 && listed[0].Bytes != written {
			written, since = listed[0].Bytes, time.Now()
		}
	}
}

func TestASlowConsumerThatPingsGetsItsError(t *testing.T) {
	w := newWorld(t)
	a := w.author()
	for range 2000 {
		a.send(a.commit(5000))
	}
	w.relay.AwaitCursor(t, a.host.URL, a.seq())
	conn, input := w.dial("/subscribe?cursor=0")
	require.NoError(t, conn.(*net.TCPConn).SetReadBuffer(64<<10))
	next := func() ws.Frame {
		header, err := ws.ReadHeader(input)
		require.NoError(t, err)
		payload := make([]byte, header.Length)
		_, err = io.ReadFull(input, payload)
		require.NoError(t, err)
		return ws.Frame{Header: header, Payload: payload}
	}

	// It stalls, reads until the relay has let go of it, and comes back over a minute later.
	w.awaitStall(32 * time.Second)
	for strings.Contains(w.relay.Do(t, "consumers"), "127.0.0.1") {
		require.NotContains(t, string(next().Payload), "ConsumerTooSlow", "the error must still be on its way")
	}
	time.Sleep(65 * time.Second)
	require.NoError(t, ws.WriteFrame(conn, ws.MaskFrame(ws.NewPingFrame(nil))))
	frame := next()
	for frame.Header.OpCode != ws.OpClose {
		frame = next()
	}
	_, reason := ws.ParseCloseFrameData(frame.Payload)
	require.Equal(t, "ConsumerTooSlow", reason)
}

func TestALastingFloodLeavesTheOthersTheirRoom(t *testing.T) {
	const window, step = 90 * time.Second, 250 * time.Millisecond
	w := newWorld(t, "--max-disk", "100MB", "--retention", window.String(), "--rewrite-after", "2s")
	flood, others := w.author(), make([]*author, 8)
	for i := range others {
		others[i] = w.author()
	}
	// The others need 40 MB for a window, and the flood would take 170.
	start := time.Now()
	for due := time.Duration(0); due < window*9/10; due += step {
		time.Sleep(time.Until(start.Add(due))) // a step that is late is not left out, which would lower the rates
		flood.send(flood.commit(470_000))
		for _, a := range others {
			a.send(a.commit(13_000))
		}
		if err := w.relay.Health(t.Context()); err != nil {
			require.NotContains(t, err.Error(), "full")
		}
	}
	require.Contains(t, w.relay.Do(t, "explain", flood.host.Name), "room")
	for _, a := range others {
		w.relay.AwaitCursor(t, a.host.URL, a.seq())
	}
}

func TestOthersGoOnWhileParkedCommitsAreReleased(t *testing.T) {
	require.NoError(t, releaseLump(t, func(*author) {}))
}

func TestOthersGoOnWhenAStatusFollowsParkedCommits(t *testing.T) {
	testkit.OpenBug(t, "burst of large commits", releaseLump(t, func(a *author) {
		a.host.Send(t, a.AccountFrame(a.seq()+1, false, "deactivated"), nil)
	}))
}

// releaseLump reactivates an account with large commits parked. All must come, and it returns an error if they come at once.
func releaseLump(t *testing.T, then func(*author)) error {
	const parked = 150
	w := newWorld(t)
	a, other := w.author(), w.author()
	feed := harness.Subscribe(t, w.relay.URL, 0)
	a.send(a.commit(10))
	a.host.Send(t, a.AccountFrame(a.seq()+1, false, "deactivated"), nil)
	for range parked {
		a.send(a.commit(600_000))
	}
	w.relay.AwaitCursor(t, a.host.URL, a.seq())
	a.host.Send(t, a.AccountFrame(a.seq()+1, true, ""), nil)
	then(a)
	harness.Await(t, func() error {
		other.send(other.commit(10))
		if got := len(feed.History().Of(a.DID, harness.Commit)); got <= parked {
			return fmt.Errorf("%d commits have come", got)
		}
		return nil
	})
	require.NoError(t, feed.History().Check())
	released := feed.History().Of(a.DID, harness.Commit)[1:]
	if released.Last().Seq-released[0].Seq < parked {
		return errors.New("no other event came between them")
	}
	return nil
}
