package directory

import (
	"cmp"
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
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/outside/directory/room"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/wait"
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
	stretch  int64 // if set, each of those milliseconds takes so many
	pageCap  int64
	atDial   int64 // operations that come just before each stream starts
	stream   bool
	halfOpen bool // the stream neither sends nor answers
	stalled  bool // the stream answers pings, but sends nothing
	holds    bool // the stream sends only the operations up to released
	released int64
	closing  string // closes each stream with this reason
	status   int    // of every answer
	// exportStatus and streamStatus are those of one path.
	exportStatus, streamStatus int
	made                       map[int64]time.Time // the times of the operations that publish has added
	hosts                      map[int64]int64     // of operations that do not name their own
	clock                      time.Duration       // how far the Date of its answers is ahead
	roundTrip                  time.Duration
	undated                    int64 // an operation whose time is not RFC 3339
	failingAfter               int64 // the next page after this seq fails
	inclusive                  bool  // by time, it gives the operations of the millisecond asked for too, as if their times were finer
	hidden                     int64 // an operation that /export does not show yet
	redoneFrom                 int64 // if set, this operation and the later ones were lost and made again, a day later
	oneAtATime                 bool  // /export refuses a request while it serves another
	dead                       int   // so many of the first connections get no more answers
	// dated has a feed with seqs page by time too, as the reference does. That shows the unsequenced last operations as well.
	dated           bool
	unsequenced     time.Duration
	seqless         bool          // with dated, it pages only by time
	pageTrip        time.Duration // more, for a request for a whole page
	dateTrip        time.Duration // more, for a request by time
	gapAfter, gap   int64         // so many seqs are left out after an operation
	deaf            bool          // a feed with seqs has nothing after any time
	dids            int64         // if set, operation n is for account n modulo this, and moves it to host n
	filler          int           // the bytes by which each operation is longer
	breaksPageAfter int64         // the next page after this seq breaks in its sixth line
	breakAfter      int           // if set, the connection breaks after so many bytes of a page
	fillsFrom       int64         // the first operation that has the filler
	probesFail      bool
	limits          bool // it serves 500 requests for /export in any five minutes
	lookupLimit     *rate.Limiter

	served                                  []time.Time
	refusals                                int
	conns, serving, polls, streams, lookups int
	changed                                 *sync.Cond
}

func (f *fakeFeed) change(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
	f.changed.Broadcast()
}

// publish adds an operation, by a clock that is ahead of ours by so much.
func (f *fakeFeed) publish(ahead time.Duration) (n int64) {
	f.change(func() {
		if f.made == nil {
			f.made = map[int64]time.Time{}
		}
		f.ops++
		n, f.made[f.ops] = f.ops, time.Now().Add(ahead)
	})
	return n
}

func (f *fakeFeed) count(counter *int) (n int) {
	f.change(func() { n = *counter })
	return n
}

func (f *fakeFeed) line(n int64) string {
	at, position := genesis.Add(time.Duration(n)*time.Minute), fmt.Sprintf(`"seq":%d`, n*f.spacing)
	if f.seqless {
		position = `"nullified":false`
	} else if f.gap > 0 && n > f.gapAfter {
		position = fmt.Sprintf(`"seq":%d`, n+f.gap)
	}
	if f.perMilli > 0 {
		at, position = genesis.Add(time.Duration(n/f.perMilli*max(f.stretch, 1))*time.Millisecond), `"nullified":false`
	}
	if f.redoneFrom > 0 && n >= f.redoneFrom {
		at = at.AddDate(0, 0, 1)
	}
	if made, ok := f.made[n]; ok {
		at = made
	}
	if f.filler > 0 && n >= f.fillsFrom {
		position += fmt.Sprintf(`,"filler":"%s"`, strings.Repeat("x", f.filler))
	}
	layout := time.RFC3339Nano
	if n == f.undated {
		layout = "2006-01-02T15:04:05-0700"
	}
	did := n
	if f.dids > 0 {
		did %= f.dids
	}
	return fmt.Sprintf(`{%s,"did":"did:plc:%d","cid":"c%d","createdAt":%q,"operation":{"type":"plc_operation",`+
		`"verificationMethods":{"atproto":%q},"services":{"atproto_pds":{"type":%q,"endpoint":"https://%d.example"}}}}`,
		position, did, n, at.Format(layout), keyText, hostServiceType, cmp.Or(f.hosts[n], n))
}

