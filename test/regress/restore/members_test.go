//go:build regress

package restore

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// core/14.
func TestARestoreIntoARemovedNodesFolderIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4).found()
	saved, removed := w.flow(w.nodes[0]), w.nodes[3]
	removed.Kill()
	harness.Await(t, func() error { _, err := w.nodes[0].Try(t, "cluster", "remove", removed.ClusterAddr); return err })
	backup := w.backup()
	w.stop(w.nodes[:3]...)
	w.deleteState(w.nodes...)
	require.ErrorContains(t, w.restore(removed, backup), "was removed from the cluster")
	require.NoError(t, os.RemoveAll(removed.Data))
	require.NoError(t, w.restore(removed, backup))
	w.start(w.nodes...)
	w.requireGoesOn(saved)
}

// t-core/04.
func TestADiskFromBeforeARestoreKeepsNoOtherVoterFromStarting(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5).found()
	saved, stale := w.flow(w.nodes[0]), w.nodes[4]
	backup := w.backup()
	w.stop(w.nodes...)
	old := w.copyOf(stale.Data)
	w.deleteState(w.nodes...)
	require.NoError(t, w.restore(w.nodes[0], backup))
	w.start(w.nodes...)
	w.awaitStatus(w.nodes[0], voters(5))
	w.stop(w.nodes...)
	stale.Data = old
	w.start(stale)
	time.Sleep(time.Second)
	w.nodes = w.nodes[:4]
	w.start(w.nodes...)
	w.requireGoesOn(saved)
	w.awaitWaiting(stale, "has another history")
}

// known/09.
func TestAfterAShortStopReplaysNeedNoBucket(t *testing.T) {
	harness.OnBothShapes(t, func(t *testing.T, count int) {
		harness.NeedsSimulation(t)
		server := fakebucket.Start(t)
		w := newWorld(t, count, archiveEnv(server)...).found()
		w.flow(w.nodes[0])
		archived := w.awaitStatus(w.nodes[0], allArchived).Head
		server.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
		awaitHead := func(feed *harness.Feed) { feed.AwaitHead(t, w.account.DID, w.account.Head.Commit.String()) }
		w.post()
		awaitHead(harness.Subscribe(t, w.nodes[0].URL, archived))
		for _, n := range w.nodes {
			n.CutPower(t)
		}
		w.start(w.nodes...)
		harness.Await(t, func() error { return w.connect(w.nodes[0]) })
		feed := harness.Subscribe(t, w.nodes[0].URL, archived)
		awaitHead(feed)
		require.Error(t, w.nodes[0].Health(t.Context()))
		server.SetFault(nil)
		w.post()
		awaitHead(feed)
	})
}

func TestALostRelayEndsItsReplaysOnceTheBucketNamesItsSuccessor(t *testing.T) {
	harness.NeedsSimulation(t)
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...).found()
	lost, fresh := w.nodes[0], harness.NewNode(t, w.directory.URL)
	saved := w.flow(lost)
	w.awaitStatus(lost, allArchived)
	backup := w.backup()
	w.stop(lost)
	w.nodes, fresh.Env = []*harness.Node{fresh}, lost.Env
	require.NoError(t, w.restore(fresh, backup))
	w.start(fresh)
	w.requireGoesOn(saved)
	w.awaitHistoryIn(server, w.flow(fresh)[len(saved)].Seq)

	server.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
	w.start(lost)
	harness.Await(t, func() error { return w.connect(lost) })
	server.SetFault(nil)
	lost.AwaitOutput(t, "names a later history")
	time.Sleep(10 * time.Second)
	require.Error(t, w.connect(lost))
	w.awaitWaiting(lost, "names a later history")
	require.NotContains(t, lost.Output(), "the seq jumps")
}

func (w *world) connect(n *harness.Node) error {
	conn, _, _, err := ws.Dial(w.t.Context(), "ws://"+n.Listen+"/xrpc/com.atproto.sync.subscribeRepos")
	if err == nil {
		conn.Close()
	}
	return err
}

// known/09 is open after a long stop, if the bucket, which may name a later history and its redactions, does not answer.
func TestReplaysAreServedWhileAStartWaitsForTheBucket(t *testing.T) {
	harness.NeedsSimulation(t)
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...).found()
	n := w.nodes[0]
	saved := w.flow(n)
	w.awaitStatus(n, allArchived)
	n.CutPower(t)
	time.Sleep(11 * time.Minute)
	server.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
	w.start(n)
	time.Sleep(time.Minute)
	testkit.OpenBug(t, "known/09", w.connect(n))
	server.SetFault(nil)
	w.requireGoesOn(saved)
}
