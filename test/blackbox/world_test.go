package blackbox

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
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

// awaitWhole waits until just these nodes are up, all of them vote, and no copy is missing.
func awaitWhole(t *testing.T, nodes ...*harness.Node) {
	t.Helper()
	var wanted []string
	for _, n := range nodes {
		wanted = append(wanted, n.ClusterAddr)
	}
	slices.Sort(wanted)
	awaitStatus(t, nodes[0], func(status clusterStatus) bool {
		var voters []string
		for _, n := range status.Nodes {
			if n.Up && n.Voter {
				voters = append(voters, n.Addr)
			}
		}
		slices.Sort(voters)
		return slices.Equal(voters, wanted) && status.UnderReplicated == 0
	})
}

type clusterStatus struct {
	UnderReplicated int
	Nodes           []struct {
		Addr      string
		Up, Voter bool
		Extents   int
	}
}

func awaitStatus(t *testing.T, n *harness.Node, met func(clusterStatus) bool) {
	t.Helper()
	harness.AwaitCluster(t, n, met)
}

func destroy(t *testing.T, n *harness.Node) {
	n.Kill()
	require.NoError(t, os.RemoveAll(n.Data))
}

// restart leaves nothing in memory, so that what is replayed afterwards comes from the disks.
func restart(t *testing.T, nodes ...*harness.Node) {
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		n.Start(t)
	}
	harness.AwaitHealth(t, nodes...)
}