type connNumber struct{}

func (f *fakeFeed) numberConn(ctx context.Context, _ net.Conn) context.Context {
	f.change(func() {
		f.conns++
		ctx = context.WithValue(ctx, connNumber{}, f.conns)
	})
	return ctx
}

func (f *fakeFeed) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var status int
	var delay time.Duration
	f.change(func() {
		delay = f.roundTrip
		w.Header().Set("Date", time.Now().Add(f.clock+delay/2).UTC().Format(http.TimeFormat))
		if number, ok := r.Context().Value(connNumber{}).(int); ok && number <= f.dead {
			delay = time.Minute
		}
		switch r.URL.Path {
		case "/export":
			if r.FormValue("count") == strconv.Itoa(pageSize) {
				delay += f.pageTrip
			}
			if f.polls++; strings.HasSuffix(r.FormValue("after"), "Z") {
				delay += f.dateTrip
			}
			status = cmp.Or(f.status, f.exportStatus)
			if f.oneAtATime && f.serving > 0 {
				status, delay = http.StatusServiceUnavailable, 0
			}
			if f.probesFail && r.FormValue("count") == strconv.Itoa(room.Least) {
				status = http.StatusBadGateway
			}
			f.served = slices.DeleteFunc(f.served, func(at time.Time) bool { return time.Since(at) >= 5*time.Minute })
			if f.limits && len(f.served) >= 500 {
				status, f.refusals = http.StatusTooManyRequests, f.refusals+1
				w.Header().Set("Retry-After", fmt.Sprint(1+int(time.Until(f.served[0].Add(5*time.Minute)).Seconds())))
			} else if f.limits {
				f.served = append(f.served, time.Now())
			}
			f.serving++
			if f.failingAfter != 0 && r.FormValue("after") == fmt.Sprint(f.failingAfter) {
				status, f.failingAfter = http.StatusBadGateway, 0
			}
		case "/export/stream":
			f.streams++
			f.ops += f.atDial
			status = cmp.Or(f.status, f.streamStatus)
			if !f.stream {
				status = http.StatusNotFound
			}
		case "/_health":
			status = cmp.Or(f.status, http.StatusNoContent)
		default:
			f.lookups++
			status = cmp.Or(f.status, http.StatusNotFound)
			if f.lookupLimit != nil && !f.lookupLimit.Allow() {
				status, f.refusals = http.StatusTooManyRequests, f.refusals+1
			}
		}
	})
	if wait.Sleep(r.Context(), delay); r.URL.Path == "/export" {
		f.change(func() { f.serving-- })
	}
	switch {
	case status != 0:
		w.WriteHeader(status)
	case r.URL.Path == "/export":
		page := f.page(r)
		w.Header().Set("Content-Length", strconv.Itoa(len(page)))
		f.change(func() {
			if f.breaksPageAfter != 0 && r.FormValue("after") == fmt.Sprint(f.breaksPageAfter) {
				page, f.breaksPageAfter = page[:5*len(f.line(f.ops))+50], 0
			}
		})
		_, _ = io.WriteString(w, page[:min(len(page), cmp.Or(f.count(&f.breakAfter), len(page)))])
	default:
		f.serveStream(w, r)
	}
}

