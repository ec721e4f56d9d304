//go:build upgrade

package upgrade

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

const (
	loadInterval           = 10 * time.Millisecond
	bannedDomain, hostRate = "spam.example.com", "987"
)

// world is a directory and hosts, with an account in each state that the relay stores.
type world struct {
	t         *testing.T
	directory *harness.Directory
	hosts     []string
	bucket    *fakebucket.Server // nil if segments stay on the stores
	erased    *author            // redacted, if the first release that ran could do that

	mu      sync.Mutex // for all that the accounts send
	steady  []*author  // each of their events must be relayed once
	banned  *author    // taken down
	stuck   *author    // marked, with parked commits, on a host that answers no question
	missing *atptest.Commit
	mute    atomic.Bool
	muteURL string
	seen    harness.History // the longest feed so far
}

type author struct {
	*atptest.Account
	host *harness.Host
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, directory: harness.NewDirectory(t)}
	for i := range 4 {
		host := harness.NewHost(t)
		w.steady = append(w.steady, w.newAuthor(fmt.Sprint("steady", i), host, host.URL))
	}
	w.banned = w.newAuthor("banned", w.steady[0].host, w.steady[0].host.URL)
	host := harness.NewHost(t)
	w.muteURL = w.mutable(host)
	w.stuck = w.newAuthor("stuck", host, w.muteURL)
	return w
}

func (w *world) withBucket() *world {
	w.bucket = fakebucket.Start(w.t)
	w.bucket.KeepVersions(w.t)
	return w
}

func (w *world) newAuthor(name string, host *harness.Host, url string) *author {
	a := &author{atptest.NewAccount(name), host}
	w.directory.Publish(a.DID, a.Document(url))
	w.hosts = append(w.hosts, strings.TrimPrefix(url, "http://"))
	return a
}

// mutable returns an address for a host at which only its stream works while w.mute is set.
func (w *world) mutable(host *harness.Host) string {
	target, err := url.Parse(host.URL)
	require.NoError(w.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		if w.mute.Load() && !strings.HasSuffix(r.URL.Path, "subscribeRepos") {
			reply.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(reply, r)
	}))
	w.t.Cleanup(server.Close)
	return strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
}

func (a *author) nextSeq() int64 { return a.host.Sent().Last().Seq + 1 }

func (w *world) post(authors ...*author) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, a := range authors {
		a.host.Send(w.t, a.Post().Frame(a.nextSeq()), nil)
	}
}

// fill leaves takedowns, marks, parked commits, many order records and, from the second release on, settings, a redaction and segments.
func (w *world) fill(r *release, all ...*harness.Node) {
	n := all[0]
	w.post(w.steady...)
	w.post(w.banned, w.stuck)
	for _, host := range slices.Compact(slices.Sorted(slices.Values(w.hosts))) {
		require.NoError(w.t, n.RequestCrawl(w.t.Context(), host))
	}
	if r != first {
		w.erased = w.newAuthor("erased", w.banned.host, w.banned.host.URL)
		w.post(w.erased)
		harness.Follow(w.t, n.URL, 0).AwaitHead(w.t, w.erased.DID, w.erased.Head.Commit.String())
		n.Do(w.t, "accounts", "redact", w.erased.DID, "--yes")
		n.Do(w.t, "domains", "ban", bannedDomain)
		n.Do(w.t, "hosts", "limit", w.steady[2].host.Name, "--rate", hostRate)
		for _, n := range all { // those releases drop the parked commits in any extent that was open at a redaction
			restartAs(w.t, n, r.program)
		}
	}
	w.flow(n)
	harness.Follow(w.t, n.URL, 0).AwaitHead(w.t, w.stuck.DID, w.stuck.Head.Commit.String())
	harness.Follow(w.t, n.URL, 0).AwaitHead(w.t, w.banned.DID, w.banned.Head.Commit.String())
	n.Do(w.t, "accounts", "takedown", w.banned.DID)

	w.mute.Store(true)
	w.missing = w.stuck.Post()
	w.post(w.stuck, w.stuck)
	w.addRecords(n, sealingAfter)
	w.flow(n)
	if r != first {
		w.awaitRewrite(n)
	}
}

