package sequencer

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"driftwood.example/driftwood/test/atptest"
)

// fakeDirectory has a feed that can only be polled. Its fields are used within do.
type fakeDirectory struct {
	url string

	mu        sync.Mutex
	feed      []string
	documents map[string][]byte
	down      bool
	cut       bool // it ends each connection
	feedDown  bool
	noFeed    bool
	age       time.Duration // of the operations that are published
	pageLimit int
	date      func() time.Time // if set, that of its answers
	// A whole page after holdAfter waits until held is closed.
	holdAfter string
	held      chan struct{}
	// beforeAnswer runs once a lookup has read its document or audit log.
	beforeAnswer func()
	lookups      int
	audits       bool // it serves audit logs
	auditsFrom   int  // if set, a cache gives them as they were after so many operations
}

func newFakeDirectory(t *testing.T) *fakeDirectory {
	d := &fakeDirectory{documents: map[string][]byte{}, beforeAnswer: func() {}}
	server := httptest.NewServer(d)
	t.Cleanup(server.Close)
	d.url = server.URL
	return d
}

func (d *fakeDirectory) do(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

// cache makes lookups name a host, whatever the feed says.
func (d *fakeDirectory) cache(a *atptest.Account, host string) {
	d.do(func() { d.documents[a.DID] = a.Document("https://" + host) })
}

func (d *fakeDirectory) publish(a *atptest.Account, host string) {
	d.cache(a, host)
	d.do(func() {
		prev := "null"
		if slices.ContainsFunc(d.feed, func(line string) bool { return strings.Contains(line, a.DID) }) {
			prev = `"earlier"`
		}
		d.feed = append(d.feed, fmt.Sprintf(`{"seq":%d,"did":%q,"createdAt":%q,"operation":{"type":"create","signingKey":%q,"service":"https://%s","prev":%s}}`,
			len(d.feed)+1, a.DID, time.Now().Add(-d.age).Format(time.RFC3339Nano), a.Key, host, prev))
	})
}

func (d *fakeDirectory) tombstone(a *atptest.Account) {
	d.do(func() {
		d.feed = append(d.feed, fmt.Sprintf(`{"seq":%d,"did":%q,"createdAt":%q,"operation":{"type":"plc_tombstone"}}`,
			len(d.feed)+1, a.DID, time.Now().Add(-d.age).Format(time.RFC3339Nano)))
	})
}

func (d *fakeDirectory) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	status, body, wait := http.StatusOK, []byte(nil), func() {}
	d.do(func() {
		if d.cut {
			panic(http.ErrAbortHandler)
		}
		if d.date != nil {
			w.Header()["Date"] = nil
			if date := d.date(); !date.IsZero() {
				w.Header().Set("Date", date.UTC().Format(http.TimeFormat))
			}
		}
		if strings.HasPrefix(r.URL.Path, "/did:") {
			d.lookups++
		}
		switch document := d.documents[r.URL.Path[1:]]; {
		case d.down, d.feedDown && r.URL.Path == "/export":
			status = http.StatusServiceUnavailable
		case r.URL.Path == "/export" && !d.noFeed:
			after, _ := strconv.Atoi(r.FormValue("after"))
			lines := d.feed[min(after, len(d.feed)):]
			body = []byte(strings.Join(lines[:min(len(lines), cmp.Or(d.pageLimit, len(lines)))], "\n"))
			if r.FormValue("after") == d.holdAfter && r.FormValue("count") != "1" {
				wait = func() { <-d.held }
			}
		case d.audits && strings.HasSuffix(r.URL.Path, "/log/audit"):
			did := strings.Split(r.URL.Path, "/")[1]
			lines := slices.DeleteFunc(slices.Clone(d.feed[:cmp.Or(d.auditsFrom, len(d.feed))]), func(line string) bool { return !strings.Contains(line, did) })
			body, wait = []byte("["+strings.Join(lines, ",")+"]"), d.beforeAnswer
		case document == nil:
			status = http.StatusNotFound
		default:
			body, wait = document, d.beforeAnswer
		}
	})
	wait()
	w.WriteHeader(status)
	_, _ = w.Write(body)
}
