//go:build regress

package restore

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// backUpExtents returns events that the backup knows to be in extents, and that are by now only in segments.
func (w *world) backUpExtents(settled func(wire.Cluster) bool) (saved harness.History, backup string) {
	w.with(slowRewrite).found()
	saved, backup = w.flow(w.nodes[0]), w.backup()
	w.with(quickRewrite).restart()
	w.awaitFiles(settled)
	return saved, backup
}

func TestASegmentThatCannotBeReadAfterARestoreIsKept(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	n := w.nodes[0]
	saved, backup := w.backUpExtents(allRewritten)
	w.goBack(n, backup)
	// A folder in a file's place has a size, and fails every read, also for root.
	file, aside := w.files(n)[0], t.TempDir()+"/segment"
	require.NoError(t, os.Rename(file, aside))
	require.NoError(t, os.Mkdir(file, 0o700))
	w.start(n)
	status := w.awaitStatus(n, func(c wire.Cluster) bool {
		require.DirExists(t, file)
		return strings.Contains(strings.Join(c.Window.Problems, ""), "may hold events of the window")
	})
	require.Zero(t, status.Window.Lost)
	w.stop(n)
	require.NoError(t, os.Remove(file))
	require.NoError(t, os.Rename(aside, file))
	w.start(n)
	w.requireGoesOn(saved)
}

func TestASegmentThatIsPutBackSlowlyAfterARestoreIsUsed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	n := w.nodes[0]
	saved, backup := w.backUpExtents(allRewritten)
	w.goBack(n, backup)
	path := w.files(n)[0]
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	w.start(n)
	w.awaitStatus(n, func(c wire.Cluster) bool { return c.Window.Lost.Last > 0 })

	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(whole[:1])
	require.NoError(t, err)
	w.awaitStatus(n, hasUnknown)
	_, err = file.Write(whole[1:])
	require.NoError(t, err)
	w.awaitStatus(n, allRewritten)
	w.requireGoesOn(saved)
}

func TestWrongAnswersOfTheBucketAfterARestoreDeleteNothing(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...)
	saved, backup := w.backUpExtents(allArchived)
	w.goBack(w.nodes[0], backup)
	var wrong atomic.Int64
	server.SetFault(fakebucket.RefuseIf(http.StatusNotFound, "NoSuchKey", func(r *http.Request) bool {
		return r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, ".segment") && wrong.Add(1) <= 7
	}))
	w.start(w.nodes...)
	w.awaitStatus(w.nodes[0], func(c wire.Cluster) bool {
		require.Zero(t, c.Window.Lost)
		return allArchived(c)
	})
	require.Greater(t, wrong.Load(), int64(7))
	w.requireGoesOn(saved)
}

func onStoresAndInABucket(t *testing.T, test func(w *world, held func() []string, settled func(wire.Cluster) bool), env ...string) {
	t.Run("on the stores", func(t *testing.T) {
		t.Parallel()
		w := newWorld(t, 1, env...).found()
		test(w, func() []string { return w.files(w.nodes[0]) }, allRewritten)
	})
	t.Run("in a bucket", func(t *testing.T) {
		t.Parallel()
		server := fakebucket.Start(t)
		w := newWorld(t, 1, append(archiveEnv(server), env...)...).found()
		test(w, func() []string { return w.objects(server) }, allArchived)
	})
}

func hasUnknown(c wire.Cluster) bool { return c.Window.UnknownFiles > 0 }

func TestARestoreFromTheWrongBackupCanBeUndone(t *testing.T) {
	t.Parallel()
	onStoresAndInABucket(t, func(w *world, held func() []string, settled func(wire.Cluster) bool) {
		n := w.nodes[0]
		w.flow(n)
		w.awaitFiles(settled)
		older := w.backup()
		saved := w.flow(n)
		w.awaitFiles(settled)
		newer, files := w.backup(), held()
		w.goBack(n, older)
		w.start(n)
		w.flow(n)
		w.awaitStatus(n, func(c wire.Cluster) bool {
			require.Subset(w.t, held(), files)
			return hasUnknown(c) && settled(c)
		})
		require.Contains(w.t, n.Do(w.t, "cluster", "status"), "does not know")
		w.goBack(n, newer)
		w.start(n)
		w.requireGoesOn(saved)
	})
}

// leaveUnknown returns a file that the running state does not know.
func (w *world) leaveUnknown(held func() []string, settled func(wire.Cluster) bool) string {
	n := w.nodes[0]
	w.flow(n)
	w.awaitFiles(settled)
	backup := w.backup()
	w.post()
	n.AwaitCursor(w.t, w.host.URL, w.host.Sent().Last().Seq)
	w.awaitFiles(settled)
	files := held()
	w.goBack(n, backup)
	w.start(n)
	w.awaitStatus(n, hasUnknown)
	return files[len(files)-1]
}

