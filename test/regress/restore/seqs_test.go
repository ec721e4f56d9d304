//go:build regress

package restore

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func highestFirstSeq() string {
	return fmt.Sprint(time.Since(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)).Microseconds())
}

// lead is how far jumpAhead goes, and lostTail what a feed can have given out meanwhile.
const lead, lostTail = time.Minute + 10*time.Second, 20_000 * 70

// jumpAhead has an operator vouch for a fast clock. Only a trace of that then keeps a restore from lowering the seq.
func (w *world) jumpAhead(n *harness.Node, others ...*harness.Node) {
	n.Machine(w.t).SetClock(lead)
	for _, each := range append(others, n) {
		harness.Cut(w.t, each.Listen, w.directory.URL, w.host.URL)
	}
	w.start(append(others, n)...)
	w.awaitWaiting(n, "the time is not proved")
	n.Do(w.t, "cluster", "skip-recovery", "--yes")
	w.awaitStatus(n, func(wire.Cluster) bool { return true })
	harness.Mend(w.t)
	n.Machine(w.t).SetClock(0)
}

// requireAbove is for a relay that was restored while the time had yet to pass a seq.
func (w *world) requireAbove(n *harness.Node, lost int64) {
	w.t.Helper()
	require.Less(w.t, model.SeqAt(time.Now()), lost, "the staging took too long")
	require.Greater(w.t, w.awaitStatus(n, func(wire.Cluster) bool { return true }).Head, lost+lostTail)
}

func TestARestoreJumpsAboveEverySeqThatTheFoldersHaveSeen(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	saved, backup := w.flow(n), w.backup()
	w.stop(n)
	w.jumpAhead(n)
	lost := w.flow(n)
	w.goBack(n, backup)
	w.start(n)
	w.requireAbove(n, lost.Last().Seq)
	require.Greater(t, w.flow(n)[len(saved)].Seq, lost.Last().Seq)
	harness.Subscribe(t, n.URL, lost.Last().Seq).AwaitRefusal(t, "OutdatedCursor")
}

// goBackInANewFolder returns the last seq of a relay that was given a first seq after its backup, and the next after a restore.
func (w *world) goBackInANewFolder(settled func(wire.Cluster) bool, start func(...*harness.Node)) (lost, next int64) {
	n := w.found().nodes[0]
	w.flow(n)
	w.awaitStatus(n, settled)
	backup := w.backup()
	w.stop(n)
	n.Start(w.t, "--first-seq", highestFirstSeq())
	lost = w.flow(n).Last().Seq
	w.awaitStatus(n, settled)
	w.stop(n)
	require.NoError(w.t, os.RemoveAll(n.Data))
	require.NoError(w.t, w.restore(n, backup))
	start(n)
	return lost, w.awaitStatus(n, func(wire.Cluster) bool { return true }).Head + 1
}

func TestARestoreJumpsAboveEverySeqInTheBucket(t *testing.T) {
	harness.NeedsSimulation(t)
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...).found()
	n := w.nodes[0]
	saved := w.flow(n)
	w.awaitStatus(n, allArchived)
	backup := w.backup()
	w.stop(n)
	w.jumpAhead(n)
	lost := w.flow(n)
	w.awaitHistoryIn(server, lost[len(saved)].Seq)
	w.stop(n)
	require.NoError(t, os.RemoveAll(n.Data))
	require.NoError(t, w.restore(n, backup))
	w.start(n)
	w.requireAbove(n, lost.Last().Seq)
}

