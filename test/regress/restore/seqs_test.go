//go:build regress

package restore

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

func TestARestoreJumpsAboveEverySeqThatTheFoldersHaveSeen(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	saved, backup := w.flow(n), w.backup()
	w.stop(n)
	n.Start(t, "--first-seq", "1700000000000000")
	lost := w.flow(n)
	w.goBack(n, backup)
	w.start(n)
	require.Greater(t, w.flow(n)[len(saved)].Seq, lost.Last().Seq)
	harness.Subscribe(t, n.URL, lost.Last().Seq).AwaitRefusal(t, "OutdatedCursor")
}

// goBackInANewFolder returns the last seq of a relay that was given a first seq after its backup, and the next after a restore.
func (w *world) goBackInANewFolder(settled func(wire.Cluster) bool) (lost, next int64) {
	n := w.found().nodes[0]
	w.flow(n)
	w.awaitStatus(n, settled)
	backup := w.backup()
	w.stop(n)
	n.Start(w.t, "--first-seq", "1700000000000000")
	lost = w.flow(n).Last().Seq
	w.awaitStatus(n, settled)
	w.stop(n)
	require.NoError(w.t, os.RemoveAll(n.Data))
	require.NoError(w.t, w.restore(n, backup))
	w.start(n)
	return lost, w.awaitStatus(n, func(wire.Cluster) bool { return true }).Head + 1
}

func TestARestoreJumpsAboveEverySeqInTheBucket(t *testing.T) {
	t.Parallel()
	lost, next := newWorld(t, 1, archiveEnv(fakebucket.Start(t))...).goBackInANewFolder(allArchived)
	require.Greater(t, next, lost)
}

// Neither a folder nor a bucket has a trace of the first seq.
func TestARestoreFromNothingButABackupJumpsAboveALaterFirstSeq(t *testing.T) {
	t.Parallel()
	var broken error
	if lost, next := newWorld(t, 1).goBackInANewFolder(allRewritten); next <= lost {
		broken = fmt.Errorf("seq %d follows %d", next, lost)
	}
	testkit.OpenBug(t, "K22", broken)
}

func TestTheFirstSeqOfAnyFounderCounts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	w.nodes[2].Env = append(w.nodes[2].Env, "DRIFTWOOD_FIRST_SEQ=100000000000")
	require.GreaterOrEqual(t, w.found().flow(w.nodes[0])[0].Seq, int64(100000000000))
}

func TestARestoreJumpsAboveEverySeqThatAStoreOutsideItsListHasSeen(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	w.found().flow(head)
	backup := w.backup()
	w.stop(head, store)
	head.Start(t, "--first-seq", "1700000000000000")
	w.start(store)
	lost := w.flow(head).Last().Seq
	w.stop(store, head)
	require.NoError(t, os.RemoveAll(head.Data))
	require.NoError(t, w.restore(head, backup))
	w.start(store, head)
	require.GreaterOrEqual(t, w.awaitStatus(head, func(wire.Cluster) bool { return true }).Head, lost)
}