func (f *fakeFeed) page(r *http.Request) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	after, _ := strconv.ParseInt(r.FormValue("after"), 10, 64)
	count, _ := strconv.ParseInt(r.FormValue("count"), 10, 64)
	if f.gap > 0 && after > f.gapAfter {
		after = max(f.gapAfter, after-f.gap)
	}
	first := after/f.spacing + 1
	if f.perMilli > 0 {
		at, _ := time.Parse(time.RFC3339, r.FormValue("after"))
		if f.inclusive {
			at = at.Add(-time.Millisecond)
		}
		first, count = max(1, (at.Sub(genesis).Milliseconds()/max(f.stretch, 1)+1)*f.perMilli), pageSize
	}
	last := f.ops
	if at, err := time.Parse(time.RFC3339, r.FormValue("after")); err == nil && f.deaf {
		return ""
	} else if err == nil && f.dated || f.seqless {
		return f.pageByDate(at, count)
	}
	for f.unsequenced > 0 && time.Now().Add(f.clock).Sub(f.made[last]) < f.unsequenced {
		last--
	}
	var lines []string
	for n := first; n <= last && n < first+min(count, f.pageCap); n++ {
		if n != f.hidden {
			lines = append(lines, f.line(n))
		}
	}
	return strings.Join(lines, "\n")
}

// pageByDate looks only at the last page of the operations that publish has added.
func (f *fakeFeed) pageByDate(after time.Time, count int64) string {
	var later []int64
	for n := max(1, f.ops-pageSize); n <= f.ops; n++ {
		if f.made[n].After(after) {
			later = append(later, n)
		}
	}
	slices.SortStableFunc(later, func(a, b int64) int { return f.made[a].Compare(f.made[b]) })
	var lines []string
	for _, n := range later[:min(int64(len(later)), count, f.pageCap)] {
		lines = append(lines, f.line(n))
	}
	return strings.Join(lines, "\n")
}

// replayedOps stand for the week that the reference replays.
const replayedOps = 100_000

func (f *fakeFeed) serveStream(w http.ResponseWriter, r *http.Request) {
	cursor, _ := strconv.ParseInt(r.FormValue("cursor"), 10, 64)
	conn, _, _, err := ws.UpgradeHTTP(r, w)
	if err != nil {
		return
	}
	defer conn.Close()
	var pongs [][]byte
	ended := false
	go func() {
		defer f.change(func() { ended = true })
		for {
			ping, err := wsutil.ReadClientMessage(conn, nil)
			if err != nil {
				return
			}
			f.change(func() {
				time.AfterFunc(f.roundTrip, func() { f.change(func() { pongs = append(pongs, ping[0].Payload) }) })
			})
		}
	}()
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.FormValue("cursor") == "" {
		cursor = f.ops * f.spacing
	}
	if cursor/f.spacing < f.ops-replayedOps {
		closeWith(conn, "OutdatedCursor")
		return
	}
	for sent := cursor / f.spacing; !ended && cmp.Or(f.status, f.streamStatus) == 0; f.changed.Wait() {
		if sent > f.ops {
			closeWith(conn, "FutureCursor")
		} else if f.closing != "" {
			closeWith(conn, f.closing)
		}
		for ; sent < f.ops && !f.halfOpen && !f.stalled && (!f.holds || sent < f.released); sent++ {
			_ = ws.WriteFrame(conn, ws.NewTextFrame([]byte(f.line(sent+1))))
		}
		for ; len(pongs) > 0 && !f.halfOpen; pongs = pongs[1:] {
			_ = ws.WriteFrame(conn, ws.NewPongFrame(pongs[0]))
		}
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
		URLs: []string{server.URL + "/"}, Outbound: outbound.New(outbound.Config{AllowPrivate: true}),
		AllowPrivate: true, Log: slog.New(slog.DiscardHandler),
	})
	require.NoError(tb, err)
	return client
}

// pipes is a listener in memory, which lets a test run on synctest's clock.
type pipes struct {
	conns chan net.Conn
	ctx   context.Context
	close context.CancelFunc
}

func (p *pipes) Accept() (net.Conn, error) { return wait.Receive(p.ctx, p.conns) }
func (p *pipes) Close() error              { p.close(); return nil }
func (p *pipes) Addr() net.Addr            { return &net.TCPAddr{} }

