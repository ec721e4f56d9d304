//go:build regress

package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// directory has a change feed that can only be polled.
type directory struct {
	url   string
	began time.Time
	polls atomic.Int64

	mu  sync.Mutex
	ops []operation
}

type operation struct {
	*atptest.Account
	host *harness.Host
	at   time.Time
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
	d.ops = append(d.ops, operation{a, host, time.Now()})
}

func (op operation) line(seq int) string {
	return fmt.Sprintf(`{"seq":%d,"did":%q,"createdAt":%q,"operation":{"type":"create","signingKey":%q,"service":%q}}`,
		seq, op.DID, op.at.Format(time.RFC3339Nano), op.Key, op.host.URL)
}

func (d *directory) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.URL.Path == "/export" {
		d.polls.Add(1)
		for after, _ := strconv.Atoi(r.FormValue("after")); after < len(d.ops); after++ {
			fmt.Fprintln(w, d.ops[after].line(after+1))
		}
		return
	}
	var document []byte
	for _, op := range d.ops {
		if op.DID == strings.TrimPrefix(r.URL.Path, "/") {
			document = op.Document(op.host.URL)
		}
	}
	if document == nil {
		w.WriteHeader(http.StatusNotFound)
	}
	_, _ = w.Write(document)
}
