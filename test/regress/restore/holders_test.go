//go:build regress

package restore

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// awaitProblem fails if any events are called lost meanwhile.
func (w *world) awaitProblem(n *harness.Node, text string) {
	w.t.Helper()
	w.awaitStatus(n, func(c wire.Cluster) bool {
		require.Zero(w.t, c.Window.Lost)
		return strings.Contains(strings.Join(c.Window.Problems, "\n"), text)
	})
}

// newSplit has a node with every role but store, and a store.
func newSplit(t *testing.T) (w *world, head, store *harness.Node) {
	w = newWorld(t, 2)
	head, store = w.nodes[0], w.nodes[1]
	head.Env, store.Env = append(head.Env, "DRIFTWOOD_ROLES=sequencer,ingest,edge"), append(store.Env, "DRIFTWOOD_ROLES=store")
	head.Join, store.Join = head.Join[:1], head.Join[:1]
	return w, head, store
}

func (w *world) addStore(like *harness.Node) *harness.Node {
	n := harness.NewNode(w.t, w.directory.URL)
	n.Env, n.Join = like.Env, like.Join
	w.start(n)
	harness.AwaitHealth(w.t, n)
	return n
}

func TestNothingIsLostBeforeTheStoresOfARestoredClusterReturn(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	saved, backup := w.found().flow(head), w.backup()
	w.goBack(head, backup)
	w.startWithoutStores(head)
	w.addStore(store)
	w.awaitProblem(head, "has not returned since the restore")
	w.start(store)
	w.awaitStatus(head, allRewritten)
	harness.RequireReplay(t, saved, head)
}

func TestStatusNamesAStoreThatHasYetToReturnThoughAllCanBeRead(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	w.found()
	absent := w.addStore(store)
	w.flow(head)
	backup := w.backup()
	w.stop(absent)
	w.goBack(head, backup)
	w.start(store)
	w.startWithoutStores(head)
	w.awaitProblem(head, absent.ClusterAddr+" has yet to return")
	w.start(absent)
	w.awaitStatus(head, func(c wire.Cluster) bool { return len(c.Window.Problems) == 0 })
}

