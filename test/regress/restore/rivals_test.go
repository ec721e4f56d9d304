//go:build regress

package restore

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

const rivalWarning, movedWarning = "another relay has used", "was moved or copied"

// snapshot returns a node with a copy of a running one's folder. Its start cannot be told from one after a crash.
func (w *world) snapshot(original *harness.Node) *harness.Node {
	twin := harness.NewNode(w.t, w.directory.URL)
	require.Eventually(w.t, func() bool {
		record, _ := os.ReadFile(filepath.Join(original.Data, "node.json"))
		return bytes.Contains(record, []byte(`"place"`))
	}, harness.Patience, 50*time.Millisecond)
	defer original.Pause()()
	twin.Data, twin.Env = w.copyOf(original.Data), slices.Clone(original.Env)
	return twin
}

// adopt ends a contest, once the node's rival has stopped.
func (w *world) adopt(n *harness.Node) {
	w.awaitHealth(n, http.StatusOK, "adopt-archive")
	n.Do(w.t, "cluster", "adopt-archive", "--yes")
}

func TestACopyOfAFolderDeletesNothingOfAnIdleOriginals(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	server.SetFault(fakebucket.LikeBackblaze)
	w := newWorld(t, 1, archiveEnv(server)...).found()
	original := w.nodes[0]
	saved := w.flow(original)
	w.awaitFiles(allArchived)
	needed, twin := w.objects(server), w.snapshot(original)
	w.start(twin)
	harness.AwaitHealth(t, twin)
	w.awaitHealth(original, http.StatusOK, rivalWarning)
	w.awaitHealth(twin, http.StatusOK, rivalWarning)
	twin.Do(t, "cluster", "adopt-archive", "--yes") // by mistake
	_, err := twin.Try(t, "accounts", "redact", w.account.DID, "--yes")
	require.Subset(t, w.objects(server), needed)
	require.ErrorContains(t, err, rivalWarning)

	twin.Kill()
	w.adopt(original)
	w.requireGoesOn(saved)
	original.Do(t, "accounts", "redact", w.account.DID, "--yes")
	w.restart()
}

func TestACopysRedactionChangesNoEventOfTheOriginals(t *testing.T) {
	t.Parallel()
	for name, rewrite := range map[string]string{"archived": quickRewrite, "in extents": "DRIFTWOOD_REWRITE_AFTER=8s"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := fakebucket.Start(t)
			w := newWorld(t, 1, append(archiveEnv(server), rewrite)...).found()
			original := w.nodes[0]
			saved := w.flow(original)
			if rewrite == quickRewrite {
				w.awaitFiles(allArchived)
			}
			twin := w.snapshot(original)
			twin.Env = append(twin.Env, quickRewrite)
			w.stop(original)
			own := len(w.objects(server))
			w.start(twin)
			harness.AwaitHealth(t, twin)
			// It uploads, and deletes nothing, as a copy did in the sixth release.
			server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool {
				return r.Method == http.MethodDelete || r.Method == http.MethodPut && strings.Contains(r.URL.Path, "_rulings")
			}))
			w.adopt(twin)
			twin.Do(t, "accounts", "redact", w.account.DID, "--yes", "--no-wait")
			w.awaitStatus(twin, func(wire.Cluster) bool { return len(w.objects(server)) > own })
			twin.Kill()
			server.SetFault(nil)

			w.startAfterACopy(original)
			w.awaitStatus(original, func(c wire.Cluster) bool { return hasUnknown(c) && allArchived(c) })
			w.requireGoesOn(saved)
		})
	}
}

func TestAnErasureThatACopyHeldUpReachesItsObjectsOnceThePrefixIsAdopted(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...).found()
	original := w.nodes[0]
	w.flow(original)
	twin := w.snapshot(original)
	w.start(twin)
	w.flow(twin)
	w.awaitStatus(twin, allArchived)
	w.awaitHealth(original, http.StatusOK, rivalWarning)
	twin.Kill()
	w.awaitStatus(original, allArchived)
	before := w.objects(server)
	_, err := original.Try(t, "accounts", "redact", w.account.DID, "--yes")
	require.ErrorContains(t, err, rivalWarning)

	w.adopt(original)
	w.awaitStatus(original, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	for _, object := range w.objects(server) {
		require.NotContains(t, before, object)
	}
}

