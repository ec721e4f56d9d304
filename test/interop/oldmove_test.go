//go:build interop

package interop

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// backdated serves the reference directory with no change feed, and with audit logs from 2020.
func backdated(t *testing.T, directoryURL string) string {
	target, err := url.Parse(directoryURL)
	require.NoError(t, err)
	proxy, year := httputil.NewSingleHostReverseProxy(target), regexp.MustCompile(`"createdAt":"\d{4}`)
	proxy.ModifyResponse = func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(year.ReplaceAll(body, []byte(`"createdAt":"2020`))))
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("/", proxy)
	mux.Handle("/export", http.NotFoundHandler())
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestANewRelayReadsTheBacklogOfAnAccountThatHasMoved(t *testing.T) {
	n := startNetwork(t, 1)
	s := n.createAccount(t, n.hosts[0], "mover").migrate(n.hosts[1])
	before := len(s.sent(s.post("first")))
	s.post("second")
	s.setTakedown(true)
	s.setTakedown(false)
	s.post("third")
	s.deactivate()
	sent := s.host.feed.AwaitStatus(t, s.DID, "deactivated").Of(s.DID)[before:].Contents()

	read := func(t *testing.T, directoryURL string) []harness.Content {
		relay := harness.NewNode(t, directoryURL)
		relay.Env = append(relay.Env, "DRIFTWOOD_PLC_UNLIMITED=false")
		relay.Start(t)
		harness.AwaitHealth(t, relay)
		feed := harness.Subscribe(t, relay.URL, 0)
		relay.Do(t, "hosts", "add", strings.TrimPrefix(s.host.url, "http://"))
		require.Eventually(t, func() bool { return feed.History().Last().Status == "deactivated" }, 2*time.Minute, 100*time.Millisecond)
		return feed.History().Contents()
	}
	t.Run("years ago", func(t *testing.T) {
		got := read(t, backdated(t, n.directoryURL))
		require.Equal(t, sent, got[max(len(got)-len(sent), 0):])
	})
	t.Run("just now", func(t *testing.T) {
		inDoubt := func(c harness.Content) bool { return c.HasHead() || c.Status == "takendown" }
		require.False(t, slices.ContainsFunc(read(t, n.directoryURL), inDoubt))
	})
}
