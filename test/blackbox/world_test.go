package blackbox

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/atptest"
	"driftwood.example/driftwood/test/harness"
)

// world is a directory and a few healthy hosts, each with one account.
type world struct {
	t         *testing.T
	directory *harness.Directory
	authors   []*author
}

type author struct {
	*atptest.Account
	host *harness.Host
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, directory: harness.NewDirectory(t)}
	for i := range 4 {
		a := &author{Account: atptest.NewAccount(fmt.Sprint("author", i)), host: harness.NewHost(t)}
		w.directory.Publish(a.DID, a.Document(a.host.URL))
		w.authors = append(w.authors, a)
	}
	return w
}

// startRelay returns a relay that reads every host.
func (w *world) startRelay(nodeCount int, flags ...string) []*harness.Node {
	nodes := harness.StartRelay(w.t, w.directory.URL, nodeCount, flags...)
	w.announce(nodes[0])
	return nodes
}

func (w *world) announce(n *harness.Node) {
	for _, a := range w.authors {
		require.NoError(w.t, n.RequestCrawl(w.t.Context(), a.host.Name))
	}
}

// post has every account commit once.
func (w *world) post() {
	for _, a := range w.authors {
		frame := a.Post().Frame(a.host.Sent().Last().Seq + 1)
		a.host.Send(w.t, frame, a.Export(0))
	}
}

// heads returns a node's whole feed, once it has every account's head. The feed must chain.
func (w *world) heads(n *harness.Node) (history harness.History) {
	w.t.Helper()
	feed := harness.Subscribe(w.t, n.URL, 0)
	for _, a := range w.authors {
		history = feed.AwaitHead(w.t, a.DID, a.Head.Commit.String())
	}
	require.NoError(w.t, history.Check())
	return history
}

// flow posts, and returns the whole feed, which must hold just what the hosts have ever sent and be the same on every node.
func (w *world) flow(nodes ...*harness.Node) harness.History {
	w.t.Helper()
	w.post()
	harness.AwaitHealth(w.t, nodes...)
	history := w.heads(nodes[0])
	for _, a := range w.authors {
		require.Equal(w.t, a.host.Sent().Contents(), history.Of(a.DID).Contents())
	}
	harness.RequireReplay(w.t, history, nodes[1:]...)
	return history
}
