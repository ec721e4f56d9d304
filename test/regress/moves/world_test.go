//go:build regress

// Package moves stages accounts that have a past, beside a relay with default flags.
package moves

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const day, year = 24 * time.Hour, 365 * 24 * time.Hour

const otherHost = "http://localhost:1"

// directory has audit logs and a change feed.
type directory struct {
	url    string
	noFeed bool

	mu   sync.Mutex
	feed []operation
	logs map[string][]operation
}

type operation struct {
	*account
	hostURL string
	at      time.Time
	amends  bool
}

func newDirectory(t *testing.T) *directory {
	d := &directory{logs: map[string][]operation{}}
	server := httptest.NewServer(d)
	t.Cleanup(server.Close)
	d.url = server.URL
	return d
}

// publish names an account's host, as of so long ago.
func (d *directory) publish(a *account, hostURL string, ago time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	op := operation{a, hostURL, time.Now().Add(-ago), d.logs[a.DID] != nil}
	d.feed, d.logs[a.DID] = append(d.feed, op), append(d.logs[a.DID], op)
}

func lines(ops []operation, firstSeq int) (lines []string) {
	for i, op := range ops {
		prev := ""
		if op.amends {
			prev = "earlier"
		}
		lines = append(lines, fmt.Sprintf(`{"seq":%d,"did":%q,"createdAt":%q,"operation":{"type":"create","signingKey":%q,"service":%q,"prev":%q}}`,
			firstSeq+i, op.DID, op.at.Format(time.RFC3339Nano), op.Key, op.hostURL, prev))
	}
	return lines
}

func (d *directory) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch did, audit := strings.CutSuffix(r.URL.Path[1:], "/log/audit"); {
	case did == "export" && !d.noFeed:
		after, _ := strconv.Atoi(r.FormValue("after"))
		count, _ := strconv.Atoi(r.FormValue("count"))
		fmt.Fprint(w, strings.Join(lines(d.feed[min(after, len(d.feed)):min(after+count, len(d.feed))], after+1), "\n"))
	case d.logs[did] == nil:
		http.NotFound(w, r)
	case audit:
		fmt.Fprintf(w, "[%s]", strings.Join(lines(d.logs[did], 1), ","))
	default:
		last := d.logs[did][len(d.logs[did])-1]
		_, _ = w.Write(last.Document(last.hostURL))
	}
}

// world is a directory and a host, and in time a relay.
type world struct {
	*directory
	t     *testing.T
	host  *host
	relay *harness.Node
	feed  *harness.Feed
	// ago dates what accounts send.
	ago time.Duration

	read    int
	stories map[string][]string
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	return &world{directory: newDirectory(t), t: t, host: newHost(t), stories: map[string][]string{}}
}

// start leaves it to the test to add the host.
func (w *world) start(flags ...string) {
	slices.SortStableFunc(w.directory.feed, func(a, b operation) int { return a.at.Compare(b.at) })
	w.relay = harness.NewNode(w.t, w.url)
	w.relay.Env, w.relay.Flags = append(w.relay.Env, "DRIFTWOOD_PLC_UNLIMITED=false"), flags
	w.relay.Start(w.t)
	harness.AwaitHealth(w.t, w.relay)
	w.feed = harness.Follow(w.t, w.relay.URL, 0)
}

func (w *world) addHost() { w.relay.Do(w.t, "hosts", "add", w.host.Name) }

// past says when an account came to its host, and whether it had been there before. One that was made there has the zero value.
type past struct {
	moved    time.Duration
	returned bool
}

type account struct {
	*atptest.Account
	w *world
	// sent is the story of its events.
	sent []string
}

func (w *world) account(name string, p past) *account {
	a := &account{Account: atptest.NewAccount(name), w: w}
	a.Now = func() time.Time { return time.Now().Add(-w.ago) }
	if p.returned || p.moved == 0 {
		w.publish(a, w.host.URL, 3*year)
	}
	if p.moved != 0 {
		w.publish(a, otherHost, 2*year)
		w.publish(a, w.host.URL, p.moved)
	}
	return a
}

func (w *world) accounts(count int, p past) []*account {
	accounts := make([]*account, count)
	for i := range accounts {
		accounts[i] = w.account(fmt.Sprint(p, i), p)
	}
	return accounts
}

func (a *account) send(numbered func(seq int64) []byte) {
	a.sent = append(a.sent, word(a.w.host.send(a.w.t, a, numbered)))
}

func (a *account) post() { a.send(a.Post().Frame) }

func (a *account) setStatus(status string) {
	a.send(func(seq int64) []byte { return a.AccountFrame(seq, status == "", status) })
}

func (a *account) setHandle(handle string) {
	a.send(func(seq int64) []byte { return a.IdentityFrame(seq, handle) })
}

func word(e harness.Event) string {
	switch {
	case e.Type != harness.Account:
		return e.Type + " " + e.Rev + e.Handle
	case e.Active:
		return "active " + e.Status
	}
	return "inactive " + e.Status
}

// story is what consumers have got of an account so far.
func (a *account) story() []string {
	w := a.w
	history := w.feed.History()
	for _, e := range history[w.read:] {
		w.stories[e.DID] = append(w.stories[e.DID], word(e))
	}
	w.read = len(history)
	return w.stories[a.DID]
}

// requireAsSent waits until consumers have each account's last event, and demands that they have just what its host has sent.
func (w *world) requireAsSent(patience time.Duration, accounts ...*account) {
	w.t.Helper()
	end := time.Now().Add(patience)
	for _, a := range accounts {
		for len(a.story()) < len(a.sent) && time.Now().Before(end) {
			time.Sleep(100 * time.Millisecond)
		}
	}
	time.Sleep(time.Second)
	for _, a := range accounts {
		require.Equal(w.t, a.sent, a.story(), a.DID)
	}
}