func TestAnOlderCopyThatIsToldToGoOnDeletesNothingOfABusyOriginals(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...).found()
	original, twin := w.nodes[0], harness.NewNode(t, w.directory.URL)
	w.flow(original)
	w.stop(original)
	twin.Data, twin.Env = w.copyOf(original.Data), slices.Clone(original.Env)
	w.with("DRIFTWOOD_REWRITE_AFTER=5s").start(original)
	loading, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() {
		for wait.Sleep(loading, 500*time.Millisecond) {
			w.post()
		}
	})
	w.awaitStatus(original, func(c wire.Cluster) bool { return c.Window.Archived > 1 })
	needed := w.objects(server)

	w.startAfterACopy(twin)
	_, err := twin.Try(t, "accounts", "redact", atptest.NewAccount("stranger").DID, "--yes")
	require.Subset(t, w.objects(server), needed)
	require.ErrorContains(t, err, "adopt-archive")
}

func TestALostRelayThatSharesOnlyTheBucketLeadsNoFeed(t *testing.T) {
	t.Parallel()
	harness.OnBothShapes(t, func(t *testing.T, count int) {
		server := fakebucket.Start(t)
		w := newWorld(t, count, archiveEnv(server)...).found()
		lost, fresh := w.nodes, harness.NewNode(t, w.directory.URL)
		saved := w.flow(lost[0])
		w.awaitStatus(lost[0], allArchived)
		backup := w.backup()
		w.stop(lost...)
		w.nodes, fresh.Env = []*harness.Node{fresh}, lost[0].Env
		require.NoError(t, w.restore(fresh, backup))
		w.start(fresh)
		w.requireGoesOn(saved)
		w.awaitHistoryIn(server, w.flow(fresh)[len(saved)].Seq)

		w.start(lost...)
		harness.Await(t, func() error {
			if !slices.ContainsFunc(lost, func(n *harness.Node) bool {
				return w.health(n, http.StatusServiceUnavailable, "names a later history") == nil
			}) {
				return errors.New("no lost node says why it waits")
			}
			return nil
		})
		w.requireGoesOn(saved)
		for _, n := range lost {
			require.NotContains(t, n.Output(), "leading")
		}
	})
}

func TestACopyOfAFolderDeletesNothingOfAStoppedOriginals(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...).found()
	original := w.nodes[0]
	w.flow(original)
	w.awaitFiles(allArchived)
	needed, twin := w.objects(server)[0], w.snapshot(original)
	w.stop(original)
	w.start(twin)
	harness.AwaitHealth(t, twin)
	_, err := twin.Try(t, "accounts", "redact", w.account.DID, "--yes")
	require.ErrorContains(t, err, movedWarning)
	require.Contains(t, w.objects(server), needed)

	w.adopt(twin) // it was a move
	w.awaitStatus(twin, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	require.NotContains(t, w.objects(server), needed)
}

func TestOneMovedFolderAndAPowerCutOfAllAreNoContest(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, archiveEnv(fakebucket.Start(t))...).found()
	n, moved := w.nodes[0], w.nodes[2]
	w.flow(n)
	w.awaitStatus(n, func(c wire.Cluster) bool { return allArchived(c) && voters(3)(c) })
	w.stop(moved)
	moved.Data = w.copyOf(moved.Data)
	w.start(moved)
	harness.AwaitHealth(t, w.nodes...)
	w.flow(moved)
	for _, node := range w.nodes {
		node.Kill()
	}
	w.start(w.nodes...)
	harness.AwaitHealth(t, w.nodes...)
	n.GiveWord(t)
	n.Do(t, "accounts", "redact", w.account.DID, "--yes")
}

func TestAFolderAtAnotherPathIsNoContest(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, archiveEnv(fakebucket.Start(t))...).found()
	n := w.nodes[0]
	w.flow(n)
	w.awaitFiles(allArchived)
	w.stop(n)
	renamed := filepath.Join(t.TempDir(), "renamed")
	require.NoError(t, os.Rename(n.Data, renamed))
	n.Data = renamed
	w.start(n)
	n.GiveWord(t)
	n.Do(t, "accounts", "redact", w.account.DID, "--yes")
}

func TestOnlyMostVotersOnOtherFoldersAreAContest(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, archiveEnv(fakebucket.Start(t))...).found()
	n := w.nodes[0]
	startAfterMoving := func(moved ...*harness.Node) {
		w.flow(n)
		w.awaitStatus(n, func(c wire.Cluster) bool { return allArchived(c) && voters(3)(c) })
		for _, node := range w.nodes {
			node.Kill()
		}
		for _, node := range moved {
			node.Data = w.copyOf(node.Data)
		}
		w.start(w.nodes...)
		harness.AwaitHealth(t, w.nodes...)
	}
	startAfterMoving(w.nodes[2])
	n.GiveWord(t)
	n.Do(t, "accounts", "redact", atptest.NewAccount("stranger").DID, "--yes")
	startAfterMoving(w.nodes[:2]...)
	_, err := n.Try(t, "accounts", "redact", w.account.DID, "--yes")
	require.ErrorContains(t, err, movedWarning)
}
