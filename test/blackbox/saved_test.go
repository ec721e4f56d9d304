package blackbox

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func saveBackup(t *testing.T, n *harness.Node) string {
	file := filepath.Join(t.TempDir(), "relay.backup")
	n.Do(t, "backup", file)
	return file
}

// restoreSteps follows "Restoring" in docs/backups.md, with a backup or without.
func restoreSteps(t *testing.T, nodes []*harness.Node, backup ...string) {
	for i, n := range nodes {
		n.Kill()
		if i > 0 || len(backup) > 0 {
			require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
		}
	}
	_, err := harness.Run(t, nil, append([]string{"restore", "--data", nodes[0].Data}, backup...)...)
	require.NoError(t, err)
	startAll(t, append(nodes[1:len(nodes):len(nodes)], nodes[0])...)
}

func TestABackupOfARunningClusterRestoresIt(t *testing.T) {
	harness.NeedsReal(t, "one cluster on real disks and sockets")
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelayWith(3, quickRewrite)
	w.flow(nodes...)
	awaitWindow(t, nodes[0], allRewritten)
	nodes[0].Do(t, "domains", "ban", "spam.example.com")
	saved := w.flow(nodes...)
	backup := saveBackup(t, nodes[1])
	// The files that the backup names give way to others.
	lost := w.flow(nodes...)
	nodes[0].Do(t, "domains", "ban", "later.example.com")
	awaitWindow(t, nodes[0], allRewritten)
	awaitNotHeld(t, nodes, saved.Last().Frame[len(saved.Last().Frame)-100:])

	destroy(t, nodes[0])
	restoreSteps(t, nodes, backup)
	w.requireJump(saved, lost, nodes...)
	bans := nodes[2].Do(t, "domains", "list")
	require.Contains(t, bans, "spam.example.com")
	require.Contains(t, bans, "later.example.com")
	awaitWhole(t, nodes...)
	awaitWindow(t, nodes[0], allRewritten)
}

func TestABackupAloneRestoresAllButTheEventsThatAreNotInTheBucket(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t)
	n := w.startRelayWith(1, archiveEnv(server.URL)...)[0]
	archived := w.flow(n)
	awaitWindow(t, n, allArchived)
	n.Env = append(n.Env, "DRIFTWOOD_REWRITE_AFTER=10m")
	restart(t, n)
	saved := w.flow(n)
	backup := saveBackup(t, n)

	destroy(t, n)
	n.Env = append(n.Env, quickRewrite)
	restoreSteps(t, []*harness.Node{n}, backup)
	w.post()
	awaitWindow(t, n, hasLost)
	harness.Subscribe(t, n.URL, archived.Last().Seq).AwaitRefusal(t, "1011")
	n.Do(t, "cluster", "skip-lost", "--yes")
	awaitWindow(t, n, allArchived)
	replay := n.Do(t, "tail", "--cursor", "0", "-n", fmt.Sprint(len(archived)+len(w.authors)))
	require.Regexp(t, fmt.Sprintf(`^(.*commit.*\n){%d}.*OutdatedCursor.*\n(.*commit.*\n){%d}$`, len(archived), len(w.authors)), replay)
	harness.Subscribe(t, n.URL, archived.Last().Seq).AwaitRefusal(t, fmt.Sprint("go on from cursor ", saved.Last().Seq))
	harness.Subscribe(t, n.URL, saved.Last().Seq).Await(t, "the later events", func(h harness.History) bool { return len(h) == len(w.authors) })
	harness.AwaitHealth(t, n)
}

