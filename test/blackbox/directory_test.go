package blackbox

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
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
	var cut atomic.Value // a node's cluster address
	nodes := make([]*harness.Node, 3)
	for i := range nodes {
		n, proxy := harness.NewNode(t, ""), httputil.NewSingleHostReverseProxy(target)
		route := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if cut.Load() == n.ClusterAddr {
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
	cut.Store(cluster.Leader)
	w.flow(nodes...)
}
