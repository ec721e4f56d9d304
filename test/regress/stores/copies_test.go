//go:build regress

package stores

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

func TestANodeThatGivesUpTheRoleHandsItsCopiesOverAndErasesThem(t *testing.T) {
	w := newWorld(t)
	head := w.add()
	saved := w.save(3, 500)
	secret := w.send(1, 500)
	w.relayed()
	w.restart(head, noStore)
	w.await(func(c wire.Cluster) bool { return c.Unavailable > 0 })

	store := w.add(storeOnly)
	w.await(emptied(head))
	harness.RequireReplay(t, saved, head)
	head.Do(t, "accounts", "redact", w.author.DID, "--yes")
	require.False(t, holds(head, secret) || holds(store, secret))
}

func TestARemovalTakesNoStoreAwayBeforeTheOthersCopiesAreRead(t *testing.T) {
	w := newWorld(t)
	head, leaving := w.add(noStore), w.add(storeOnly)
	others := []*harness.Node{w.add(storeOnly), w.add(storeOnly)}
	saved := w.save(600, 60_000)
	name := files(leaving)[0]
	for _, n := range others { // each then rests for many seconds before its next check
		w.restart(n)
	}
	for _, n := range others {
		w.eventually("a check of all its files", func() bool { return w.scrubbed(n) >= 600*60_000 })
	}
	for _, n := range others {
		w.flip(n, name, 40)
	}
	head.Do(t, "cluster", "remove", leaving.ClusterAddr)
	leaving.AwaitEnd(t)
	w.restart(head)
	harness.AwaitHealth(t, head)
	harness.RequireReplay(t, saved, head)
}

func (w *world) scrubbed(n *harness.Node) (bytes float64) {
	if found := regexp.MustCompile(`(?m)^\w+scrubbed\w* (.+)$`).FindStringSubmatch(n.Metrics(w.T)); found != nil {
		bytes, _ = strconv.ParseFloat(found[1], 64)
	}
	return bytes
}

func TestAnIngestNodeThatWakesStoresNothingThatWasErased(t *testing.T) {
	w := newWorld(t)
	core := w.add("DRIFTWOOD_ROLES=store,sequencer,edge")
	ingest := w.add("DRIFTWOOD_ROLES=ingest")
	w.send(1, 500)
	w.relayed()
	resume := ingest.Pause()
	secret := w.send(1, 500)
	core.Do(t, "accounts", "redact", w.author.DID, "--yes")
	resume()
	w.eventually("the host to be read again", func() bool {
		require.False(t, holds(core, secret))
		var status struct{ Seq int64 }
		return harness.Call(t, core.URL, "", "com.atproto.sync.getHostStatus?hostname="+w.host.Name, nil, &status) == nil && status.Seq == 2
	})
	require.False(t, holds(core, secret))
}

func TestTheRecordsBehindABadOneAreMovedToo(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_REWRITE_AFTER=4s")
	head, old := w.add(noStore), w.add(storeOnly)
	w.save(100, 60_000)
	name := files(old)[0]
	w.flip(old, name, size(name)/5)
	want, err := os.ReadFile(name)
	require.NoError(t, err)
	w.await(hasProblem("damaged or missing on every store"))

	successors := []*harness.Node{w.add(storeOnly), w.add(storeOnly)}
	head.Do(t, "cluster", "remove", old.ClusterAddr)
	old.AwaitEnd(t)
	for _, n := range successors {
		got, err := os.ReadFile(filepath.Join(n.Data, "extents", filepath.Base(name)))
		require.NoError(t, err)
		behind := len(want) / 4
		require.True(t, len(got) == len(want) && string(got[behind:]) == string(want[behind:]))
	}
}

func TestCopiesAvoidAStoreThatHasNoRoomForThem(t *testing.T) {
	w := newWorld(t)
	w.add(noStore)
	leaving := w.add(storeOnly)
	w.add(storeOnly)
	w.add(storeOnly)
	for range 6 {
		w.save(50, 60_000)
	}
	w.add(storeOnly, "DRIFTWOOD_MAX_DISK=1MiB")
	w.add(storeOnly)
	w.first.Do(t, "cluster", "drain", leaving.ClusterAddr)
}

func TestADeadStoreIsRemovedWhileAnotherIsDead(t *testing.T) {
	w := newWorld(t)
	w.add(noStore)
	stores := []*harness.Node{w.add(storeOnly), w.add(storeOnly), w.add(storeOnly)}
	saved := w.save(3, 500)
	w.add(storeOnly)
	stores[0].Kill()
	stores[1].Kill()
	w.first.Do(t, "cluster", "remove", stores[0].ClusterAddr)
	harness.RequireReplay(t, saved, w.first)
}

func TestTheOnlyStoreIsReplacedAndWhatItHadIsGivenUp(t *testing.T) {
	w := newWorld(t)
	head, store := w.add(noStore), w.add(storeOnly)
	w.save(3, 500)
	w.destroy(store)
	store.Start(t)
	w.send(1, 500)
	w.await(func(c wire.Cluster) bool { return c.Head == 4 && c.SyncCopies == 1 })

	// The lost store stays a member, and holds up any erasure, for as long as segments are on it alone.
	head.Do(t, "accounts", "redact", w.author.DID, "--yes", "--no-wait")
	w.await(func(c wire.Cluster) bool {
		if hasLost(c) {
			_, _ = head.Try(t, "cluster", "skip-lost", "--yes") // the row may be gone by now
		}
		return c.Window.Erased == 1 && len(c.Nodes) == 2
	})
}

