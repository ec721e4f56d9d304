//go:build upgrade

package upgrade

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// The eighth release has asked the host, and has kept no record of its answer.
func TestNoKeptRowComesBackOnceTheHostHasNamedALaterHeadToTheEighthRelease(t *testing.T) {
	t.Parallel()
	directory, host := harness.NewDirectory(t), harness.NewLister(t)
	up, goOffline := context.WithCancel(t.Context())
	defer goOffline()
	var noExports atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		if up.Err() != nil || noExports.Load() && strings.HasSuffix(r.URL.Path, ".getRepo") {
			reply.WriteHeader(http.StatusBadGateway)
			return
		}
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: host.Name}).ServeHTTP(reply, r.WithContext(up))
	}))
	t.Cleanup(server.Close)
	hostURL, alice := strings.Replace(server.URL, "127.0.0.1", "localhost", 1), atptest.NewAccount("alice")
	posts := alice.NewPosts(3)
	directory.Publish(alice.DID, alice.Document(hostURL))
	alice.Now = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
	host.Omit(t, alice.Commit(posts...).Frame(1), alice.Export(0))
	alice.Now = time.Now
	n := &doubtful{Node: harness.NewNode(t, directory.URL)}
	n.Program, n.Flags = eighth.program, []string{"--keep-records=all"}
	n.Start(t)
	harness.AwaitHealth(t, n.Node)
	require.NoError(t, n.RequestCrawl(t.Context(), strings.TrimPrefix(hostURL, "http://")))
	n.awaitPosts(t, map[string]int{alice.DID: 3})

	noExports.Store(true)
	host.Host.Send(t, alice.AccountFrame(1, false, "deactivated"), nil)
	n.awaitPosts(t, map[string]int{})
	host.Omit(t, alice.Commit(atptest.Write{Path: posts[0].Path}).Frame(1), alice.Export(0))
	host.Host.Send(t, alice.AccountFrame(2, true, ""), nil)
	time.Sleep(8 * time.Second)
	goOffline()
	n.Stop(t)
	n.Program = ""
	n.Start(t)
	harness.AwaitHealth(t, n.Node)
	time.Sleep(30 * time.Second)
	got, err := n.posts(t)
	require.NoError(t, err)
	require.Empty(t, got)
}
