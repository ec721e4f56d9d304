package directory

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/test/atptest"
)

var (
	testKey = atptest.NewAccount("key").Key
	keyText = testKey.String()
	genesis = time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)
)

// fakeFeed is a directory whose operation n is for did:plc:n. Its habits are
// set before it starts, or through change.
type fakeFeed struct {
	mu       sync.Mutex
	ops      int64
	spacing  int64 // seqs from one operation to the next
	perMilli int64 // if set, it pages by time, and has so many operations a millisecond
	pageCap  int64
	stream   bool
	halfOpen bool   // the stream neither sends nor answers
	backlog  bool   // the stream answers pings, but sends nothing
	closing  string // closes each stream with this reason
	status   int

	polls, pongs, streams int
}

func (f *fakeFeed) change(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fakeFeed) count(counter *int) (n int) {
	f.change(func() { n = *counter })
	return n
}

func (f *fakeFeed) line(n int64) string {
	at, place := genesis.Add(time.Duration(n)*time.Minute), fmt.Sprintf(`"seq":%d`, n*f.spacing)
	if f.perMilli > 0 {
		at, place = genesis.Add(time.Duration(n/f.perMilli)*time.Millisecond), `"nullified":false`
	}
	return fmt.Sprintf(`{%s,"did":"did:plc:%d","cid":"c%[2]d","createdAt":%q,"operation":{"type":"plc_operation",`+
		`"verificationMethods":{"atproto":%q},"services":{"atproto_pds":{"type":%q,"endpoint":"https://pds.example"}}}}`,
		place, n, at.Format(time.RFC3339Nano), keyText, hostServiceType)
}

func (f *fakeFeed) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f.mu.Lock()
	if f.status == 0 && f.stream && r.URL.Path == "/export/stream" {
		f.streams++
		f.mu.Unlock()
		f.serveStream(w, r)
		return
	}
	defer f.mu.Unlock()
	if r.URL.Path != "/export" {
		http.NotFound(w, r)
		return
	}
	if f.polls++; f.status != 0 {
		w.WriteHeader(f.status)
		return
	}
	after, _ := strconv.ParseInt(r.FormValue("after"), 10, 64)
	count, _ := strconv.ParseInt(r.FormValue("count"), 10, 64)
	first := after/f.spacing + 1
	if f.perMilli > 0 {
		at, _ := time.Parse(time.RFC3339, r.FormValue("after"))
		first, count = max(1, (at.Sub(genesis).Milliseconds()+1)*f.perMilli), pageSize
	}
	var lines []string
	for n := first; n <= f.ops && n < first+min(count, f.pageCap); n++ {
		lines = append(lines, f.line(n))
	}
	_, _ = io.WriteString(w, strings.Join(lines, "\n"))
}

// serveStream sends operations only when pinged, just ahead of the pong.
func (f *fakeFeed) serveStream(w http.ResponseWriter, r *http.Request) {
	cursor, _ := strconv.ParseInt(r.FormValue("cursor"), 10, 64)
	conn, _, _, err := ws.UpgradeHTTP(r, w)
	if err != nil {
		return
	}
	defer conn.Close()
	sent := cursor / f.spacing
	f.change(func() {
		if sent > f.ops {
			closeWith(conn, "FutureCursor")
		}
	})
	for {
		ping, err := wsutil.ReadClientMessage(conn, nil)
		if err != nil {
			return
		}
		f.change(func() {
			if f.closing != "" {
				closeWith(conn, f.closing)
			}
			for ; sent < f.ops && !f.halfOpen && !f.backlog; sent++ {
				_ = ws.WriteFrame(conn, ws.NewTextFrame([]byte(f.line(sent+1))))
			}
			if !f.halfOpen {
				f.pongs++
				_ = ws.WriteFrame(conn, ws.NewPongFrame(ping[0].Payload))
			}
		})
	}
}

func closeWith(conn net.Conn, reason string) {
	_ = ws.WriteFrame(conn, ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusNormalClosure, reason)))
	conn.Close()
}

func serve(tb testing.TB, handler http.Handler) *Client {
	server := httptest.NewServer(handler)
	tb.Cleanup(server.Close)
	client, err := New(Config{
		URL: server.URL + "/", Outbound: outbound.New(outbound.Config{AllowPrivate: true}),
		AllowPrivate: true, Log: slog.New(slog.DiscardHandler),
	})
	require.NoError(tb, err)
	return client
}

func (f *fakeFeed) start(tb testing.TB) *Client {
	f.spacing = max(f.spacing, 1)
	if f.pageCap == 0 {
		f.pageCap = pageSize
	}
	return serve(tb, f)
}

// reader records what a feed emits.
type reader struct {
	*Feed
	stop context.CancelFunc

	mu     sync.Mutex
	ops    []int64
	cursor string
}

func follow(tb testing.TB, client *Client, cursor string) *reader {
	ctx, stop := context.WithCancel(tb.Context())
	r := &reader{stop: stop}
	r.Feed = client.Follow(ctx, cursor, func(u Update) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.cursor = u.Cursor
		for _, change := range u.Changes {
			n, _ := strconv.ParseInt(strings.TrimPrefix(change.DID, "did:plc:"), 10, 64)
			r.ops = append(r.ops, n)
		}
	})
	return r
}

// sync passes the fence, and returns what has been emitted by then.
func (r *reader) sync(tb testing.TB) (ops []int64, cursor string) {
	tb.Helper()
	ctx, cancel := context.WithTimeout(tb.Context(), time.Minute)
	defer cancel()
	require.NoError(tb, r.Sync(ctx), r.Problem())
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.ops), r.cursor
}

func (r *reader) requireOps(tb testing.TB, first, last int64) {
	tb.Helper()
	ops, _ := r.sync(tb)
	require.Len(tb, ops, int(last-first+1))
	for i, n := range ops {
		require.Equal(tb, first+int64(i), n)
	}
}

// awaitStream returns once pings serve the fence.
func (r *reader) awaitStream(tb testing.TB, f *fakeFeed) {
	tb.Helper()
	for before := f.count(&f.pongs); f.count(&f.pongs) == before; {
		r.sync(tb)
	}
}
