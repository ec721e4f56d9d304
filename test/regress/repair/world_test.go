//go:build regress

// Package repair stages hosts whose streams run late, stall or lose events, and whose calls fail or trail.
package repair

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/network/socket"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// host has a stream of its own, and leaves the other calls to a harness.Lister.
type host struct {
	URL, Name string
	calls     *harness.Lister

	mu      sync.Mutex
	log     []logged // by seq - 1; a seq with no frame is left out
	late    time.Duration
	dials   int
	open    int
	stalled int // so many of the first connections bring nothing more
	cut     int // so many of the first connections are ended
	// It takes a cursor beyond its newest event in silence.
	neverFuture  bool
	saysOutdated bool // for a cursor below expired
	// Nothing from this seq on is replayed, but for what is logged while a connection is open.
	pausesAt int
	expired  int // so many of the first events are not replayed
	replaced map[string]http.HandlerFunc
	wakers   socket.Wakers
}

type logged struct {
	frame []byte
	due   time.Time
}

func newHost(t *testing.T) *host {
	h := &host{calls: harness.NewLister(t), replaced: map[string]http.HandlerFunc{}}
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	h.URL = strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	h.Name = strings.TrimPrefix(h.URL, "http://")
	return h
}

func (h *host) change(edit func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	edit()
	h.wakers.Wake()
}

// replace answers a method, such as "getRepo", in another way. With nil it is honest again.
func (h *host) replace(method string, with http.HandlerFunc) {
	h.change(func() { h.replaced["."+method] = with })
}

func (h *host) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var serve http.HandlerFunc
	h.change(func() { serve = h.replaced[path.Ext(r.URL.Path)] })
	if serve == nil {
		serve = h.honest
	}
	serve(w, r)
}

func (h *host) honest(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") == "" {
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: h.calls.Name}).ServeHTTP(w, r)
		return
	}
	var stream socket.Stream
	var dial, next, opened int
	h.change(func() {
		h.dials, h.open = h.dials+1, h.open+1
		stream.Wake, dial = h.wakers.Add(), h.dials
		for next < len(h.log) && time.Now().After(h.log[next].due) {
			next++
		}
	})
	defer h.change(func() { h.open-- })
	opened = next
	var future, outdated bool
	if cursor, err := strconv.Atoi(r.FormValue("cursor")); err == nil {
		h.change(func() { outdated = h.saysOutdated && cursor < h.expired })
		h.change(func() { next, future = max(cursor, h.expired), cursor > len(h.log) && !h.neverFuture })
	}
	stream.Fill = func(batch *socket.Batch) socket.Step {
		h.mu.Lock()
		defer h.mu.Unlock()
		if outdated {
			outdated = false
			batch.Add(ws.OpBinary, frame.Info("OutdatedCursor"))
		}
		if future {
			batch.Add(ws.OpBinary, frame.Error("FutureCursor"))
		}
		if dial <= h.cut || future {
			return socket.End
		}
		paused := func() bool { return h.pausesAt > 0 && next+1 >= h.pausesAt && next < opened }
		for ; dial > h.stalled && !paused() && next < len(h.log) && !time.Now().Before(h.log[next].due); next++ {
			if h.log[next].frame != nil {
				batch.Add(ws.OpBinary, h.log[next].frame)
			}
		}
		return socket.Continue
	}
	stream.Serve(w, r)
}

// stream logs its frames at once: no connection opens between them.
func (h *host) stream(frames ...func(seq int64) []byte) {
	h.change(func() {
		for _, numbered := range frames {
			h.log = append(h.log, logged{numbered(int64(len(h.log) + 1)), time.Now().Add(h.late)})
		}
		time.AfterFunc(h.late, func() { h.change(func() {}) })
	})
}

func (h *host) awaitDials(t *testing.T, count int) {
	require.Eventually(t, func() (ok bool) {
		h.change(func() { ok = h.dials >= count })
		return ok
	}, harness.Patience, 10*time.Millisecond)
}

func (h *host) awaitHangUp(t *testing.T) {
	require.Eventually(t, func() (ok bool) {
		h.change(func() { ok = h.open == 0 })
		return ok
	}, harness.Patience, 10*time.Millisecond)
}

// world is a lone relay and one host.
type world struct {
	t         *testing.T
	directory *harness.Directory
	host      *host
	relay     *harness.Node
	flags     []string
	feed      *harness.Feed
}

// newRelay leaves it to the test to add the host.
func newRelay(t *testing.T, flags ...string) *world {
	t.Parallel()
	w := &world{t: t, directory: harness.NewDirectory(t), host: newHost(t), flags: flags}
	w.directory.NoLogs.Store(true)
	w.relay = harness.StartRelay(t, w.directory.URL, 1, flags...)[0]
	w.feed = harness.Subscribe(t, w.relay.URL, 0)
	return w
}

func newWorld(t *testing.T, flags ...string) *world {
	w := newRelay(t, flags...)
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	return w
}

func (w *world) restart(meanwhile func()) {
	w.relay.Stop(w.t)
	meanwhile()
	w.relay.Start(w.t, w.flags...)
	harness.AwaitHealth(w.t, w.relay)
	w.feed = harness.Subscribe(w.t, w.relay.URL, 0)
}

type account struct {
	*atptest.Account
	*world
}

func (w *world) account(name string) account {
	a := account{atptest.NewAccount(name), w}
	w.directory.Publish(a.DID, a.Document(w.host.URL))
	return a
}

// known returns an account whose first commit has been relayed.
func (w *world) known(name string) account {
	a := w.account(name)
	a.post(1)
	a.require("commit")
	return a
}

// logged is known for an account whose audit log shows that it has never moved, so that none of its commits waits for a head.
func (w *world) logged(name string) account {
	w.directory.NoLogs.Store(false)
	return w.known(name)
}

// write makes a commit that only the host's calls show.
func (a account) write() *atptest.Commit {
	commit := a.Post()
	a.host.calls.Omit(a.t, commit.Frame(1), a.Export(0))
	return commit
}

func (a account) post(commits int) {
	for range commits {
		a.host.stream(a.write().Frame)
	}
}

func (a account) statusFrame(status string) func(int64) []byte {
	return func(seq int64) []byte { return a.AccountFrame(seq, status == "", status) }
}

// setStatus changes only what the host's calls show.
func (a account) setStatus(status string) { a.host.calls.Omit(a.t, a.statusFrame(status)(1), nil) }

func (a account) sendStatus(status string) {
	a.setStatus(status)
	a.host.stream(a.statusFrame(status))
}

// require waits for as many of the account's events as a story has words, and compares them. An #account is told by its status.
func (a account) require(story string) {
	a.t.Helper()
	want := strings.Fields(story)
	history := a.feed.Await(a.t, story, func(h harness.History) bool {
		return len(h.Of(a.DID)) >= len(want) || len(h.Of(a.DID, harness.Sync)) > strings.Count(story, "sync")
	})
	var got []string
	for _, e := range history.Of(a.DID) {
		switch {
		case e.Type != harness.Account:
			got = append(got, e.Type[1:])
		case e.Active && e.Status != "":
			got = append(got, "active:"+e.Status)
		case e.Active:
			got = append(got, "active")
		default:
			got = append(got, "inactive:"+e.Status)
		}
	}
	require.Equal(a.t, want, got)
	require.NoError(a.t, history.Check())
}

func commits(count int) string { return strings.Repeat(" commit ", count) }