func TestUnknownFilesGoAfterOneRetention(t *testing.T) {
	t.Parallel()
	onStoresAndInABucket(t, func(w *world, held func() []string, settled func(wire.Cluster) bool) {
		w.leaveUnknown(held, settled)
		w.awaitStatus(w.nodes[0], func(c wire.Cluster) bool { return !hasUnknown(c) && len(held()) == 0 })
	}, "DRIFTWOOD_RETENTION=20s")
}

func TestAnErasureReachesUnknownFiles(t *testing.T) {
	t.Parallel()
	onStoresAndInABucket(t, func(w *world, held func() []string, settled func(wire.Cluster) bool) {
		unknown := w.leaveUnknown(held, settled)
		require.Contains(w.t, held(), unknown)
		w.nodes[0].GiveWord(w.t)
		w.nodes[0].Do(w.t, "accounts", "redact", w.account.DID, "--yes")
		require.NotContains(w.t, held(), unknown)
	})
}

func TestARestoreOverAGivenUpLossKeepsTheEventsBehindIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, slowRewrite).found()
	n := w.nodes[0]
	w.flow(n)
	w.restart()
	first := w.files(n)[0]
	w.flow(n)
	w.stop(n)
	second := w.files(n)[1:]
	w.start(n)
	all := w.flow(n)
	w.stop(n)
	require.NotContains(t, second, first)
	for _, file := range second {
		require.NoError(t, os.Remove(file))
	}
	w.with("DRIFTWOOD_REWRITE_AFTER=15s").start(n) // so that one segment has all three parts
	w.awaitStatus(n, func(c wire.Cluster) bool { return c.Window.Lost.Last > 0 })
	n.Do(t, "cluster", "skip-lost", "--yes")
	require.Equal(t, 1, w.awaitStatus(n, allRewritten).Window.Segments)
	backup := w.backup()
	w.with(quickRewrite).restart()
	n.Do(t, "accounts", "redact", w.account.DID, "--yes")

	w.goBack(n, backup)
	w.start(n)
	harness.AwaitHealth(t, n)
	w.awaitStatus(n, hasUnknown) // the orphan has been written again
	replay := n.Do(t, "tail", "--cursor", "0", "-n", "10")
	require.Contains(t, replay, fmt.Sprint(all.Last().Seq))
	n.Do(t, "accounts", "redact", w.account.DID, "--yes")
}

func TestAnErasureInABackupLeavesTheLaterEventsFiles(t *testing.T) {
	t.Parallel()
	onStoresAndInABucket(t, func(w *world, held func() []string, settled func(wire.Cluster) bool) {
		n, culprit, host := w.nodes[0], atptest.NewAccount("culprit"), harness.NewHost(w.t)
		erased := func(c wire.Cluster) bool { return c.Window.Erased == 1 && settled(c) }
		w.directory.Publish(culprit.DID, culprit.Document(host.URL))
		w.with(slowRewrite).restart() // which holds the erasure up
		require.NoError(w.t, n.RequestCrawl(w.t.Context(), host.Name))
		n.AwaitCursor(w.t, host.URL, host.Send(w.t, culprit.Post().Frame(1), culprit.Export(0)).Seq)
		n.Do(w.t, "accounts", "redact", culprit.DID, "--yes", "--no-wait")
		during := w.backup()
		require.Zero(w.t, w.awaitStatus(n, func(wire.Cluster) bool { return true }).Window.Erased)
		w.with(quickRewrite).restart()
		n.GiveWord(w.t)
		w.awaitStatus(n, erased)
		saved := w.flow(n)
		w.awaitFiles(settled)
		newer, files := w.backup(), held()

		w.goBack(n, during)
		w.start(n)
		n.GiveWord(w.t)
		w.awaitStatus(n, erased)
		require.Subset(w.t, held(), files)
		w.goBack(n, newer)
		w.start(n)
		w.requireGoesOn(saved)
	})
}

func TestAnObjectWhoseLastEventsWereGivenUpIsReadAfterARestore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, append(archiveEnv(fakebucket.Start(t)), slowRewrite)...).found()
	n := w.nodes[0]
	saved, backup := w.flow(n), w.backup()
	w.restart()
	sound := w.files(n)
	w.flow(n)
	w.stop(n)
	for _, file := range w.files(n) {
		if !slices.Contains(sound, file) {
			require.NoError(t, os.Remove(file))
		}
	}
	w.with("DRIFTWOOD_REWRITE_AFTER=15s").start(n) // so that one segment has both parts
	w.awaitStatus(n, func(c wire.Cluster) bool { return c.Window.Lost.Last > 0 })
	n.Do(t, "cluster", "skip-lost", "--yes")
	w.awaitFiles(allArchived)

	w.with(quickRewrite).goBack(n, backup)
	w.start(n)
	w.awaitStatus(n, func(c wire.Cluster) bool {
		require.Zero(t, c.Window.Lost)
		return allArchived(c)
	})
	w.requireGoesOn(saved)
}
