//go:build regress

package restore

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

func TestTheStepsAreTakenAgainWithAnotherNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3).found()
	a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
	saved, backup := w.flow(a), w.backup()
	w.goBack(a, backup)
	w.deleteState(w.nodes...)
	require.NoError(t, w.restore(b, backup))
	w.start(a, c)
	w.awaitWaiting(a, "sequencer/ is empty")
	w.start(b)
	w.requireGoesOn(saved)
}

func TestALoneNodeWaitsAfterARestoreThatFailed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	saved, backup, cut := w.flow(n), w.backup(), w.backup()
	require.NoError(t, os.Truncate(cut, 200))
	w.goBack(n, backup)
	w.deleteState(n)
	require.Error(t, w.restore(n, cut))
	w.start(n)
	w.awaitWaiting(n, "sequencer/ is empty")
	w.stop(n)

	// No step 2 is needed for a state that has never run, and a failure leaves it as it was.
	require.NoError(t, w.restore(n, backup))
	require.NoError(t, w.restore(n, backup))
	require.NoError(t, w.restore(n))
	require.ErrorContains(t, w.restore(n, cut), "unexpected EOF")
	w.start(n)
	w.requireGoesOn(saved)
}

func TestOfNodesThatWereAllRestoredTheNewestGoesOn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3).found()
	w.flow(w.nodes[0])
	older := w.backup()
	saved, newer := w.flow(w.nodes[0]), w.backup()
	w.goBack(w.nodes[1], newer)
	require.NoError(t, w.restore(w.nodes[0], older))
	require.NoError(t, w.restore(w.nodes[2], older))
	w.start(w.nodes[0])
	w.awaitWaiting(w.nodes[0], "waits to hear from")
	w.start(w.nodes[1:]...)
	w.requireGoesOn(saved)
	w.awaitStatus(w.nodes[0], voters(3))
}

func TestRestoredNodesThatAreInNobodysListMeet(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	harness.Link(w.nodes[0])
	w.nodes[1].Join, w.nodes[2].Join = w.nodes[0].Join, w.nodes[0].Join
	w.start(w.nodes...)
	w.nodes[0].Do(t, "cluster", "init")
	w.awaitStatus(w.nodes[0], voters(3))
	require.NoError(t, w.nodes[0].RequestCrawl(t.Context(), w.host.Name))
	saved, backup := w.flow(w.nodes[0]), w.backup()
	w.goBack(w.nodes[1], backup)
	require.NoError(t, w.restore(w.nodes[2], backup))
	w.start(w.nodes[:2]...)
	w.awaitWaiting(w.nodes[1], "waits to hear from")
	w.nodes[1].Do(t, "cluster", "skip-recovery", "--yes")
	harness.AwaitHealth(t, w.nodes[:2]...)
	w.start(w.nodes[2])
	w.awaitWaiting(w.nodes[2], "the cluster lives on")
	w.stop(w.nodes[2])
	w.deleteState(w.nodes[2])
	w.start(w.nodes[2])
	w.requireGoesOn(saved)
}

func TestARestoreOfOneNodeOfALiveClusterWaits(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3).found()
	w.awaitStatus(w.nodes[0], voters(3))
	wrong := w.nodes[2]
	w.stop(wrong)
	require.NoError(t, w.restore(wrong))
	w.start(wrong)
	w.awaitWaiting(wrong, "the cluster lives on")
	_, err := wrong.Try(t, "cluster", "skip-recovery", "--yes")
	require.ErrorContains(t, err, "the cluster lives on")
	saved := w.flow(w.nodes[0])

	w.stop(wrong)
	w.deleteState(wrong)
	w.start(wrong)
	w.requireGoesOn(saved)
}

func TestARestoreGoesOnWithoutALostAddressOnlyWhenTold(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3).found()
	saved, backup := w.flow(w.nodes[0]), w.backup()
	w.goBack(w.nodes[0], backup)
	w.nodes = w.nodes[:2]
	w.start(w.nodes[1], w.nodes[0])
	w.awaitWaiting(w.nodes[0], "skip-recovery")
	w.nodes[0].Do(t, "cluster", "skip-recovery", "--yes")
	w.requireGoesOn(saved)
}

func TestAFormerVotersStateIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, "DRIFTWOOD_REPAIR_AFTER=2s").found()
	status := w.awaitStatus(w.nodes[0], voters(3))
	addr := status.Nodes[slices.IndexFunc(status.Nodes, func(n wire.Node) bool { return n.Voter })].Addr
	i := slices.IndexFunc(w.nodes, func(n *harness.Node) bool { return n.ClusterAddr == addr })
	former, other := w.nodes[i], w.nodes[(i+1)%4]
	w.stop(former)
	w.awaitStatus(other, func(c wire.Cluster) bool {
		return voters(3)(c) && !slices.ContainsFunc(c.Nodes, func(n wire.Node) bool { return n.Addr == addr && n.Voter })
	})
	w.start(former)
	w.flow(former)
	w.stop(former)
	require.ErrorContains(t, w.restore(former), "--former-voter")
	require.NoError(t, w.restore(former, "--former-voter"))
}

