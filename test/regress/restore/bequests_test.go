//go:build regress

package restore

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

func TestARemovedStoreHandsOverTheFilesThatANewerBackupNeeds(t *testing.T) {
	t.Parallel()
	for name, rewrite := range map[string]string{"segments": quickRewrite, "a torn extent": slowRewrite} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, head, leaving := newSplit(t)
			w.found().flow(head)
			w.awaitStatus(head, allRewritten)
			older := w.backup()
			w.with(rewrite).restart()
			saved := w.flow(head)
			w.awaitStatus(head, func(c wire.Cluster) bool { return allRewritten(c) || rewrite == slowRewrite })
			newer := w.backup()
			if w.goBack(head, older); rewrite == slowRewrite {
				files := w.files(leaving)
				data, err := os.ReadFile(files[len(files)-1])
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(files[len(files)-1], append(data, "the start of a record"...), 0o600))
			}
			w.with(quickRewrite).start(head, leaving)
			w.awaitStatus(head, hasUnknown)

			w.nodes[1] = w.addStore(leaving)
			w.nodes = append(w.nodes, w.addStore(leaving))
			head.Do(t, "cluster", "remove", leaving.ClusterAddr)
			leaving.AwaitEnd(t)
			w.goBack(head, newer)
			w.start(w.nodes[1:]...)
			w.startWithoutStores(head)
			harness.AwaitHealth(t, head)
			head.Do(t, "cluster", "remove", leaving.ClusterAddr)
			require.Equal(t, saved, w.flow(head)[:len(saved)])
		})
	}
}

func TestTheUnknownFilesOfALostDiskAreCopiedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3).found()
	n, culprit := w.nodes[0], w.newCulprit("culprit")
	w.flow(n)
	w.awaitFiles(allRewritten)
	older := w.backup()
	w.with(slowRewrite).restart()
	culprit.offend(t, n)
	w.flow(n)
	w.with(quickRewrite).restart() // so that one segment has both accounts
	w.awaitFiles(allRewritten)
	saved := w.flow(n).Of(w.account.DID)
	w.awaitFiles(allRewritten)
	newer := w.backup()
	w.goBack(n, older)
	w.start(w.nodes...)
	w.awaitStatus(n, func(c wire.Cluster) bool { return hasUnknown(c) && voters(3)(c) })
	n.Do(t, "accounts", "redact", culprit.DID, "--yes")
	const twoSegments = 2 * 3
	for _, lost := range w.nodes {
		lost.Kill()
		require.NoError(t, os.RemoveAll(lost.Data))
		w.start(lost)
		harness.AwaitHealth(t, lost)
		w.awaitStatus(lost, func(c wire.Cluster) bool {
			return len(c.Nodes) == 3 && voters(3)(c) && c.Window.UnknownFiles == twoSegments
		})
	}
	w.goBack(n, newer)
	w.start(w.nodes...)
	require.Equal(t, saved, w.flow(n).Of(w.account.DID)[:len(saved)])
}

func TestUnknownFilesAreCopiedAgainWhileAnErasureWaits(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3).found()
	n, lost := w.nodes[0], w.nodes[2]
	older := w.backup()
	w.flow(n)
	w.awaitFiles(allRewritten)
	w.goBack(n, older)
	w.start(w.nodes...)
	w.awaitStatus(n, func(c wire.Cluster) bool { return hasUnknown(c) && voters(3)(c) })
	unknown := w.files(lost)[0]
	edge := harness.NewNode(t, w.directory.URL)
	edge.Env, edge.Join = append(slices.Clone(n.Env), "DRIFTWOOD_ROLES=edge"), n.Join
	w.start(edge)
	harness.AwaitHealth(t, edge)
	edge.Kill() // so that the erasure waits
	n.Do(t, "accounts", "redact", w.newCulprit("culprit").DID, "--yes", "--no-wait")
	lost.Kill()
	require.NoError(t, os.RemoveAll(lost.Data))
	w.start(lost)
	harness.AwaitHealth(t, lost)
	w.awaitStatus(lost, voters(3))
	harness.Await(t, func() error {
		_, err := os.Stat(unknown)
		return err
	})
	w.start(edge)
	w.awaitStatus(n, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
}

// ops/05.
func TestANewerBackupOutlivesTheReplacementOfEveryNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3).found()
	w.flow(w.nodes[0])
	w.awaitStatus(w.nodes[0], allRewritten)
	older := w.backup()
	saved := w.flow(w.nodes[0])
	w.awaitStatus(w.nodes[0], allRewritten)
	newer := w.backup()
	restore := func(backup string) {
		w.goBack(w.nodes[0], backup)
		w.start(w.nodes...)
		w.nodes[0].Do(t, "cluster", "finish-restore", "--yes")
		w.awaitStatus(w.nodes[0], voters(3))
	}
	restore(older)
	w.awaitStatus(w.nodes[0], hasUnknown)
	for range 3 {
		leaving, fresh := w.nodes[0], harness.NewNode(t, w.directory.URL)
		fresh.Env, fresh.Join = leaving.Env, leaving.Join
		fresh.Start(t)
		harness.AwaitHealth(t, fresh)
		fresh.Do(t, "cluster", "remove", leaving.ClusterAddr)
		leaving.AwaitEnd(t)
		w.nodes = append(w.nodes[1:], fresh)
		harness.Link(w.nodes...)
		w.awaitStatus(fresh, voters(3))
	}
	restore(newer)
	w.requireGoesOn(saved)
}