func TestARestoreWaitsForABucketThatIsDown(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...)
	startInOutage := func(nodes ...*harness.Node) {
		server.SetFault(fakebucket.Refuse(http.StatusForbidden, "InvalidAccessKeyId"))
		w.start(nodes...)
		nodes[0].AwaitOutput(t, "cannot read the archive's newest history")
	}
	lost, next := w.goBackInANewFolder(allArchived, func(nodes ...*harness.Node) {
		startInOutage(nodes...)
		server.SetFault(nil)
	})
	require.Greater(t, next, lost)

	n := w.nodes[0]
	w.goBack(n, w.backup())
	startInOutage(n)
	w.awaitWaiting(n, "the archive cannot be read")
	n.Do(t, "cluster", "skip-recovery", "--yes")
	w.awaitStatus(n, func(c wire.Cluster) bool { return c.Head > next })
}

func TestSkippingALostVoterDoesNotSkipTheBucket(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...)
	lost, next := w.goBackInANewFolder(allArchived, func(nodes ...*harness.Node) {
		n, silent := nodes[0], harness.NewNode(t, w.directory.URL)
		harness.Link(n, silent)
		server.SetFault(fakebucket.Refuse(http.StatusForbidden, "InvalidAccessKeyId"))
		w.start(n)
		w.awaitWaiting(n, "waits to hear from")
		n.Do(t, "cluster", "skip-recovery", "--yes")
		w.awaitWaiting(n, "the archive cannot be read")
		server.SetFault(nil)
	})
	require.Greater(t, next, lost)
}

// K21, K22.
func TestASnapshotOfAWholeFolderWaitsForItsBucketAndThenForAnOperator(t *testing.T) {
	harness.NeedsSimulation(t)
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...).found()
	n := w.nodes[0]
	saved := w.flow(n)
	w.awaitStatus(n, allArchived)
	w.stop(n)
	older := w.copyOf(n.Data)
	n.Start(t, "--first-seq", highestFirstSeq())
	later := w.flow(n)
	w.awaitHistoryIn(server, later[len(saved)].Seq)
	w.stop(n)

	n.Data = older
	time.Sleep(11 * time.Minute)
	server.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
	w.start(n)
	time.Sleep(time.Minute)
	w.awaitWaiting(n, "the archive cannot be read")
	server.SetFault(nil)
	w.awaitWaiting(n, "names a later history")
	n.Do(t, "cluster", "skip-recovery", "--yes")
	require.Greater(t, w.awaitStatus(n, func(wire.Cluster) bool { return true }).Head, later.Last().Seq)
	w.requireGoesOn(saved)
}

// core/06. However short the stop, the relay may have been restored elsewhere.
func TestARestartInAnOutageOfTheBucketWaitsForThatOrAnOperator(t *testing.T) {
	t.Parallel()
	harness.OnBothShapes(t, func(t *testing.T, count int) {
		server := fakebucket.Start(t)
		w := newWorld(t, count, archiveEnv(server)...).found()
		w.flow(w.nodes[0])
		w.awaitStatus(w.nodes[0], allArchived)
		server.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
		for _, n := range w.nodes {
			n.Kill()
		}
		w.start(w.nodes...)
		time.Sleep(20 * time.Second)
		var elected *harness.Node
		for _, n := range w.nodes {
			require.Error(t, n.Health(t.Context()))
			if n.HealthIs(t.Context(), http.StatusServiceUnavailable, "the archive cannot be read") == nil {
				elected = n
			}
		}
		require.NotNil(t, elected)
		elected.Do(t, "cluster", "skip-recovery", "--yes")
		harness.AwaitHealth(t, w.nodes...)
		feed := harness.Subscribe(t, w.nodes[0].URL, w.awaitStatus(w.nodes[0], allRewritten).Head)
		w.post()
		feed.AwaitHead(t, w.account.DID, w.account.Head.Commit.String())
	})
}

func TestAStartAfterALongStopInAnOutageOfTheBucketGoesOnWhenThatReturns(t *testing.T) {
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
	w.awaitWaiting(n, "the archive cannot be read")
	server.SetFault(nil)
	w.requireGoesOn(saved)
}