func TestAStoreThatJoinedAfterTheBackupIsWaitedFor(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	saved := w.found().flow(head)
	w.awaitStatus(head, allRewritten)
	backup, later := w.backup(), w.addStore(store)
	w.awaitStatus(head, func(c wire.Cluster) bool { return c.UnderReplicated == 0 && len(w.files(later)) == c.Window.Segments })
	w.stop(later)
	for range 2 {
		w.goBack(head, backup)
		require.NoError(t, os.RemoveAll(store.Data))
		w.start(store)
		w.startWithoutStores(head)
		harness.AwaitHealth(t, head)
		head.Do(t, "accounts", "redact", atptest.NewAccount("stranger").DID, "--yes", "--no-wait")
		w.awaitProblem(head, later.ClusterAddr+" has not returned since the restore")
	}
	w.start(later)
	w.awaitStatus(head, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	harness.RequireReplay(t, saved, head)
}

func TestAStoreWithTheOnlyOrphansIsWaitedFor(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	w.with(slowRewrite).found()
	saved, backup := w.flow(head), w.backup()
	w.with(quickRewrite).restart()
	w.awaitStatus(head, func(c wire.Cluster) bool {
		harness.LoseReplaced(t, c, w.nodes...)
		return allRewritten(c) && len(w.files(store)) == c.Window.Segments
	})
	orphans := w.files(store)
	w.goBack(head, backup)
	w.with(slowRewrite).start(store, head)
	harness.AwaitHealth(t, w.nodes...)
	harness.RequireReplay(t, saved, head)
	w.addStore(store)
	w.addStore(store)

	head.Do(t, "cluster", "drain", store.ClusterAddr, "--no-wait")
	w.awaitStatus(head, func(c wire.Cluster) bool {
		return slices.ContainsFunc(c.Nodes, func(n wire.Node) bool { return n.Addr == store.ClusterAddr && n.Extents == len(orphans) })
	})
	request, err := http.NewRequest(http.MethodPost, head.URL+"/admin/cluster/remove", strings.NewReader(`{"node":"`+store.ClusterAddr+`"}`))
	require.NoError(t, err)
	request.SetBasicAuth("admin", head.Password)
	request.Header.Set("Content-Type", "application/json")
	answer, err := http.DefaultClient.Do(request)
	require.NoError(t, errors.Join(err, answer.Body.Close()))
	require.Equal(t, http.StatusConflict, answer.StatusCode)
	head.Do(t, "cluster", "drain", store.ClusterAddr, "--undo")

	w.stop(store, head)
	w.with(quickRewrite).start(head)
	w.awaitProblem(head, "may have them")
	w.start(store)
	w.awaitStatus(head, allRewritten)
	head.Do(t, "cluster", "remove", store.ClusterAddr)
	store.AwaitEnd(t)
	harness.RequireReplay(t, saved, head)
}

func TestAnErasureAfterARestoreReachesAStoreThatReturnsLate(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	w.found().flow(head)
	w.awaitStatus(head, allRewritten)
	prompt := w.addStore(store)
	w.awaitStatus(head, func(c wire.Cluster) bool { return c.UnderReplicated == 0 && len(w.files(prompt)) == c.Window.Segments })
	backup := w.backup()
	w.flow(head)
	// An extent that is yet to be deleted would be blanked in place, and stay.
	w.awaitStatus(head, func(c wire.Cluster) bool {
		harness.LoseReplaced(t, c, store, prompt)
		return allRewritten(c) && len(w.files(store)) == c.Window.Segments
	})
	files := w.files(store)
	w.stop(prompt)
	w.goBack(head, backup)
	w.start(prompt)
	w.startWithoutStores(head)
	w.flow(head)
	head.Do(t, "accounts", "redact", w.account.DID, "--yes", "--no-wait")
	w.awaitStatus(head, func(c wire.Cluster) bool {
		require.Zero(t, c.Window.Erased)
		return strings.Contains(c.Window.Erasing, store.ClusterAddr)
	})
	w.start(store)
	w.awaitStatus(head, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	for _, file := range files {
		require.NoFileExists(t, file)
	}
}

func TestAStoreThatIsLostAtARestoreIsAwaitedUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	saved := w.with(slowRewrite).found().flow(head)
	w.goBack(head, w.backup())
	w.with(quickRewrite).startWithoutStores(head)
	w.addStore(store)
	head.AwaitEdge(t)
	w.post()
	harness.Subscribe(t, head.URL, saved.Last().Seq).AwaitHead(t, w.account.DID, w.account.Head.Commit.String())
	head.Do(t, "accounts", "redact", atptest.NewAccount("stranger").DID, "--yes", "--no-wait")
	w.awaitProblem(head, store.ClusterAddr+" has not returned since the restore")
	for _, refused := range [][]string{{"cluster", "skip-lost", "--yes"}, {"cluster", "drain", store.ClusterAddr}} {
		output, err := head.Try(t, refused...)
		require.Error(t, err)
		require.Contains(t, output+err.Error(), "cluster remove")
	}

	head.Do(t, "cluster", "remove", store.ClusterAddr)
	status := w.awaitStatus(head, func(c wire.Cluster) bool { return c.Window.Lost.Last == saved.Last().Seq })
	require.Empty(t, status.Awaited)

	w.start(store) // it was given up too soon
	w.awaitStatus(head, func(c wire.Cluster) bool { return allRewritten(c) && c.Window.Erased == 1 })
	harness.RequireReplay(t, saved, head)
}

func TestParkedCommitsThatAreGoneAtARestoreAreNoUnavailableHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	w.flow(n)
	w.host.Send(t, w.account.AccountFrame(w.host.Sent().Last().Seq+1, false, "deactivated"), nil)
	w.post()
	n.AwaitCursor(t, w.host.URL, w.host.Sent().Last().Seq)
	w.restart() // which seals the extent
	backup := w.backup()
	w.host.Send(t, w.account.AccountFrame(w.host.Sent().Last().Seq+1, true, ""), nil)
	relayed := w.flow(n).Of(w.account.DID, harness.Commit)
	w.awaitFiles(allRewritten)
	n.Do(t, "hosts", "ban", w.host.Name)
	w.goBack(n, backup)
	w.start(n)
	harness.AwaitHealth(t, n)
	time.Sleep(time.Minute)
	status := w.awaitStatus(n, func(wire.Cluster) bool { return true })
	require.Zero(t, status.Unavailable)
	require.Equal(t, 1, status.Window.ParkedUnavailable)
	n.Do(t, "hosts", "unban", w.host.Name)
	require.Equal(t, revsOf(relayed), revsOf(w.awaitHead(n).Of(w.account.DID, harness.Commit)))
}
