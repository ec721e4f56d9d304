package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/outside/outbound"
)

// crawlRig knows hosts whose names start with "known", and bans those that start with "banned".
type crawlRig struct {
	*rig
	mu     sync.Mutex
	crawls []control.Crawl
	asked  atomic.Int64
}

func newCrawlRig(t *testing.T, changes ...func(*api.Config)) *crawlRig {
	r := &crawlRig{rig: newRig(t, changes...)}
	lead(r.rig, control.Admissible, func(name string) (none control.None, err error) {
		r.asked.Add(1)
		if strings.HasPrefix(name, "banned") {
			err = control.ErrHostBanned
		}
		return none, err
	})
	lead(r.rig, control.GetHost, func(name string) (host control.HostInfo, err error) {
		if !strings.HasPrefix(name, "known") {
			err = control.ErrNotFound
		}
		return host, err
	})
	lead(r.rig, control.CrawlHosts, func(c control.Crawl) (control.Crawled, error) {
		if strings.HasPrefix(c.Names[0], "banned") {
			return control.Crawled{}, control.ErrHostBanned
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.crawls = append(r.crawls, c)
		return control.Crawled{}, nil
	})
	return r
}

func (r *crawlRig) request(host string, options ...option) *httptest.ResponseRecorder {
	return r.post(syncAPI+"requestCrawl", fmt.Sprintf(`{"hostname":%q}`, host), options...)
}

func allowPrivate(c *api.Config) {
	c.AllowPrivate, c.Outbound = true, outbound.New(outbound.Config{AllowPrivate: true})
}

func serveHost(t *testing.T, server string, status int) string {
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Server", server)
		w.WriteHeader(status)
		fmt.Fprint(w, `{"did":"did:web:pds.example.com"}`)
	}))
	t.Cleanup(host.Close)
	return host.Listener.Addr().String()
}

func TestOnlyHostsOfAccountsAreAdmitted(t *testing.T) {
	r, good := newCrawlRig(t, allowPrivate), serveHost(t, "pds", 200)
	require.Contains(t, requireError(t, 400, "InvalidRequest", r.request(serveHost(t, "atproto-relay", 200))), "is a relay")
	require.Contains(t, requireError(t, 400, "InvalidRequest", r.request(serveHost(t, "pds", 404))), "status 404")
	requireError(t, 400, "HostBanned", r.request("banned.example.com"))
	requireError(t, 400, "InvalidRequest", r.post(syncAPI+"requestCrawl", "hostname=x"))
	requireError(t, 413, "PayloadTooLarge", r.request(strings.Repeat("x", 5000)))
	require.Empty(t, r.crawls)

	answer := r.request(" HTTP://" + good + "/")
	require.Equal(t, []any{200, ""}, []any{answer.Code, answer.Body.String()})
	require.Equal(t, []control.Crawl{{Names: []string{good}}}, r.crawls)
}

func TestFloodOfNewHostsLeavesOthersTheirShare(t *testing.T) {
	r := newCrawlRig(t)
	for i := range 20 {
		message := requireError(t, 400, "InvalidRequest", r.request(fmt.Sprintf("new%d.example.com", i), from("192.0.2.1")))
		require.NotContains(t, message, "10.1.2.3", "a stranger learns nothing of the inside")
	}
	requireError(t, 429, "RateLimitExceeded", r.request("new.example.com", from("192.0.2.1"), header("X-Forwarded-For", "192.0.2.9")))
	requireError(t, 400, "InvalidRequest", r.request("new.example.com", from("192.0.2.2")))

	refused := 0
	for i := range 400 {
		if r.request(fmt.Sprintf("more%d.example.com", i), from(fmt.Sprintf("2001:db8:%d::1", i))).Code == http.StatusTooManyRequests {
			refused++
		}
	}
	require.Greater(t, refused, 100)
	require.Equal(t, 200, r.request("known.example.com", from("192.0.2.1")).Code)
}

func TestLocalTestsAreNotLimited(t *testing.T) {
	r := newCrawlRig(t, allowPrivate)
	for range 300 {
		require.Equal(t, 200, r.request("known.example.com", from("127.0.0.1")).Code)
	}
	limited := newCrawlRig(t)
	for range 50 {
		limited.request("known.example.com", from("127.0.0.1"))
	}
	require.Less(t, len(limited.crawls), 20)
}

func TestOperatorsRequestsKeepTheirOwnAnswers(t *testing.T) {
	r := newCrawlRig(t)
	require.Equal(t, 200, r.post("/admin/pds/requestCrawl", `{"hostname":"new.example.com"}`, asAdmin).Code)
	requireError(t, 400, "HostBanned", r.post("/admin/pds/requestCrawl", `{"hostname":"banned.example.com"}`, asAdmin))
	require.Equal(t, []control.Crawl{{Names: []string{"new.example.com"}, ByOperator: true}}, r.crawls)
}
