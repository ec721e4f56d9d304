package blackbox

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// streamOnly returns the address of a host that streams, and answers 500 about its accounts.
func streamOnly(t *testing.T, host *harness.Host) string {
	target, err := url.Parse(host.URL)
	require.NoError(t, err)
	proxy, mux := httputil.NewSingleHostReverseProxy(target), http.NewServeMux()
	mux.Handle("/xrpc/com.atproto.sync.subscribeRepos", proxy)
	mux.Handle("/xrpc/com.atproto.server.describeServer", proxy)
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "http://127.0.0.1", "localhost", 1)
}

// withUnmendableHost starts a node with a disk of 4 MB and a bucket, and adds an account whose host only streams.
func (w *world) withUnmendableHost(t *testing.T) (n *harness.Node, broken *author, name string) {
	n = w.startRelayWith(1, append(archiveEnv(fakebucket.Start(t).URL), "DRIFTWOOD_MAX_DISK=4MB")...)[0]
	w.flow(n)
	broken = &author{atptest.NewAccount("broken"), harness.NewHost(t)}
	name = streamOnly(t, broken.host)
	w.directory.Publish(broken.DID, broken.Document("http://"+name))
	require.NoError(t, n.RequestCrawl(t.Context(), name))
	return n, broken, name
}

func TestAnAccountWithAGapCannotFillTheDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, broken, _ := w.withUnmendableHost(t)
	post := func() string {
		broken.host.Send(t, broken.Post().Frame(broken.host.Sent().Last().Seq+1), nil)
		return broken.Head.Commit.String()
	}
	feed := harness.Subscribe(t, n.URL, 0)
	feed.AwaitHead(t, broken.DID, post())
	leftOut := broken.Post()

	for round := range 24 { // 4.8 MB
		post()
		a := w.authors[round%len(w.authors)]
		a.flood(t, 1)
		feed.AwaitHead(t, a.DID, a.Head.Commit.String())
	}
	// The parked commits have been let out behind a #sync, or have been moved and wait for this one.
	head := post()
	broken.host.Send(t, leftOut.Frame(broken.host.Sent().Last().Seq+1), nil)
	sent, relayed := broken.host.Sent().Of(broken.DID), feed.AwaitHead(t, broken.DID, head).Of(broken.DID)
	want := slices.Concat(sent[:1], sent[26:], sent[1:26])
	if relayed[1].Type == harness.Sync {
		want = sent[:26]
	}
	require.Len(t, relayed, len(want), "only the commit that its host left out may be missing, and only before a #sync")
	for i := range want {
		require.Equal(t, want[i].Rev, relayed[i].Rev)
	}
}

func TestParkedCommitsThatFillTheDiskAreReleasedWithoutTheirHost(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, broken, name := w.withUnmendableHost(t)
	feed := harness.Subscribe(t, n.URL, 0)
	broken.send(t, broken.Post(), nil)
	feed.AwaitHead(t, broken.DID, broken.Head.Commit.String())
	broken.Post() // never sent

	neighbour := &author{atptest.NewAccount("neighbour"), broken.host}
	w.directory.Publish(neighbour.DID, neighbour.Document("http://"+name))
	broken.flood(t, 24) // 4.8 MB, all of it before the neighbour's commit in their stream
	for _, a := range append([]*author{neighbour}, w.authors...) {
		a.send(t, a.Post(), nil)
		feed.AwaitHead(t, a.DID, a.Head.Commit.String())
	}
	sent, relayed := broken.host.Sent().Of(broken.DID), feed.AwaitHead(t, broken.DID, broken.Head.Commit.String()).Of(broken.DID)
	require.Len(t, relayed, len(sent))
	require.Equal(t, harness.Sync, relayed[1].Type)
	require.Equal(t, sent[1].Rev, relayed[1].Rev)
	require.Equal(t, sent[2:].Contents(), relayed[2:].Contents())
}
