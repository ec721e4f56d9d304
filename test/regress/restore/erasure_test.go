//go:build regress

package restore

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// culprit is an account on a host of its own.
type culprit struct {
	*atptest.Account
	host *harness.Host
}

func (w *world) newCulprit(name string) culprit {
	c := culprit{atptest.NewAccount(name), harness.NewHost(w.t)}
	w.directory.Publish(c.DID, c.Document(c.host.URL))
	return c
}

// offend has a node relay a record, and returns a part of it that no compressor can hide.
func (c culprit) offend(t *testing.T, n *harness.Node) (secret []byte) {
	secret = make([]byte, 200)
	_, _ = rand.Read(secret) // it never fails
	writes := c.NewPosts(1)
	writes[0].Record = append([]byte("\xa1\x61x\x58\xc8"), secret...)
	require.NoError(t, n.RequestCrawl(t.Context(), c.host.Name))
	n.AwaitCursor(t, c.host.URL, c.host.Send(t, c.Commit(writes...).Frame(c.host.Sent().Last().Seq+1), c.Export(0)).Seq)
	return secret[100:][:32]
}

// holders looks on every disk, and in a bucket if there is one.
func (w *world) holders(server *fakebucket.Server, secret []byte) (found []string) {
	for _, n := range w.nodes {
		for _, path := range w.files(n) {
			if data, _ := os.ReadFile(path); bytes.Contains(data, secret) { // it may have just been deleted
				found = append(found, path)
			}
		}
	}
	if server != nil && server.Holds(w.t, secret) {
		found = append(found, "the bucket")
	}
	return found
}

func TestARedactionAfterARestoreLeavesWhatANewerBackupNeeds(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"extents", "segments", "a bucket"} {
		t.Run(where, func(t *testing.T) {
			t.Parallel()
			w, settled := newWorld(t, 1), allRewritten
			var server *fakebucket.Server
			if where == "a bucket" {
				server, settled = fakebucket.Start(t), allArchived
				w.with(archiveEnv(server)...)
			}
			n, c := w.found().nodes[0], w.newCulprit("culprit")
			w.flow(n)
			w.awaitFiles(settled)
			older := w.backup()
			w.with(slowRewrite).restart() // so that one file has both accounts
			w.flow(n)
			secret := c.offend(t, n)
			saved := w.flow(n)
			if where != "extents" {
				w.with("DRIFTWOOD_REWRITE_AFTER=10s").restart()
				w.awaitFiles(settled)
			}
			newer := w.backup()

			w.with(quickRewrite).goBack(n, older)
			w.start(n)
			w.awaitStatus(n, hasUnknown)
			require.NotEmpty(t, w.holders(server, secret))
			n.GiveWord(t)
			n.Do(t, "accounts", "redact", c.DID, "--yes")
			require.Empty(t, w.holders(server, secret))

			w.goBack(n, newer)
			w.start(n)
			n.GiveWord(t)
			w.awaitStatus(n, settled)
			offence := slices.IndexFunc(saved, func(ev harness.Event) bool { return ev.DID == c.DID })
			replay := w.flow(n)
			require.Equal(t, saved[:offence], replay[:offence])
			require.Equal(t, harness.Content{Type: harness.Account, DID: c.DID, Status: "takendown"}, replay[offence].Content)
			require.Equal(t, saved[offence+1:], replay[offence+1:len(saved)])
			require.Empty(t, w.holders(server, secret))
		})
	}
}

func TestAnErasureFromABackupReachesACopysObjects(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 1, append(archiveEnv(server), slowRewrite)...).found()
	original, c := w.nodes[0], w.newCulprit("culprit")
	w.flow(original)
	twin := w.snapshot(original)
	twin.Env = append(twin.Env, quickRewrite)
	original.Do(t, "accounts", "redact", c.DID, "--yes", "--no-wait")
	during := w.backup()
	w.stop(original)
	w.start(twin)
	harness.AwaitHealth(t, twin)
	secret := c.offend(t, twin)
	w.awaitStatus(twin, allArchived)
	twin.Kill()
	require.True(t, server.Holds(t, secret))

	w.with(quickRewrite).deleteState(original)
	require.NoError(t, w.restore(original, during))
	w.start(original)
	w.rejectAll(original) // the copy has added a host
	original.GiveWord(t)
	w.awaitStatus(original, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	require.False(t, server.Holds(t, secret))
}

func TestEventsThatAreMissingAfterARestoreWaitForTheOperator(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	saved := w.flow(n)
	w.awaitFiles(allRewritten)
	files := w.files(n)
	w.goBack(n, w.backup())
	for _, file := range files {
		require.NoError(t, os.Remove(file))
	}
	w.start(n)
	w.awaitStatus(n, func(c wire.Cluster) bool { return c.Window.Lost.Last > 0 })
	harness.Subscribe(t, n.URL, saved[0].Seq).AwaitRefusal(t, "1011")
	n.Do(t, "cluster", "skip-lost", "--yes")
	w.awaitStatus(n, func(c wire.Cluster) bool {
		return !slices.Contains(w.files(n), files[0]) && len(w.files(n)) > 0 && len(c.Window.Problems) == 0
	})
	harness.Subscribe(t, n.URL, saved[0].Seq).AwaitRefusal(t, "OutdatedCursor")
}