func TestARestoreWithoutAnyEventsHasOneLoss(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t)
	n := w.startRelayWith(1, quickRewrite)[0]
	w.flow(n)
	awaitWindow(t, n, allRewritten)
	n.Env = append(n.Env, "DRIFTWOOD_REWRITE_AFTER=10m")
	restart(t, n)
	w.flow(n)
	time.Sleep(2 * time.Second) // so that the events in extents are due for two segments
	saved := w.flow(n)
	backup := saveBackup(t, n)

	destroy(t, n)
	n.Env = append(append(n.Env, archiveEnv(server.URL)...), quickRewrite)
	restoreSteps(t, []*harness.Node{n}, backup)
	w.post()
	require.Equal(t, saved.Last().Seq, awaitWindow(t, n, hasLost).Window.Lost.Last)
	n.Do(t, "cluster", "skip-lost", "--yes")
	// The first segment has no copy left, and cannot be uploaded.
	awaitWindow(t, n, func(c wire.Cluster) bool {
		return allRewritten(c) && c.Window.Archived > 0 && len(c.Window.Problems) == 0
	})
	for _, e := range []harness.Event{saved[0], saved[len(saved)/2]} {
		harness.Subscribe(t, n.URL, e.Seq).AwaitRefusal(t, fmt.Sprint("go on from cursor ", saved.Last().Seq))
	}
	harness.Subscribe(t, n.URL, saved.Last().Seq).Await(t, "the later events", func(h harness.History) bool { return len(h) == len(w.authors) })
}

func TestFoldersThatWereCopiedInTurnUnderLoadRestore(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelayWith(3, quickRewrite)
	saved := w.flow(nodes...)
	loading, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() {
		for wait.Sleep(loading, 20*time.Millisecond) {
			w.post()
		}
	})
	var putBacks []func()
	for _, n := range nodes {
		n.Stop(t)
		putBacks = append(putBacks, backUp(t, n))
		startAll(t, n)
	}
	stopLoad()
	load.Wait()
	for _, putBack := range putBacks {
		putBack()
	}

	restoreSteps(t, []*harness.Node{nodes[2], nodes[0], nodes[1]})
	w.post()
	awaitWindow(t, nodes[0], func(c wire.Cluster) bool {
		if hasLost(c) {
			nodes[0].Do(t, "cluster", "skip-lost", "--yes")
		}
		return allRewritten(c)
	})
	awaitWhole(t, nodes...)
	harness.AwaitHealth(t, nodes...)
	require.Contains(t, nodes[1].Do(t, "tail", "--cursor", "0", "-n", "1"), saved[0].DID)
	feed := harness.Subscribe(t, nodes[1].URL, awaitWindow(t, nodes[0], allRewritten).Head)
	w.post()
	for _, a := range w.authors {
		feed.AwaitHead(t, a.DID, a.Head.Commit.String())
	}
}

func TestRestoreRefusesWhatItCannotUseAndHarmsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, other := w.startRelay(1)[0], newWorld(t).startRelay(1)[0]
	before := w.flow(n)
	whole, foreign := saveBackup(t, n), saveBackup(t, other)
	content, err := os.ReadFile(whole)
	require.NoError(t, err)
	write := func(content []byte) string {
		file := filepath.Join(t.TempDir(), "bad")
		require.NoError(t, os.WriteFile(file, content, 0o600))
		return file
	}
	refuses := func(data, file, reason string) {
		_, err := harness.Run(t, nil, "restore", "--data", data, file)
		require.ErrorContains(t, err, reason)
	}
	refuses(n.Data, whole, "another driftwood is using")
	n.Stop(t)
	refuses(n.Data, whole, "may be newer than the backup")
	refuses(n.Data, foreign, "another cluster")
	fresh := filepath.Join(t.TempDir(), "data")
	refuses(fresh, write([]byte("hosts")), "not written by driftwood backup")
	refuses(fresh, write(bytes.Replace(content, []byte(fmt.Sprint("format ", model.NewestVersion)), []byte("format 99"), 1)), "run a newer driftwood")
	refuses(fresh, write(content[:len(content)-1]), "unexpected EOF")
	require.NoDirExists(t, filepath.Join(fresh, "sequencer"))
	n.Start(t)
	require.Equal(t, before, w.flow(n)[:len(before)])
}

// This follows "When a start waits" in docs/recovery.md.
func TestAfterATotalOutageWithOneDiskEmptied(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelay(3)
	awaitWhole(t, nodes...)
	before := w.flow(nodes...)
	for _, n := range nodes {
		n.Kill()
	}
	destroy(t, nodes[2])
	for _, n := range nodes {
		n.Start(t)
	}
	for _, survivor := range nodes[:2] {
		harness.Await(t, func() error { return expectText(survivor.Health(t.Context()), "waits for") })
		survivor.Do(t, "cluster", "skip-recovery", "--yes")
	}
	require.Equal(t, before, w.flow(nodes...)[:len(before)])
	awaitWhole(t, nodes...)
}