func TestInitOnEveryNodeAtOnceCreatesOneCluster(t *testing.T) {
	w := newWorld(t)
	for range 10 {
		nodes := []*harness.Node{harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL)}
		harness.Link(nodes...)
		for _, n := range nodes {
			n.Start(t)
		}
		for _, n := range nodes {
			n.AwaitOutput(t, "waiting for a cluster")
		}
		var created atomic.Int32
		var calls sync.WaitGroup
		for _, n := range nodes {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, n.URL+"/admin/cluster/init", nil)
			require.NoError(t, err)
			request.SetBasicAuth("admin", n.Password)
			calls.Go(func() {
				if answer, err := http.DefaultClient.Do(request); err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK {
					created.Add(1)
				}
			})
		}
		calls.Wait()
		require.EqualValues(t, 1, created.Load())
		for _, n := range nodes {
			n.Kill()
		}
	}
}

func TestAfterARestoreAFormerStoresNewerFilesAreRead(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_REWRITE_AFTER=5s")
	head := w.add()
	w.send(3, 500)
	saved, backup := w.relayed(), filepath.Join(t.TempDir(), "backup")
	head.Do(t, "backup", backup)
	w.save(0, 0)
	head.Stop(t)
	require.NoError(t, os.RemoveAll(filepath.Join(head.Data, "sequencer")))
	_, err := harness.Run(t, nil, "restore", "--data", head.Data, backup)
	require.NoError(t, err)
	head.Env = append(head.Env, noStore)
	head.Start(t)
	w.add(storeOnly)
	harness.AwaitHealth(t, head)
	harness.RequireReplay(t, saved, head)
}

func TestAfterARestoreCopiesAreShortUntilTheyAreMade(t *testing.T) {
	w := newWorld(t)
	n := w.add()
	w.save(3, 500)
	n.Stop(t)
	_, err := harness.Run(t, nil, "restore", "--data", n.Data)
	require.NoError(t, err)
	n.Start(t)
	w.await(func(c wire.Cluster) bool {
		require.False(t, c.Unavailable > 0 && c.UnderReplicated == 0, "the manual lets the next node go at that")
		return c.Unavailable == 0
	})
}

func TestANewLeaderWaitsForAFormerStoreThatIsDown(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_REWRITE_AFTER=5s")
	head, former := w.add(noStore), w.add(storeOnly)
	w.send(3, 500)
	saved, backup := w.relayed(), filepath.Join(t.TempDir(), "backup")
	head.Do(t, "backup", backup)
	w.save(0, 0)
	head.Stop(t)
	former.Stop(t)
	require.NoError(t, os.RemoveAll(filepath.Join(head.Data, "sequencer")))
	_, err := harness.Run(t, nil, "restore", "--data", head.Data, backup)
	require.NoError(t, err)
	head.Start(t)
	former.Env = append(former.Env, "DRIFTWOOD_ROLES=ingest")
	former.Start(t)
	w.await(func(c wire.Cluster) bool { return len(c.Nodes) == 2 })

	former.Kill()
	w.restart(head)
	w.add(storeOnly)
	w.requireNotCalledLost(saved[0].Seq)
	former.Start(t)
	w.await(func(c wire.Cluster) bool { return c.Window.Rewritten >= saved.Last().Seq && c.Unavailable == 0 })
	harness.RequireReplay(t, saved, head)
}

func TestAfterARestoreCopiesAreShortBeforeAnyStoreHasJoined(t *testing.T) {
	w := newWorld(t)
	head, store := w.add(noStore), w.add(storeOnly)
	w.save(3, 500)
	store.Stop(t)
	head.Stop(t)
	_, err := harness.Run(t, nil, "restore", "--data", head.Data)
	require.NoError(t, err)
	head.Start(t)
	harness.Await(t, func() error {
		return head.HealthIs(t.Context(), http.StatusServiceUnavailable, "may have later takedowns")
	})
	head.Do(t, "cluster", "skip-recovery", "--yes")
	status := w.status()
	require.Positive(t, status.Unavailable)
	require.Positive(t, status.UnderReplicated)
}

// A2.
func TestHistoryStaysUnavailableAfterOtherStoresAreToCopyIt(t *testing.T) {
	w := newWorld(t)
	w.add(noStore)
	holders := []*harness.Node{w.add(storeOnly), w.add(storeOnly), w.add(storeOnly)}
	saved := w.save(3, 500)
	w.add(storeOnly)
	w.add(storeOnly)
	for _, n := range holders {
		n.Kill()
	}
	status := w.await(func(c wire.Cluster) bool {
		return !slices.ContainsFunc(c.Nodes, func(n wire.Node) bool { return n.Up && n.DiskTotal > 0 && n.Extents < c.Window.Segments })
	})
	time.Sleep(3 * time.Second) // longer than --repair-after
	require.GreaterOrEqual(t, w.status().Unavailable, status.Window.Segments)
	warns := func() bool {
		var health wire.Health
		require.NoError(t, harness.Call(t, w.first.URL, "", "_health", nil, &health))
		return strings.Contains(health.Message, "cannot be replayed")
	}
	w.eventually("a warning", warns)

	holders[0].Start(t)
	w.await(func(c wire.Cluster) bool { return c.Unavailable == 0 })
	w.eventually("the warning to end", func() bool { return !warns() })
	harness.RequireReplay(t, saved, w.first)
}