func TestAnEmptyUnknownFileHoldsUpNoErasure(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	w.flow(n)
	w.awaitFiles(allRewritten)
	w.stop(n)
	require.NoError(t, os.WriteFile(filepath.Join(n.Data, "extents", "000000001000.v1"), nil, 0o600))
	w.start(n)
	w.awaitStatus(n, hasUnknown)
	n.Do(t, "accounts", "redact", w.account.DID, "--yes")
}

// The count from which a file gets its new id goes back with the state.
func TestErasuresFromOneBackupGiveNoTwoFilesOneID(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"segments", "a bucket"} {
		t.Run(where, func(t *testing.T) {
			t.Parallel()
			w, settled := newWorld(t, 1), allRewritten
			if where == "a bucket" {
				settled = allArchived
				w.with(archiveEnv(fakebucket.Start(t))...)
			}
			n, culprits := w.found().nodes[0], []culprit{w.newCulprit("first"), w.newCulprit("second")}
			w.flow(n)
			w.awaitFiles(settled)
			oldest := w.backup()
			w.with(slowRewrite).restart()
			for _, c := range culprits {
				c.offend(t, n)
			}
			saved := w.flow(n).Of(w.account.DID, harness.Commit)
			w.with("DRIFTWOOD_REWRITE_AFTER=10s").restart()
			w.awaitFiles(settled)
			newest := w.backup()

			w.with(quickRewrite).goBack(n, oldest)
			w.start(n)
			w.awaitStatus(n, hasUnknown)
			between := w.backup()
			for _, c := range culprits {
				w.awaitStatus(n, hasUnknown)
				n.GiveWord(t)
				n.Do(t, "accounts", "redact", c.DID, "--yes")
				w.goBack(n, between)
				w.start(n)
			}
			w.awaitStatus(n, hasUnknown)
			w.goBack(n, newest)
			w.start(n)
			require.Equal(t, saved, w.flow(n).Of(w.account.DID, harness.Commit)[:len(saved)])
		})
	}
}

func TestAnErasureLeavesTheOtherEventsOfAnUnknownBatch(t *testing.T) {
	t.Parallel()
	harness.OnBothShapes(t, func(t *testing.T, count int) {
		w := newWorld(t, count, slowRewrite).found()
		n, neighbour := w.nodes[0], atptest.NewAccount("neighbour")
		w.directory.Publish(neighbour.DID, neighbour.Document(w.host.URL))
		w.flow(n)
		older := w.backup()
		w.restart()
		secret := make([]byte, 200)
		_, _ = rand.Read(secret) // it never fails
		for range 20 {
			writes := neighbour.NewPosts(1)
			writes[0].Record = append([]byte("\xa1\x61x\x58\xc8"), secret...)
			w.host.Send(t, neighbour.Commit(writes...).Frame(w.host.Sent().Last().Seq+1), neighbour.Export(0))
			w.post()
		}
		n.AwaitCursor(t, w.host.URL, w.host.Sent().Last().Seq)
		saved, newer := w.flow(n).Of(w.account.DID, harness.Commit), w.backup()

		w.with(quickRewrite).goBack(n, older)
		w.start(w.nodes...)
		harness.AwaitHealth(t, w.nodes...)
		n.AwaitCursor(t, w.host.URL, w.host.Sent().Last().Seq)
		n.Do(t, "accounts", "redact", neighbour.DID, "--yes")
		require.Empty(t, w.holders(nil, secret[:32]))
		w.goBack(n, newer)
		w.start(w.nodes...)
		replay := w.flow(n)
		require.Equal(t, saved, replay.Of(w.account.DID, harness.Commit)[:len(saved)])
		require.Empty(t, replay.Of(neighbour.DID, harness.Commit))
	})
}

// ops/11.
func TestSegmentsThatExpiredSinceABackupAndWereGivenUpHoldUpNoErasure(t *testing.T) {
	harness.NeedsSimulation(t)
	t.Parallel()
	w := newWorld(t, 1, append(archiveEnv(fakebucket.Start(t)), "DRIFTWOOD_RETENTION=20s")...).found()
	n := w.nodes[0]
	postFor := func(seconds int) {
		for range seconds {
			w.post()
			time.Sleep(time.Second)
		}
	}
	postFor(33)
	backup := w.backup()
	postFor(12)
	w.goBack(n, backup)
	w.with("DRIFTWOOD_RETENTION=72h").start(n)
	w.awaitStatus(n, func(c wire.Cluster) bool { return c.Window.Missing > 0 })
	_, err := n.Try(t, "cluster", "finish-restore", "--yes")
	require.ErrorContains(t, err, "have not expired", "by the new retention")
	n.Do(t, "cluster", "skip-lost", "--yes")
	time.Sleep(time.Minute)
	require.Zero(t, w.awaitStatus(n, allRewritten).Window.Lost)
	n.Do(t, "accounts", "redact", w.account.DID, "--yes")
}
