package blackbox

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// With hold, the feed can flow only if the lead goes to a voter that reaches the directory.
func TestLeaderThatLosesTheDirectoryHandsOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	target, err := url.Parse(w.directory.URL)
	require.NoError(t, err)
	var spared atomic.Pointer[harness.Node] // once it is set, no other reaches the directory
	nodes := make([]*harness.Node, 5)
	for i := range nodes {
		n, proxy := harness.NewNode(t, ""), httputil.NewSingleHostReverseProxy(target)
		route := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if only := spared.Load(); only != nil && only != n {
				http.Error(w, "no route", http.StatusBadGateway)
			} else {
				proxy.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(route.Close)
		n.Directory, nodes[i] = route.URL, n
	}
	harness.Link(nodes...)
	for _, n := range nodes {
		n.Start(t, "--directory-outage=hold")
	}
	nodes[0].Do(t, "cluster", "init")
	awaitWhole(t, nodes...)
	w.announce(nodes[0])
	w.flow(nodes...)

	cluster, err := nodes[0].Cluster(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, cluster.Leader)
	followers := slices.DeleteFunc(slices.Clone(nodes), func(n *harness.Node) bool { return n.ClusterAddr == cluster.Leader })
	spared.Store(followers[0])
	w.flow(nodes...)
	for _, n := range followers {
		require.NotContains(t, n.Output(), "another voter reaches the directory", "the lead went to one that had to pass it on")
	}
}
