//go:build regress

// Package restore takes the steps of a restore wrongly, twice, or with faults, and looks for what was lost.
package restore

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const quickRewrite, slowRewrite = "DRIFTWOOD_REWRITE_AFTER=1s", "DRIFTWOOD_REWRITE_AFTER=10m"

// world is a relay that reads one account.
type world struct {
	t         *testing.T
	directory *harness.Directory
	host      *harness.Host
	account   *atptest.Account
	nodes     []*harness.Node
}

// newWorld starts nothing but the directory and the host.
func newWorld(t *testing.T, count int, env ...string) *world {
	w := &world{t: t, directory: harness.NewDirectory(t), host: harness.NewHost(t), account: atptest.NewAccount("author")}
	w.directory.Publish(w.account.DID, w.account.Document(w.host.URL))
	for range count {
		w.nodes = append(w.nodes, harness.NewNode(t, w.directory.URL))
	}
	if count > 1 {
		harness.Link(w.nodes...)
	}
	return w.with(append([]string{quickRewrite}, env...)...)
}

// with holds from each node's next start.
func (w *world) with(env ...string) *world {
	for _, n := range w.nodes {
		n.Env = append(n.Env, env...)
	}
	return w
}

func archiveEnv(server *fakebucket.Server) []string {
	return append(fakebucket.Env(server.URL), "DRIFTWOOD_ARCHIVE=s3://"+fakebucket.Name+"/relay")
}

// found starts a new relay.
func (w *world) found() *world {
	w.start(w.nodes...)
	if len(w.nodes) > 1 {
		w.nodes[0].Do(w.t, "cluster", "init")
	}
	harness.AwaitHealth(w.t, w.nodes...)
	require.NoError(w.t, w.nodes[0].RequestCrawl(w.t.Context(), w.host.Name))
	return w
}

func (w *world) start(nodes ...*harness.Node) {
	for _, n := range nodes {
		n.Start(w.t)
	}
}

func (w *world) stop(nodes ...*harness.Node) {
	for _, n := range nodes {
		n.Stop(w.t)
	}
}

func (w *world) restart() {
	w.stop(w.nodes...)
	w.start(w.nodes...)
	harness.AwaitHealth(w.t, w.nodes...)
}

// flow posts, and returns a node's whole feed.
func (w *world) flow(n *harness.Node) harness.History {
	w.t.Helper()
	w.post()
	harness.AwaitHealth(w.t, n)
	history := harness.Subscribe(w.t, n.URL, 0).AwaitHead(w.t, w.account.DID, w.account.Head.Commit.String())
	require.NoError(w.t, history.Check())
	return history
}

func (w *world) post() {
	for range 5 {
		w.host.Send(w.t, w.account.Post().Frame(w.host.Sent().Last().Seq+1), w.account.Export(0))
	}
}

// requireGoesOn checks that the feed runs, and begins with what was saved.
func (w *world) requireGoesOn(saved harness.History) {
	w.t.Helper()
	harness.AwaitHealth(w.t, w.nodes...)
	history := w.flow(w.nodes[0])
	require.Equal(w.t, saved, history[:len(saved)])
	harness.RequireReplay(w.t, history, w.nodes[1:]...)
}

func (w *world) backup() string {
	file := filepath.Join(w.t.TempDir(), "relay.backup")
	w.nodes[0].Do(w.t, "backup", file)
	return file
}

func stateOf(n *harness.Node) string { return filepath.Join(n.Data, "sequencer") }

func (w *world) deleteState(nodes ...*harness.Node) {
	for _, n := range nodes {
		require.NoError(w.t, os.RemoveAll(stateOf(n)))
	}
}

func (w *world) copyOf(folder string) string {
	copied := filepath.Join(w.t.TempDir(), "copy")
	require.NoError(w.t, os.CopyFS(copied, os.DirFS(folder)))
	return copied
}

// putState replaces a stopped node's sequencer/ by a copy of another.
func (w *world) putState(n *harness.Node, folder string) {
	w.deleteState(n)
	require.NoError(w.t, os.CopyFS(stateOf(n), os.DirFS(folder)))
}

func (w *world) restore(n *harness.Node, args ...string) error {
	_, err := harness.Run(w.t, nil, append([]string{"restore", "--data", n.Data}, args...)...)
	return err
}

// goBack takes steps 1 to 3.
func (w *world) goBack(n *harness.Node, backup string) {
	w.stop(w.nodes...)
	w.deleteState(w.nodes...)
	require.NoError(w.t, w.restore(n, backup))
}

func (w *world) awaitStatus(n *harness.Node, met func(wire.Cluster) bool) wire.Cluster {
	w.t.Helper()
	return harness.AwaitCluster(w.t, n, met)
}

func allRewritten(c wire.Cluster) bool { return c.Window.Rewritten == c.Head }

func allArchived(c wire.Cluster) bool {
	return allRewritten(c) && c.Window.Archived == c.Window.Segments
}

func voters(count int) func(wire.Cluster) bool {
	return func(c wire.Cluster) bool {
		seated := 0
		for _, n := range c.Nodes {
			if n.Voter && n.Up {
				seated++
			}
		}
		return seated == count && c.UnderReplicated == 0
	}
}

func (w *world) health(n *harness.Node, status int, text string) error {
	return n.HealthIs(w.t.Context(), status, text)
}

func (w *world) awaitHealth(n *harness.Node, status int, text string) {
	w.t.Helper()
	harness.Await(w.t, func() error { return w.health(n, status, text) })
}

func (w *world) awaitWaiting(n *harness.Node, reason string) {
	w.t.Helper()
	w.awaitHealth(n, http.StatusServiceUnavailable, reason)
}

func (w *world) files(n *harness.Node) []string {
	files, err := filepath.Glob(filepath.Join(n.Data, "extents", "[0-9]*"))
	require.NoError(w.t, err)
	return files
}

// awaitFiles waits until the stores have nothing but the segments that are not archived. It deletes the extents that backups name.
func (w *world) awaitFiles(settled func(wire.Cluster) bool) {
	w.t.Helper()
	w.awaitStatus(w.nodes[0], func(c wire.Cluster) bool {
		harness.LoseReplaced(w.t, c, w.nodes...)
		for _, n := range w.nodes {
			if len(w.files(n)) != c.Window.Segments-c.Window.Archived {
				return false
			}
		}
		return settled(c)
	})
}

func (w *world) objects(server *fakebucket.Server) (keys []string) {
	list, err := server.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
	require.NoError(w.t, err)
	for _, object := range list.Contents {
		if strings.HasSuffix(object.Key, ".segment") && object.Size > 0 { // an empty one only stops a late upload
			keys = append(keys, object.Key)
		}
	}
	return keys
}
