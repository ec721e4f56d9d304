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
	"driftwood.example/driftwood/test/kernel"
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

func TestAnOldDiskServesNothingThatTheBucketShowsToBeTakenDown(t *testing.T) {
	for _, silent := range []string{"nothing", "the bucket", "the time"} {
		t.Run(silent, func(t *testing.T) {
			harness.NeedsSimulation(t)
			server := fakebucket.Start(t)
			w := newWorld(t, 1, archiveEnv(server)...).found()
			n := w.nodes[0]
			w.flow(n)
			w.awaitStatus(n, allArchived)
			old := w.snapshot(n).Data
			n.Do(t, "accounts", "takedown", w.account.DID)
			n.Kill()
			n.Data = old
			harness.SetLinks(t, kernel.Link{Delay: 100 * time.Millisecond}, []string{n.Listen}, []string{server.URL})
			switch silent {
			case "the bucket":
				server.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
			case "the time":
				n.Machine(t).SetClock(5 * time.Minute)
				harness.Cut(t, n.Listen, w.directory.URL)
			}
			w.start(n)
			if silent != "nothing" {
				time.Sleep(time.Minute)
				require.Error(t, w.connect(n))
				server.SetFault(nil)
				harness.SetLinks(t, kernel.Link{}, []string{n.Listen}, []string{w.directory.URL})
			}
			harness.Await(t, func() error { return w.connect(n) })
			require.Contains(t, n.Do(t, "explain", w.account.DID), "took the account down")
		})
	}
}

func (w *world) connect(n *harness.Node) error {
	conn, _, _, err := ws.Dial(w.t.Context(), "ws://"+n.Listen+"/xrpc/com.atproto.sync.subscribeRepos")
	if err == nil {
		conn.Close()
	}
	return err
}

// It sees just what the old disk above does beside a silent bucket.
func TestAfterAPowerCutAStartSaysThatItWaitsForTheBucketAndThenGoesOn(t *testing.T) {
	harness.NeedsSimulation(t)
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...).found()
	n := w.nodes[0]
	saved := w.flow(n)
	w.awaitStatus(n, allArchived)
	n.CutPower(t)
	server.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
	w.start(n)
	time.Sleep(time.Minute)
	require.Error(t, w.connect(n))
	w.awaitWaiting(n, "the archive cannot be read")
	server.SetFault(nil)
	w.requireGoesOn(saved)
}