// The bucket may have the only trace of a later stride, or of later takedowns.
func TestARestoreOfABackupFromBeforeTheBucketWaitsForThat(t *testing.T) {
	harness.NeedsSimulation(t)
	server := fakebucket.Start(t)
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	w.flow(n)
	backup := w.backup()
	w.with(archiveEnv(server)...).restart()
	w.awaitStatus(n, allArchived)
	w.goBack(n, backup)
	server.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
	w.start(n)
	time.Sleep(time.Minute)
	w.awaitWaiting(n, "the archive cannot be read")
	server.SetFault(nil)
	harness.AwaitHealth(t, n)
}

// startAfterACopy is for a lone node whose bucket names a later history.
func (w *world) startAfterACopy(n *harness.Node) {
	w.start(n)
	w.awaitWaiting(n, "names a later history")
	n.Do(w.t, "cluster", "skip-recovery", "--yes")
	w.rejectAll(n)
}

// awaitHistoryIn returns once the lease names the history that begins at a seq.
func (w *world) awaitHistoryIn(server *fakebucket.Server, first int64) {
	harness.Await(w.t, func() error {
		if !server.Holds(w.t, fmt.Appendf(nil, `"history":"%d"`, first)) {
			return errors.New("the lease does not name the jump")
		}
		return nil
	})
}

// K22. Neither a folder nor a bucket has a trace of the first seq.
func TestARestoreFromNothingButABackupJumpsAboveALaterFirstSeq(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	lost, next := w.goBackInANewFolder(allRewritten, w.start)
	require.Greater(t, next, lost)
}

func TestTheFirstSeqOfAnyFounderCounts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	w.nodes[2].Env = append(w.nodes[2].Env, "DRIFTWOOD_FIRST_SEQ=100000000000")
	require.GreaterOrEqual(t, w.found().flow(w.nodes[0])[0].Seq, int64(100000000000))
}

func TestARestoreJumpsAboveEverySeqThatAStoreOutsideItsListHasSeen(t *testing.T) {
	harness.NeedsSimulation(t)
	w, head, store := newSplit(t)
	w.found().flow(head)
	backup := w.backup()
	w.stop(head, store)
	w.jumpAhead(head, store)
	lost := w.flow(head).Last().Seq
	w.stop(store, head)
	require.NoError(t, os.RemoveAll(head.Data))
	require.NoError(t, w.restore(head, backup))
	w.start(store, head)
	w.requireAbove(head, lost)
}

func TestASequencerWithNoArchiveJumpsAboveEverySeqInTheBucket(t *testing.T) {
	harness.NeedsSimulation(t)
	w, head, store := newSplit(t)
	head.Env = append(head.Env, "DRIFTWOOD_ROLES=sequencer,ingest")
	store.Env = append(append(store.Env, archiveEnv(fakebucket.Start(t))...), "DRIFTWOOD_ROLES=store,edge")
	w.found().flow(store)
	w.awaitStatus(head, allArchived)
	backup := w.backup()
	w.stop(head, store)
	w.jumpAhead(head, store)
	lost := w.flow(store).Last().Seq
	w.awaitStatus(head, allArchived)
	w.stop(store, head)
	require.NoError(t, errors.Join(os.RemoveAll(head.Data), os.RemoveAll(store.Data)))
	require.NoError(t, w.restore(head, backup))
	store.ClusterAddr = harness.NewNode(t, w.directory.URL).ClusterAddr // which nothing names
	w.start(head, store)
	w.requireAbove(head, lost)
}

func TestARestoreThatIsRepeatedAwaitsNoStoreThatItsFolderHasReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	w.flow(n)
	backup := w.backup()
	w.stop(n)
	require.NoError(t, os.RemoveAll(n.Data))
	for range 2 {
		w.deleteState(n)
		require.NoError(t, w.restore(n, backup))
		w.start(n)
		harness.AwaitHealth(t, n)
		require.Empty(t, w.awaitStatus(n, func(wire.Cluster) bool { return true }).Awaited)
		w.stop(n)
	}
}
