//go:build regress

package stores

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/test/harness"
)

// requireNotCalledLost replays until the relay gives up, which it must do without a cursor to go on from.
func (w *world) requireNotCalledLost(after int64) {
	w.Helper()
	w.first.AwaitEdge(w.T)
	harness.Subscribe(w.T, w.first.URL, after).AwaitRefusal(w.T, "1011")
}

// The sequencer does not restart, since after a jump another rule waits for every store.
func TestTheEventsOfAStoreThatIsDownAreNotCalledLost(t *testing.T) {
	w := newWorld(t)
	head, store := w.add("DRIFTWOOD_ROLES=ingest,sequencer"), w.add(storeOnly)
	edge := w.add("DRIFTWOOD_ROLES=edge")
	w.first = edge
	for range 3 {
		w.sendMegabyte()
	}
	saved := w.save(0, 0)
	w.first = head
	for range 2 {
		w.add(storeOnly, "DRIFTWOOD_MAX_DISK=1MiB")
	}
	w.first = edge
	head.Do(t, "cluster", "drain", store.ClusterAddr, "--no-wait")
	store.Kill()
	w.await(func(c wire.Cluster) bool { return c.Unavailable > 0 })
	w.restart(edge)
	w.requireNotCalledLost(saved[0].Seq)
}

func TestAStoreThatDiesInItsDrainIsWaitedForUntilItIsDrainedAgain(t *testing.T) {
	w := newWorld(t)
	head, old := w.add(noStore), w.add(storeOnly)
	for range 3 {
		w.sendMegabyte()
	}
	saved := w.save(0, 0)
	for range 2 { // they take the role, and are too small for any segment
		w.add(storeOnly, "DRIFTWOOD_MAX_DISK=1MiB")
	}
	head.Do(t, "cluster", "drain", old.ClusterAddr, "--no-wait")
	old.Kill()
	w.restart(head)
	w.requireNotCalledLost(saved[0].Seq)

	head.Do(t, "cluster", "drain", old.ClusterAddr, "--no-wait")
	harness.Subscribe(t, head.URL, saved[0].Seq).AwaitRefusal(t, "go on from cursor")
	old.Start(t)
	w.await(func(c wire.Cluster) bool { return c.Unavailable == 0 })
	w.restart(head)
	harness.AwaitHealth(t, head)
	harness.RequireReplay(t, saved, head)
}

func TestFilesThatCannotBeOpenedAreNotLostAndThosePutBackAreSeen(t *testing.T) {
	w := newWorld(t)
	n := w.add()
	saved := w.save(3, 500)
	n.Stop(t)
	paths, aside := files(n), t.TempDir()
	for _, path := range paths {
		require.NoError(t, os.Rename(path, filepath.Join(aside, filepath.Base(path))))
		require.NoError(t, os.Symlink(path, path)) // not even root can open a loop
	}
	n.Start(t)
	w.requireNotCalledLost(saved[0].Seq)

	for _, path := range paths {
		require.NoError(t, os.RemoveAll(path))
	}
	harness.Subscribe(t, n.URL, saved[0].Seq).AwaitRefusal(t, fmt.Sprint("go on from cursor ", saved.Last().Seq))

	for _, path := range paths {
		require.NoError(t, os.Rename(filepath.Join(aside, filepath.Base(path)), path))
	}
	harness.AwaitHealth(t, n)
	harness.RequireReplay(t, saved, n)
}

func TestOneDamagedEventDoesNotStopTheFeed(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_REWRITE_AFTER=3s", "DRIFTWOOD_MAX_DISK=16MiB")
	w.withBucket()
	n := w.add()
	w.send(1, 500)
	w.relayed()
	w.flip(n, files(n)[0], 100)
	w.await(hasLost)
	w.send(300, 60_000)
	w.await(func(c wire.Cluster) bool { return c.Head == 301 && archived(c) })
	harness.Subscribe(t, n.URL, 1).Await(t, "the sound events", func(h harness.History) bool { return len(h) == 300 })
}

func TestDamageIsNotGivenUpWhileAnotherCopyMayBeSound(t *testing.T) {
	t.Parallel()
	// Each takes a store's sound copy away, and returns what brings it back.
	for name, hide := range map[string]func(w *world, n *harness.Node, path string) func(){
		"moved aside": func(w *world, n *harness.Node, path string) func() {
			aside := filepath.Join(w.TempDir(), "aside")
			require.NoError(w, os.Rename(path, aside))
			n.Start(w.T)
			return func() { require.NoError(w, os.Rename(aside, path)) }
		},
		"written off": func(w *world, n *harness.Node, _ string) func() {
			w.add(storeOnly)
			w.first.Do(w.T, "cluster", "drain", n.ClusterAddr, "--no-wait")
			return func() { n.Start(w.T) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "DRIFTWOOD_REWRITE_AFTER=6s", "DRIFTWOOD_MAX_DISK=16MiB")
			w.withBucket()
			head, other := w.add(), w.add(storeOnly)
			w.await(func(c wire.Cluster) bool { return c.SyncCopies == 2 })
			for range 2 { // in records of their own
				w.send(1, 500)
				w.relayed()
			}
			saved := w.relayed()
			other.Kill()
			path := files(other)[0]
			w.flip(head, path, 100)
			bringBack := hide(w, other, path)
			w.await(hasLost)
			w.send(220, 60_000)
			w.await(func(c wire.Cluster) bool { return c.Window.Rewritten > 0 || slices.ContainsFunc(c.Nodes, isCramped) })
			cramped := time.Now()
			w.await(func(c wire.Cluster) bool { return c.Window.Rewritten > 0 || time.Since(cramped) > 20*time.Second })
			bringBack()
			w.await(func(c wire.Cluster) bool { return c.Head == 222 && archived(c) })
			require.EqualValues(t, 222, w.status().Window.Events)
			harness.RequireReplay(t, saved, head)
		})
	}
}

