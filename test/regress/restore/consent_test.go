//go:build regress

package restore

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// withSegments returns the feed once the bucket has that many, and a backup that lists them.
func (w *world) withSegments(count int) harness.History {
	w.postSegments(count)
	saved := w.flow(w.nodes[0])
	w.awaitBackup()
	return saved
}

func (w *world) postSegments(count int) {
	for range count {
		w.post()
		time.Sleep(3 * time.Second)
	}
}

// restoreFromBucket takes the steps before finish-restore.
func (w *world) restoreFromBucket() *harness.Node {
	w.loseEveryMachine()
	_, err := w.restoreLatest(w.nodes[0])
	require.NoError(w.t, err)
	w.start(w.nodes...)
	return w.nodes[0]
}

// takeObject removes one from the bucket.
func takeObject(t *testing.T, server *fakebucket.Server, key string) (putBack func()) {
	object, err := server.Backend.GetObject(fakebucket.Name, key, nil)
	require.NoError(t, err)
	data, err := io.ReadAll(object.Contents)
	require.NoError(t, err)
	_, err = server.Backend.DeleteObject(fakebucket.Name, key)
	require.NoError(t, err)
	return func() {
		_, err := server.Backend.PutObject(fakebucket.Name, key, object.Metadata, bytes.NewReader(data), int64(len(data)), nil)
		require.NoError(t, err)
	}
}

func hasLoss(c wire.Cluster) bool { return c.Window.Lost.Last > 0 }

func TestFinishingARestoreGivesUpNoObjectThatFailsForAWhile(t *testing.T) {
	w, server := backingUp(t, 1)
	saved := w.withSegments(40)
	failing := w.objects(server)[1]
	server.SetFault(fakebucket.RefuseIf(http.StatusInternalServerError, "InternalError", func(r *http.Request) bool {
		return r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, failing)
	}))
	n := w.restoreFromBucket()
	harness.AwaitHealth(t, n)
	harness.Follow(t, n.URL, saved[0].Seq)
	w.awaitStatus(n, hasLoss)

	_, err := n.Try(t, "cluster", "finish-restore", "--yes")
	require.ErrorContains(t, err, "the bucket still lists")
	require.Contains(t, n.Do(t, "cluster", "status"), "the bucket still lists")
	server.SetFault(nil)
	w.awaitStatus(n, func(c wire.Cluster) bool { return !hasLoss(c) })
	require.NotContains(t, n.Do(t, "cluster", "finish-restore", "--yes"), "gave up")
	w.requireGoesOn(saved)
}

func TestFinishingARestoreGivesUpNothingThatAnUnfinishedCopyOfTheBucketLacks(t *testing.T) {
	w, server := backingUp(t, 1)
	saved := w.withSegments(40)
	objects := w.objects(server)
	finishCopy := []func(){takeObject(t, server, objects[0]), takeObject(t, server, objects[20])}
	server.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("list-type") && !strings.Contains(r.URL.Query().Get("prefix"), "/_") {
			time.Sleep(5 * time.Second)
		}
		return false
	})
	n := w.restoreFromBucket()
	preview, _ := n.Try(t, "cluster", "finish-restore")
	require.Contains(t, preview, "it would stop")
	_, err := n.Try(t, "cluster", "finish-restore", "--yes")
	require.ErrorContains(t, err, "unfinished copy")
	require.Equal(t, 2, w.awaitStatus(n, hasLoss).Window.Missing)

	for _, putBack := range finishCopy {
		putBack()
	}
	w.awaitStatus(n, func(c wire.Cluster) bool { return !hasLoss(c) })
	w.requireGoesOn(saved)
}

func TestFinishingARestoreGivesUpWhatHasExpiredSinceTheBackup(t *testing.T) {
	w, _ := backingUp(t, 1, "DRIFTWOOD_RETENTION=5m")
	w.postSegments(110)
	backup := w.backup()
	w.postSegments(40)
	n := w.nodes[0]
	w.goBack(n, backup)
	w.start(n)
	preview, _ := n.Try(t, "cluster", "finish-restore")
	require.Contains(t, preview, "it would give up the lost events")
	require.Contains(t, n.Do(t, "cluster", "finish-restore", "--yes"), "gave up the lost events")
	require.Zero(t, w.awaitStatus(n, allRewritten).Window.Lost)
}

func TestFinishingARestoreWaitsForAStoreThatIsSlowToStart(t *testing.T) {
	for _, hasBucket := range []bool{false, true} {
		t.Run(fmt.Sprint("bucket=", hasBucket), func(t *testing.T) {
			harness.NeedsSimulation(t)
			w, head, store := newSplit(t)
			if hasBucket { // which has the rulings, so that the start waits for no store
				w.with(append(archiveEnv(fakebucket.Start(t)), slowRewrite)...)
			}
			saved := w.found().flow(head)
			w.goBack(head, w.backup())
			store.Launch(t)
			store.Machine(t).SetDisk(kernel.Disk{SyncTime: time.Minute})
			time.AfterFunc(50*time.Second, func() { store.Machine(t).SetDisk(kernel.Disk{}) })
			w.start(head)
			harness.Await(t, func() error {
				output, err := head.Try(t, "cluster", "finish-restore", "--yes")
				require.NotContains(t, output, "gave up")
				return err
			})
			require.Equal(t, saved, w.flow(head)[:len(saved)])
		})
	}
}

func TestSkippingNamedEventsGivesUpNoOthers(t *testing.T) {
	w, server := backingUp(t, 1)
	w.withSegments(10)
	n, objects := w.nodes[0], w.objects(server)
	takeObject(t, server, objects[2])
	w.restart()
	shown := w.awaitStatus(n, hasLoss).Window.Lost
	require.Contains(t, n.Do(t, "cluster", "status"), fmt.Sprintf("skip-lost %s --yes", shown.Name()))

	takeObject(t, server, objects[5])
	w.restart()
	lost := w.awaitStatus(n, func(c wire.Cluster) bool { return c.Window.Missing == 2 }).Window.Lost
	for only, refusal := range map[string]string{shown.Name(): "are now among", "records": "no file of kept records", "5": "FIRST-LAST"} {
		_, err := n.Try(t, "cluster", "skip-lost", only, "--yes")
		require.ErrorContains(t, err, refusal)
	}
	require.Equal(t, 2, w.awaitStatus(n, hasLoss).Window.Missing)
	require.Contains(t, n.Do(t, "cluster", "skip-lost", lost.Name(), "--yes"), lost.String())
}

func TestALossThatBeginsInTheBucketTakesOneCommand(t *testing.T) {
	w, server := backingUp(t, 1)
	n := w.nodes[0]
	w.withSegments(5)
	w.with(slowRewrite).restart()
	head := w.flow(n).Last().Seq
	w.stop(n)
	objects := w.objects(server)
	takeObject(t, server, objects[len(objects)-1])
	for _, file := range w.files(n) {
		require.NoError(t, os.Remove(file))
	}
	w.with(quickRewrite).start(n)
	w.awaitStatus(n, func(c wire.Cluster) bool { return c.Window.Missing == 1 && c.Window.Lost.Last == head })
	n.Do(t, "cluster", "skip-lost", "--yes")
	window := w.awaitStatus(n, allRewritten).Window
	require.Zero(t, window.Missing)
	require.Zero(t, window.Lost)
}