// start serves feeds in memory, in order of preference. Call it within synctest.Test.
func start(t *testing.T, feeds ...*fakeFeed) *Client {
	return startAs(t, "directory", feeds...)
}

func startAs(t *testing.T, name string, feeds ...*fakeFeed) *Client {
	return startWith(t, Config{}, name, feeds...)
}

func startWith(t *testing.T, config Config, name string, feeds ...*fakeFeed) *Client {
	config.Log = slog.New(slog.DiscardHandler)
	listeners := map[string]*pipes{}
	for i, f := range feeds {
		if f.changed == nil {
			f.spacing, f.pageCap, f.changed = max(f.spacing, 1), cmp.Or(f.pageCap, pageSize), sync.NewCond(&f.mu)
		}
		l, server, addr := &pipes{conns: make(chan net.Conn)}, &http.Server{Handler: f, ConnContext: f.numberConn}, fmt.Sprintf("%s%d.test:80", name, i)
		l.ctx, l.close = context.WithCancel(t.Context())
		go server.Serve(l) //nolint:errcheck // it ends with the test
		t.Cleanup(func() { server.Close(); time.Sleep(time.Minute) })
		config.URLs, listeners[addr] = append(config.URLs, "http://"+addr), l
	}
	config.Dial = func(ctx context.Context, _, addr string) (net.Conn, error) {
		near, far := net.Pipe()
		if !wait.Send(listeners[addr].ctx, listeners[addr].conns, far) {
			return nil, net.ErrClosed
		}
		return near, nil
	}
	client, err := New(config)
	require.NoError(t, err)
	return client
}

// reader records what a feed emits and reports.
type reader struct {
	*Feed
	stop context.CancelFunc

	mu       sync.Mutex
	changes  []Change
	cursor   string
	wentBack int
	status   Status
	reported chan struct{}
}

func follow(tb testing.TB, client *Client, cursor string) *reader {
	ctx, stop := context.WithCancel(tb.Context())
	r := &reader{stop: stop, reported: make(chan struct{})}
	r.Feed = client.Follow(ctx, cursor, func(u Update) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.cursor, r.changes = cmp.Or(u.Cursor, r.cursor), append(r.changes, u.Changes...)
		if u.WentBack {
			r.wentBack++
		}
	}, func(status Status) {
		r.mu.Lock()
		defer r.mu.Unlock()
		close(r.reported)
		r.status, r.reported = status, make(chan struct{})
	})
	return r
}

func (r *reader) state() (Status, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.status, r.reported
}

// passes reports whether a round trip that begins after the call ends within a time.
func (r *reader) passes(within time.Duration) bool {
	asked, timeout := time.Now(), time.After(within)
	r.Want(asked)
	for status, reported := r.state(); !status.Covered.After(asked); status, reported = r.state() {
		select {
		case <-reported:
		case <-timeout:
			return false
		}
	}
	return true
}

// sync passes the fence, and returns what has been emitted by then.
func (r *reader) sync(tb testing.TB) (ops []int64, cursor string) {
	tb.Helper()
	require.True(tb, r.passes(time.Minute))
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, change := range r.changes {
		n, _ := strconv.ParseInt(strings.TrimSuffix(change.Identity.Host, ".example"), 10, 64)
		ops = append(ops, n)
	}
	return ops, r.cursor
}

// keepWanting asks for round trips as a busy relay does, and returns the longest wait for one.
func (r *reader) keepWanting(length time.Duration) (longest time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		r.Want(time.Now())
		status, _ := r.state()
		longest = max(longest, time.Since(status.Covered))
	}
	return longest
}

func (r *reader) requireOps(tb testing.TB, first, last int64) {
	tb.Helper()
	ops, _ := r.sync(tb)
	require.Len(tb, ops, int(last-first+1))
	for i, n := range ops {
		require.Equal(tb, first+int64(i), n)
	}
}

// settle returns once the reader is well past its start.
func (r *reader) settle(tb testing.TB) {
	tb.Helper()
	r.sync(tb)
	time.Sleep(12 * time.Second)
	r.sync(tb)
}