// isCramped is for a store of 16 MiB, of whose room under a fifth is then left.
func isCramped(n wire.Node) bool { return n.Stored > 12_300_000 }

func TestWhatIsGivenUpStaysSoThroughARestart(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_REWRITE_AFTER=3s")
	n := w.add()
	w.send(3, 500)
	w.relayed()
	require.NoError(t, os.Remove(files(n)[0]))
	w.await(hasLost)
	n.Do(t, "cluster", "skip-lost", "--yes")
	n.Kill()
	n.Start(t)
	w.await(func(c wire.Cluster) bool { return c.Window.Rewritten >= 3 })
}

func TestAStoreIsHealthyAgainOnceItsMissingSegmentIsGivenUp(t *testing.T) {
	w := newWorld(t)
	n := w.add()
	w.save(3, 500)
	require.NoError(t, os.Remove(files(n)[0]))
	w.await(hasLost)
	require.Error(t, n.Health(t.Context()))
	n.Do(t, "cluster", "skip-lost", "--yes")
	harness.AwaitHealth(t, n)
	w.await(func(c wire.Cluster) bool { return c.UnderReplicated == 0 && len(c.Window.Problems) == 0 })
}

func TestWhatWasGivenUpOnceDoesNotCoverTheNextLoss(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_REWRITE_AFTER=3s")
	n := w.add()
	w.save(100, 60_000)
	name := files(n)[0]
	for _, at := range []int64{size(name) / 5, size(name) * 4 / 5} { // what is given up spans sound events too
		w.flip(n, name, at)
	}
	w.await(hasLost)
	n.Do(t, "cluster", "skip-lost", "--yes")
	w.eventually("the damaged file to go", func() bool { return size(name) < 0 })
	before := w.await(func(c wire.Cluster) bool { return !hasLost(c) }).Window.Events

	name = files(n)[0]
	w.flip(n, name, size(name)/2)
	after := w.await(func(c wire.Cluster) bool { return hasLost(c) || c.Window.Events < before })
	require.Equal(t, before, after.Window.Events)
}

func TestAFileThatReturnsAsItIsGivenUpIsNotGivenUpLater(t *testing.T) {
	w := newWorld(t)
	head, n := w.add(noStore), w.add(storeOnly)
	saved := w.save(3, 500)
	name, aside := files(n)[0], filepath.Join(t.TempDir(), "aside")
	require.NoError(t, os.Rename(name, aside))
	w.await(hasLost)
	resume := n.Pause() // or it may write the segment again first
	require.NoError(t, os.Rename(aside, name))
	head.Do(t, "cluster", "skip-lost", "--yes") // the row outlasts the loss for a while
	resume()
	w.eventually("the file to be written again", func() bool { return size(name) < 0 })
	harness.AwaitHealth(t, head)
	harness.RequireReplay(t, saved, head)

	require.NoError(t, os.Rename(files(n)[0], aside))
	require.EqualValues(t, 3, w.await(func(c wire.Cluster) bool { return hasLost(c) || c.Window.Events < 3 }).Window.Events)
}

func TestALeaderWithoutItsVotersVouchesForNoLoss(t *testing.T) {
	w := newWorld(t)
	nodes := []*harness.Node{w.add(), w.add(), w.add()}
	w.await(func(c wire.Cluster) bool {
		return !slices.ContainsFunc(c.Nodes, func(n wire.Node) bool { return !n.Voter })
	})
	var leader string
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	secret, _ := strings.CutPrefix(w.first.Env[1], "DRIFTWOOD_CLUSTER_SECRET=")
	peer, err := rpc.New(listener, listener.Addr().String(), secret)
	require.NoError(t, err)
	defer peer.Close()
	ask := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := control.FilesKnown.Call(ctx, peer, leader, &control.None{})
		return err
	}
	harness.Await(t, func() error {
		leader = w.status().Leader
		return ask()
	})
	for _, n := range nodes {
		if n.ClusterAddr != leader {
			n.Kill()
		}
	}
	require.Error(t, ask(), "every look for lost events begins with this call")
}