func TestAnOlderOrForeignStateWaits(t *testing.T) {
	t.Parallel()
	harness.OnBothShapes(t, func(t *testing.T, count int) {
		w, foreign := newWorld(t, count).found(), newWorld(t, 1).found()
		foreign.flow(foreign.nodes[0])
		foreign.stop(foreign.nodes...)
		copyAll := func() (copies []string) {
			w.stop(w.nodes...)
			for _, n := range w.nodes {
				copies = append(copies, w.copyOf(stateOf(n)))
			}
			return copies
		}
		startOn := func(copies ...string) {
			for i, n := range w.nodes {
				w.putState(n, copies[i])
				w.start(n)
			}
		}
		w.flow(w.nodes[0])
		older := copyAll()
		w.start(w.nodes...)
		saved := w.flow(w.nodes[0])
		harness.AwaitHealth(t, w.nodes...)
		current := copyAll()

		startOn(older...)
		for _, n := range w.nodes {
			w.awaitWaiting(n, "older copy")
		}
		w.stop(w.nodes...)
		startOn(slices.Repeat([]string{stateOf(foreign.nodes[0])}, count)...)
		w.awaitWaiting(w.nodes[0], "another cluster")
		w.stop(w.nodes...)
		require.ErrorContains(t, w.restore(w.nodes[0]), "another cluster")

		if count > 1 { // one voter that returns with an old disk needs no operator
			current[1] = older[1]
		}
		startOn(current...)
		w.requireGoesOn(saved)
	})
}

func TestARestoreByRootOntoADiskOfItsOwnLeavesTheFoldersOwner(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	w.flow(n)
	backup := w.backup()
	w.stop(n)
	require.NoError(t, os.RemoveAll(n.Data))
	require.NoError(t, os.MkdirAll(filepath.Join(stateOf(n), "lost+found"), 0o700))
	owner := os.Geteuid()
	if owner == 0 {
		owner = 61234
		require.NoError(t, errors.Join(os.Chown(n.Data, owner, owner), os.Chown(stateOf(n), owner, owner)))
	}
	stranger := filepath.Join(stateOf(n), ".stranger")
	require.NoError(t, os.WriteFile(stranger, nil, 0o600))
	require.NoError(t, w.restore(n, backup))
	require.DirExists(t, filepath.Join(stateOf(n), "state"))
	require.NoError(t, filepath.Walk(n.Data, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			want := owner
			if path == stranger || info.Name() == "lost+found" {
				want = os.Geteuid()
			}
			require.EqualValues(t, want, info.Sys().(*syscall.Stat_t).Uid, path)
		}
		return err
	}))
}

func TestALostOnlyVoterThatTurnsUpAfterARestoreLeadsNoFeed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	lost, other := w.nodes[0], w.nodes[1]
	plain := other.Env
	other.Env = append(slices.Clone(plain), "DRIFTWOOD_ROLES=store,ingest,edge")
	saved, backup := w.found().flow(lost), w.backup()
	w.stop(w.nodes...)
	other.Env = plain
	require.NoError(t, w.restore(other, backup))
	w.start(other)
	w.awaitWaiting(other, "skip-recovery")
	other.Do(t, "cluster", "skip-recovery", "--yes")
	harness.AwaitHealth(t, other)

	w.start(lost)
	w.awaitWaiting(lost, "has another history")
	w.flow(other)
	require.NotContains(t, lost.Output(), "leading")
	w.stop(lost)
	w.deleteState(lost)
	w.start(lost)
	w.requireGoesOn(saved)
}

func TestChangesAreLoggedAndANodeWithNoViewDeniesNoMember(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	w.found()
	head.Do(t, "hosts", "add", w.host.Name)
	require.Contains(t, head.Output(), `made a change" request=/admin/cluster/init`)
	require.Contains(t, head.Output(), `made a change" request=/admin/pds/requestCrawl`)
	w.stop(store, head)
	w.start(store)
	_, err := store.Try(t, "cluster", "drain", head.ClusterAddr, "--undo")
	require.ErrorContains(t, err, "leader")
}

func TestTheOnlySeedAsksTheVotersThatItKnew(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	seed := w.nodes[0]
	for _, n := range w.nodes {
		n.Join = []string{seed.ClusterAddr}
	}
	w.found().awaitStatus(seed, voters(3))
	w.stop(seed)
	older := w.copyOf(stateOf(seed))
	w.start(seed)
	saved := w.flow(seed)
	w.stop(seed)
	require.NoError(t, w.restore(seed))
	w.start(seed)
	w.awaitWaiting(seed, "the cluster lives on")
	w.stop(seed)
	w.putState(seed, older)
	w.start(seed)
	w.requireGoesOn(saved)
}

func TestARestoredSeedWaitsForTheVotersThatAreSilent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	seed := w.nodes[0]
	for _, n := range w.nodes {
		n.Join = []string{seed.ClusterAddr}
	}
	w.found().awaitStatus(seed, voters(3))
	saved := w.flow(seed)
	w.stop(w.nodes...)
	require.NoError(t, w.restore(seed))
	w.start(seed)
	w.awaitWaiting(seed, "waits to hear from")
	require.NotContains(t, seed.Output(), "leading")
	w.deleteState(w.nodes[1:]...)
	w.start(w.nodes[1:]...)
	w.requireGoesOn(saved)
}

func TestLostVotersThatReachTheRestoredRelayLeadNoFeed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	lost, other := w.nodes[:3], w.nodes[3]
	plain := other.Env
	other.Env = append(slices.Clone(plain), "DRIFTWOOD_ROLES=store,ingest,edge")
	w.found().flow(other)
	backup := w.backup()
	w.stop(w.nodes...)
	other.Env = plain
	require.NoError(t, w.restore(other, backup))
	w.start(other)
	harness.Await(t, func() error {
		_, _ = other.Try(t, "cluster", "skip-recovery", "--yes") // for the voters, and then for the stores
		return other.HealthIs(t.Context(), http.StatusOK, "")
	})

	w.start(lost...)
	for _, n := range lost {
		w.awaitWaiting(n, "has another history")
		require.NotContains(t, n.Output(), "leading")
	}
	harness.AwaitHealth(t, other)
}