// addRecords takes accounts down and restores them, since each announcement has an order record to itself.
func (w *world) addRecords(n *harness.Node, count int) {
	const accounts = 32
	var calls errgroup.Group
	for i := range accounts {
		a := w.newAuthor(fmt.Sprint("filler", i), w.banned.host, w.banned.host.URL)
		w.post(a)
		n.AwaitCursor(w.t, a.host.URL, a.host.Sent().Last().Seq)
		calls.Go(func() error {
			for range count / accounts / 2 {
				for _, down := range []bool{true, false} {
					if err := n.TakeDown(w.t.Context(), a.DID, down); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	require.NoError(w.t, calls.Wait())
}

// load has the steady accounts write until the function that it returns is called.
func (w *world) load() (stop func()) {
	stopped := make(chan struct{})
	var writing sync.WaitGroup
	writing.Go(func() {
		for round := 0; ; round++ {
			select {
			case <-stopped:
				return
			case <-time.After(loadInterval):
				w.post(w.steady[round%len(w.steady)])
			}
		}
	})
	stop = sync.OnceFunc(func() { close(stopped); writing.Wait() })
	w.t.Cleanup(stop)
	return stop
}

// flow has each steady account send each kind of event. Every node must then replay
// all that any has served before, and just what the hosts have sent.
func (w *world) flow(nodes ...*harness.Node) {
	w.t.Helper()
	w.mu.Lock()
	sent := map[string]harness.History{}
	for _, a := range w.steady {
		a.host.Send(w.t, a.IdentityFrame(a.nextSeq(), fmt.Sprint("name", a.nextSeq(), ".test")), nil)
		a.host.Send(w.t, a.Commit(a.NewPosts(3)...).Frame(a.nextSeq()), nil)
		sent[a.DID] = a.host.Sent().Of(a.DID)
	}
	w.mu.Unlock()

	harness.AwaitHealth(w.t, nodes...)
	feed := harness.Follow(w.t, nodes[0].URL, 0)
	for did, events := range sent {
		history := feed.Await(w.t, "the events of "+did, func(h harness.History) bool {
			return len(h) >= len(w.seen) && len(h.Of(did)) >= len(events)
		})
		for i, e := range history.Of(did)[:len(events)] {
			require.Equal(w.t, events[i].Content, e.Content, "seq %d", e.Seq)
		}
	}
	history := feed.History()
	require.NoError(w.t, history.Check())
	for i, e := range w.seen {
		require.Equal(w.t, e.Frame, history[i].Frame, "%v is now %v", e, history[i])
	}
	w.seen = history
	for _, n := range nodes[1:] {
		replay := harness.Follow(w.t, n.URL, 0).Await(w.t, "the replay", func(h harness.History) bool { return len(h) >= len(history) })
		for i, e := range history {
			require.Equal(w.t, e.Frame, replay[i].Frame, "%s replays %v as %v", n.URL, e, replay[i])
		}
	}
}

// moderate takes a new account down and restores it. It misses a commit meanwhile, and so is resynced.
func (w *world) moderate(n *harness.Node, name string) {
	w.t.Helper()
	host := w.steady[1].host
	a := w.newAuthor(name, host, host.URL)
	post := func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		host.Send(w.t, a.Post().Frame(a.nextSeq()), a.Export(0))
	}
	from := w.seen.Last().Seq
	feed := harness.Follow(w.t, n.URL, from)
	post()
	feed.AwaitHead(w.t, a.DID, a.Head.Commit.String())
	n.Do(w.t, "accounts", "takedown", a.DID)
	feed.AwaitStatus(w.t, a.DID, "takendown")
	post()
	n.AwaitCursor(w.t, host.URL, host.Sent().Last().Seq)
	n.Do(w.t, "accounts", "restore", a.DID)
	harness.Follow(w.t, n.URL, from).AwaitHead(w.t, a.DID, a.Head.Commit.String())
}

// park has a new account of the mute host skip a commit. The function that it returns sends that one, and checks the chain.
func (w *world) park(n *harness.Node, name string) (release func(*harness.Node)) {
	a := &author{atptest.NewAccount(name), w.stuck.host}
	w.directory.Publish(a.DID, a.Document(w.muteURL))
	feed := harness.Follow(w.t, n.URL, w.seen.Last().Seq)
	w.post(a)
	feed.AwaitHead(w.t, a.DID, a.Head.Commit.String())
	missing := a.Post()
	w.post(a, a)
	n.AwaitCursor(w.t, w.muteURL, a.host.Sent().Last().Seq)
	return func(n *harness.Node) {
		a.host.Send(w.t, missing.Frame(a.nextSeq()), nil)
		history := harness.Follow(w.t, n.URL, 0).AwaitHead(w.t, a.DID, a.Head.Commit.String())
		require.Len(w.t, history.Of(a.DID, harness.Commit), 4, "the parked commits follow the missing one")
	}
}

// requireStateLives checks that what fill left still has its effect.
func (w *world) requireStateLives(nodes ...*harness.Node) {
	n := nodes[0]
	require.Contains(w.t, n.Do(w.t, "accounts", "takedowns"), w.banned.DID)
	require.Positive(w.t, status(w.t, n).Marked)
	w.post(w.banned)
	if w.erased != nil {
		w.post(w.erased)
		require.Contains(w.t, n.Do(w.t, "accounts", "redactions"), w.erased.DID)
		require.Contains(w.t, n.Do(w.t, "domains", "list"), bannedDomain)
		require.Contains(w.t, n.Do(w.t, "hosts", "limits"), hostRate)
	}
	feed := harness.Follow(w.t, n.URL, w.seen.Last().Seq)
	w.stuck.host.Send(w.t, w.missing.Frame(w.stuck.nextSeq()), nil)
	feed.AwaitHead(w.t, w.stuck.DID, w.stuck.Head.Commit.String())
	w.flow(nodes...)
	require.Len(w.t, w.seen.Of(w.stuck.DID, harness.Commit), 4, "the parked commits follow the missing one")
	require.Len(w.t, w.seen.Of(w.banned.DID, harness.Commit), 1, "no commit follows the takedown")
	if w.erased != nil {
		require.Empty(w.t, w.seen.Of(w.erased.DID, harness.Commit))
	}
}
