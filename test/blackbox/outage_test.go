package blackbox

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestWithoutTheDirectoryTheFeedWaitsAndHistoryIsServed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var cut atomic.Bool
	// The feed has a server of its own, and lookups go past a dead one.
	feed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case cut.Load():
			http.Error(w, "no route", http.StatusBadGateway)
		case r.URL.Path != "/export":
			http.NotFound(w, r)
		case r.FormValue("after") == "0":
			fmt.Fprint(w, `{"seq":1,"did":"did:plc:other","createdAt":"2024-01-01T00:00:00Z"}`)
		}
	}))
	t.Cleanup(feed.Close)
	dead := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	t.Cleanup(dead.Close)
	n := harness.StartRelay(t, dead.URL+","+w.directory.URL, 1, "--plc-feed-url", feed.URL)[0]
	w.announce(n)
	before := w.flow(n)
	live := harness.Subscribe(t, n.URL, 0)

	cut.Store(true)
	w.post()
	harness.Await(t, func() error {
		answer, err := http.Get(n.URL + "/xrpc/_health")
		require.NoError(t, err)
		defer answer.Body.Close()
		require.Equal(t, http.StatusOK, answer.StatusCode)
		if body, _ := io.ReadAll(answer.Body); !strings.Contains(string(body), "the feed waits for the directory") {
			return fmt.Errorf("health says %s", body)
		}
		return nil
	})
	harness.RequireReplay(t, before, n)
	require.Contains(t, n.Do(t, "cluster", "status"), "502")
	require.LessOrEqual(t, len(live.History()), len(before))

	cut.Store(false)
	for _, a := range w.authors {
		live.AwaitHead(t, a.DID, a.Head.Commit.String())
	}
	w.flow(n)
}
