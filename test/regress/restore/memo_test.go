//go:build regress

package restore

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

const jumpMessage = "the seq jumps"

var refusing = fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown")

func (w *world) keepingMemory() *world {
	for _, n := range w.nodes {
		n.KeepsMemory = true
	}
	return w
}

// image returns what takes a stopped node's disk back to this moment, as a file system's snapshot does: the folder stays the same one.
func (w *world) image(n *harness.Node) (putBack func()) {
	const birth = ".born"
	copied := w.copyOf(n.Data)
	require.NoError(w.t, os.Remove(filepath.Join(copied, birth)))
	return func() {
		entries, err := os.ReadDir(n.Data)
		require.NoError(w.t, err)
		for _, entry := range entries {
			if entry.Name() != birth {
				require.NoError(w.t, os.RemoveAll(filepath.Join(n.Data, entry.Name())))
			}
		}
		require.NoError(w.t, os.CopyFS(n.Data, os.DirFS(copied)))
	}
}

func TestARestartBesideASilentBucketGoesOnWithTheNextSeq(t *testing.T) {
	harness.OnBothShapes(t, func(t *testing.T, count int) {
		server := fakebucket.Start(t)
		w := newWorld(t, count, archiveEnv(server)...).keepingMemory().found()
		saved := w.flow(w.nodes[0])
		w.awaitStatus(w.nodes[0], func(c wire.Cluster) bool { return allArchived(c) && voters(count)(c) })
		last := saved.Last().Seq
		server.SetFault(refusing)
		for _, end := range []func(*harness.Node){func(n *harness.Node) { n.Kill() }, func(n *harness.Node) { n.Stop(t) }} {
			for _, n := range w.nodes {
				end(n)
			}
			w.start(w.nodes...)
			harness.AwaitHealth(t, w.nodes...)
			w.post()
			next := harness.Subscribe(t, w.nodes[0].URL, last).AwaitHead(t, w.account.DID, w.account.Head.Commit.String())
			require.Equal(t, last+1, next[0].Seq)
			last = next.Last().Seq
		}
		server.SetFault(nil)
		w.requireGoesOn(saved)
		w.nodes[0].Do(t, "accounts", "redact", w.account.DID, "--yes") // with no adopt-archive
	})
}

// hideCopies makes the copies so far leave no trace in the folder, as snapshots do, so that only the memo can tell.
func (w *world) hideCopies(n *harness.Node) {
	require.NoError(w.t, os.Chtimes(filepath.Join(n.Data, "unread"), time.Unix(0, 0), time.Time{}))
}

// Each of these has a memo that is the last process's, and must jump all the same.
func TestAMemoVouchesOnlyForTheDiskThatItsProcessLeft(t *testing.T) {
	goOn := func(w *world, n *harness.Node) {
		w.hideCopies(n)
		w.start(n)
		w.flow(n)
		n.Kill()
	}
	for name, meanwhile := range map[string]func(*world, *harness.Node){
		"a snapshot that is put back": func(w *world, n *harness.Node) {
			putBack := w.image(n)
			goOn(w, n)
			putBack()
		},
		"a copy of the folder": func(w *world, n *harness.Node) { n.Data = w.copyOf(n.Data) },
		"a folder whose copy has run": func(w *world, n *harness.Node) {
			original := n.Data
			n.Data = w.copyOf(original)
			goOn(w, n)
			n.Data = original
		},
		"a folder whose backup has run": func(w *world, n *harness.Node) {
			w.start(n)
			harness.AwaitHealth(w.t, n)
			backup, original := w.backup(), n.Data
			n.Kill()
			n.Data = filepath.Join(w.t.TempDir(), "restored")
			require.NoError(w.t, w.restore(n, backup))
			w.start(n)
			harness.AwaitHealth(w.t, n)
			n.Kill()
			n.Data = original
		},
		"a long stop": func(w *world, _ *harness.Node) {
			harness.NeedsSimulation(w.t)
			time.Sleep(11 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1).keepingMemory().found()
			n := w.nodes[0]
			saved := w.flow(n)
			time.Sleep(2 * time.Second) // for the log to have the time
			n.Kill()
			meanwhile(w, n)
			w.hideCopies(n)
			w.start(n)
			w.requireGoesOn(saved)
			require.Contains(t, n.Output(), jumpMessage)
		})
	}
}

func TestASecondProcessOnAFolderLeavesItsMemoAlone(t *testing.T) {
	w := newWorld(t, 1).keepingMemory().found()
	n := w.nodes[0]
	saved := w.flow(n)
	second := *n
	second.Launch(t, "--listen", harness.FreeAddress(t))
	second.AwaitEnd(t)
	require.Contains(t, second.Output(), "another driftwood is using")
	w.flow(n)
	n.Kill()
	w.start(n)
	w.requireGoesOn(saved)
	require.NotContains(t, n.Output(), jumpMessage)
}

func TestARestartStopsOnceTheBucketShowsThatTheRelayWasRestoredElsewhere(t *testing.T) {
	for _, silentAtFirst := range []bool{false, true} {
		server := fakebucket.Start(t)
		w := newWorld(t, 1, archiveEnv(server)...).keepingMemory().found()
		old := w.nodes[0]
		w.flow(old)
		w.awaitStatus(old, allArchived)
		backup := w.backup()
		old.Kill()
		restored := harness.NewNode(t, w.directory.URL)
		restored.Env = old.Env
		require.NoError(t, w.restore(restored, backup))
		w.start(restored)
		harness.AwaitHealth(t, restored)
		time.Sleep(3 * time.Second) // for its lease
		restored.Stop(t)

		if silentAtFirst {
			server.SetFault(refusing)
		}
		w.start(old)
		if silentAtFirst {
			harness.AwaitHealth(t, old)
			server.SetFault(nil)
		} else {
			old.AwaitOutput(t, "the archive names a later history")
			require.NotContains(t, old.Output(), "msg=leading")
		}
		w.awaitWaiting(old, "the archive names a later history")
	}
}

// The voter has run on another machine meanwhile, so its memo is that of a process which the others have replaced.
func TestAVoterReturnsToAMachineThatStillHasItsMemo(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, 3).keepingMemory().found()
	former, witness, third := w.nodes[0], w.nodes[1], w.nodes[2]
	w.flow(former)
	w.awaitStatus(former, voters(3))
	former.Kill()
	twin := harness.NewNode(t, w.directory.URL)
	twin.Data, twin.Env, twin.Join = w.copyOf(former.Data), former.Env, former.Join
	w.start(twin)
	harness.AwaitHealth(t, twin)
	w.awaitStatus(twin, voters(3))
	third.Kill()
	saved := w.flow(twin)
	twin.Kill()
	witness.Kill()

	w.start(former)
	time.Sleep(3 * time.Second)
	w.start(third)
	time.Sleep(time.Minute)
	require.Error(t, third.Health(t.Context()), "only the witness has what the twin committed")
	require.Contains(t, former.Output(), "starting again")
	w.start(witness)
	w.requireGoesOn(saved)
}

func TestTheBucketShowsThatASnapshotFromAPauseIsOld(t *testing.T) {
	w := newWorld(t, 1, archiveEnv(fakebucket.Start(t))...).keepingMemory().found()
	n := w.nodes[0]
	w.flow(n)
	w.awaitStatus(n, allArchived)
	w.stop(n)
	putBack := w.image(n)
	w.start(n)
	w.flow(n)
	w.awaitStatus(n, allArchived)
	require.NotContains(t, n.Output(), jumpMessage)
	w.stop(n)
	putBack()
	w.start(n)
	w.awaitWaiting(n, "the archive names a later history")
}
