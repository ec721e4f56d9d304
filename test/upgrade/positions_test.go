//go:build upgrade

package upgrade

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// The fifth release stored hosts with no cursor: after an import, a dropped backlog and a takedown.
func TestHostsThatHadNoCursor(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var replays atomic.Bool // until then, no survey finds a cursor
	add := func(name string) (a *author, hostname string, surveys *atomic.Int32) {
		host, surveys := harness.NewHost(t), new(atomic.Int32)
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: host.Name})
		server := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "subscribeRepos") && r.URL.Query().Has("cursor") && !replays.Load() {
				surveys.Add(1)
				reply.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			proxy.ServeHTTP(reply, r)
		}))
		t.Cleanup(server.Close)
		address := strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
		return w.newAuthor(name, host, address), strings.TrimPrefix(address, "http://"), surveys
	}
	imported, importedHost, importedSurveys := add("imported")
	dropped, droppedHost, droppedSurveys := add("dropped")
	down, downHost, _ := add("down")
	w.post(dropped, dropped, down, down)

	n := w.startOld(fifth, 1)[0]
	list := filepath.Join(t.TempDir(), "hosts.txt")
	require.NoError(t, os.WriteFile(list, []byte(importedHost), 0o600))
	n.Do(t, "hosts", "import", list)
	n.Do(t, "hosts", "add", droppedHost, downHost)
	n.Do(t, "hosts", "takedown", downHost, "--yes")
	n.Do(t, "hosts", "drop-backlog", droppedHost, "--yes")
	droppedSurveys.Store(0)
	require.Eventually(t, func() bool { return importedSurveys.Load() > 0 && droppedSurveys.Load() > 0 }, harness.Patience, loadInterval)
	n.Stop(t)

	w.post(imported, imported)
	replays.Store(true)
	n.Program = ""
	n.Start(t)
	harness.AwaitHealth(t, n)
	requireUpgraded(t, n)
	require.Contains(t, n.Do(t, "hosts", "restore", downHost), "through seq 2")
	harness.Await(t, func() error {
		if listed := n.Do(t, "hosts", "list", "--status", "offline"); strings.Contains(listed, droppedHost) {
			return errors.New(listed)
		}
		return nil
	})
	w.post(dropped, down)

	feed := harness.Subscribe(t, n.URL, 0)
	for a, commits := range map[*author]int{imported: 2, dropped: 1, down: 1} {
		history := feed.AwaitHead(t, a.DID, a.Head.Commit.String())
		require.Len(t, history.Of(a.DID, harness.Commit), commits, a.DID)
	}
}
