//go:build regress

package directory

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// directory has a change feed that can only be polled.
type directory struct {
	url            string
	began          time.Time
	trails         atomic.Int64 // how long the feed takes to show an operation
	polls, lookups atomic.Int64
	pageLength     atomic.Int64 // if set, pages end there
	down, noAudits atomic.Bool
	auditsFail     atomic.Bool

	mu  sync.Mutex
	ops []operation
}

type operation struct {
	*atptest.Account
	host *harness.Host
	at   time.Time
	prev string // empty for an account's first
	// A removed one is nowhere, and an uncached one only in the feed.
	removed, uncached bool
	overruled         bool
}

func newDirectory(t *testing.T) *directory {
	d := &directory{began: time.Now()}
	server := httptest.NewServer(d)
	t.Cleanup(server.Close)
	d.url = server.URL
	return d
}

func (d *directory) publish(a *atptest.Account, host *harness.Host) {
	d.mu.Lock()
	defer d.mu.Unlock()
	op := operation{Account: a, host: host, at: time.Now()}
	if slices.ContainsFunc(d.ops, func(earlier operation) bool { return earlier.DID == a.DID }) {
		op.prev = "earlier"
	}
	d.ops = append(d.ops, op)
}

func (op operation) line(seq int) string {
	return fmt.Sprintf(`{"seq":%d,"did":%q,"createdAt":%q,"nullified":%t,"operation":{"type":"create","signingKey":%q,"service":%q,"prev":%q}}`,
		seq, op.DID, op.at.Format(time.RFC3339Nano), op.overruled, op.Key, op.host.URL, op.prev)
}

func (d *directory) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.down.Load() {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if r.URL.Path == "/export" {
		d.polls.Add(1)
		after, _ := strconv.Atoi(r.FormValue("after"))
		count, _ := strconv.ParseInt(r.FormValue("count"), 10, 64)
		for left := min(count, cmp.Or(d.pageLength.Load(), count)); left > 0 && after < len(d.ops) && time.Since(d.ops[after].at) >= time.Duration(d.trails.Load()); after++ {
			if !d.ops[after].removed {
				fmt.Fprintln(w, d.ops[after].line(after+1))
				left--
			}
		}
		return
	}
	d.lookups.Add(1)
	did, audit := strings.CutSuffix(r.URL.Path[1:], "/log/audit")
	var document []byte
	var log []string
	for i, op := range d.ops {
		if op.DID == did && !op.removed && !op.uncached {
			document, log = op.Document(op.host.URL), append(log, op.line(i+1))
		}
	}
	switch {
	case document == nil, audit && d.noAudits.Load():
		w.WriteHeader(http.StatusNotFound)
	case audit && d.auditsFail.Load():
		w.WriteHeader(http.StatusInternalServerError)
	case audit:
		fmt.Fprintf(w, "[%s]", strings.Join(log, ","))
	default:
		_, _ = w.Write(document)
	}
}

func (d *directory) editLastOf(a *atptest.Account, edit func(*operation)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, op := range slices.Backward(d.ops) {
		if op.DID == a.DID {
			edit(&d.ops[i])
			return
		}
	}
}

func (d *directory) loseLastOperation() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ops = d.ops[:len(d.ops)-1]
}

// world is a relay that reads two hosts, and a directory that has had one operation.
type world struct {
	*directory
	t           *testing.T
	home, other *harness.Host
	nodes       []*harness.Node
}

// Its elders were made a day before the relay began.
func newWorld(t *testing.T, nodes int, elders ...*atptest.Account) *world {
	t.Parallel()
	w := &world{directory: newDirectory(t), t: t, home: harness.NewHost(t), other: harness.NewHost(t)}
	for _, a := range elders {
		w.publish(a.Fork(), w.home)
		w.editLastOf(a, func(op *operation) { op.at = op.at.Add(-25 * time.Hour) })
	}
	w.publish(atptest.NewAccount("first"), w.home)
	w.nodes = harness.StartRelay(t, w.url, nodes)
	for _, host := range []*harness.Host{w.home, w.other} {
		require.NoError(t, w.nodes[0].RequestCrawl(t.Context(), host.Name))
	}
	return w
}

func (w *world) post(a *atptest.Account, host *harness.Host) harness.Event {
	commit := a.Post()
	return host.Send(w.t, commit.Frame(host.Sent().Last().Seq+1), a.Export(0))
}

// requireCommits waits for the last of an account's commits, and demands that consumers have got just those.
func (w *world) requireCommits(did string, want ...harness.Event) {
	w.t.Helper()
	got := harness.Follow(w.t, w.nodes[0].URL, 0).AwaitHead(w.t, did, want[len(want)-1].Head.CID).Of(did, harness.Commit, harness.Sync)
	require.Len(w.t, got, len(want))
	for i := range want {
		require.Equal(w.t, want[i].Content, got[i].Content)
	}
}

func (w *world) awaitHead(a *atptest.Account, last harness.Event) {
	w.t.Helper()
	harness.Follow(w.t, w.nodes[0].URL, 0).AwaitHead(w.t, a.DID, last.Head.CID)
}
