//go:build regress

package restore

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

const asksForTheWord = "waits for your word"

// withNamedExtent returns a backup that names an extent with a secret, once a segment has replaced that.
func withNamedExtent(t *testing.T, env ...string) (w *world, c culprit, secret []byte, backup string, named []string) {
	w = newWorld(t, 1, append(env, "DRIFTWOOD_REWRITE_AFTER=5s")...).found()
	n := w.nodes[0]
	w.flow(n)
	c = w.newCulprit("culprit")
	secret = c.offend(t, n)
	backup, named = w.backup(), w.holders(nil, secret)
	w.awaitStatus(n, func(c wire.Cluster) bool { return allRewritten(c) && c.Window.ReplacedFiles > 0 })
	return w, c, secret, backup, named
}

func TestAnExtentThatABackupNamesStaysForItsRestore(t *testing.T) {
	t.Parallel()
	w, _, _, backup, named := withNamedExtent(t)
	n := w.nodes[0]
	saved := harness.Subscribe(t, n.URL, 0).AwaitHead(t, w.account.DID, w.account.Head.Commit.String())
	w.restart()
	time.Sleep(10 * time.Second)
	require.Contains(t, n.Do(t, "cluster", "status"), "that a backup names")
	w.goBack(n, backup)
	for _, path := range w.files(n) {
		if path != named[0] {
			require.NoError(t, os.Remove(path))
		}
	}
	w.start(n)
	w.requireGoesOn(saved)
}

func TestAnExtentThatABackupNamesGoesWithItsEvents(t *testing.T) {
	t.Parallel()
	w, _, secret, _, _ := withNamedExtent(t, "DRIFTWOOD_RETENTION=30s")
	w.awaitStatus(w.nodes[0], func(c wire.Cluster) bool { return c.Window.ReplacedFiles == 0 && len(w.holders(nil, secret)) == 0 })
}

func TestAnErasureReachesAnExtentThatABackupNames(t *testing.T) {
	t.Parallel()
	w, c, secret, backup, _ := withNamedExtent(t)
	n := w.nodes[0]
	saved := w.flow(n).Of(w.account.DID)[:1]
	n.Do(t, "accounts", "redact", c.DID, "--yes")
	require.Empty(t, w.holders(nil, secret))
	w.goBack(n, backup)
	w.start(n)
	require.Equal(t, saved, w.flow(n).Of(w.account.DID)[:1])
}

func TestExtentsThatBackupsNameGiveWayToTheFeed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, "DRIFTWOOD_REWRITE_AFTER=3s", "DRIFTWOOD_MAX_DISK=32MB").found()
	n, most := w.nodes[0], int64(0)
	w.flow(n)
	for i := range 40 { // they take 40 MB in extents, and little in segments
		c := w.newCulprit(fmt.Sprint("writer", i)) // one host would be delayed at its share of the disk
		commit := c.Commit(atptest.Write{Path: "a.b.c/large", Record: atptest.Record(strings.Repeat("x", 990_000))})
		n.Do(t, "hosts", "add", c.host.Name)
		n.AwaitCursor(t, c.host.URL, c.host.Send(t, commit.Frame(1), nil).Seq)
		w.backup()
		most = max(most, w.awaitStatus(n, allRewritten).Window.ReplacedBytes)
	}
	require.Greater(t, most, int64(10e6))
}

// The original's own folder stands in for an image of its disk, which has the same inodes and times.
// Its redaction may be a new one, or one that the image was taken in the middle of.
func TestAnImageErasesNothingInTheBucketWithoutAnOperatorsWord(t *testing.T) {
	t.Parallel()
	for name, isNew := range map[string]bool{"a new redaction": true, "one under way": false} {
		t.Run(name, func(t *testing.T) {
			w, image, server, _ := archivedWorld(t)
			c := w.newCulprit("culprit")
			secret := c.offend(t, image)
			w.awaitFiles(allArchived)
			needed := w.objects(server)
			if !isNew {
				server.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", func(r *http.Request) bool {
					return r.Method == http.MethodDelete
				}))
				image.Do(t, "accounts", "redact", c.DID, "--yes", "--no-wait")
				time.Sleep(10 * time.Second)
			}
			for range 2 {
				w.stop(image)
				server.SetFault(nil)
				w.start(image)
				harness.AwaitHealth(t, image)
				if isNew {
					_, err := image.Try(t, "accounts", "redact", c.DID, "--yes")
					require.ErrorContains(t, err, "cluster adopt-archive --yes")
				}
				w.awaitHealth(image, http.StatusOK, asksForTheWord)
				require.Empty(t, w.flow(image).Of(c.DID, harness.Commit))
				time.Sleep(40 * time.Second) // in which the lease would allow a deletion
				status := w.awaitStatus(image, allArchived)
				require.Zero(t, status.Window.Erased)
				require.Contains(t, status.Window.Erasing, asksForTheWord)
				require.Subset(t, w.objects(server), needed)
			}

			image.Do(t, "cluster", "adopt-archive", "--yes")
			w.awaitStatus(image, func(c wire.Cluster) bool { return c.Window.Erased == c.Window.Redactions })
			require.Empty(t, w.holders(server, secret))
			image.Do(t, "accounts", "redact", w.account.DID, "--yes") // the word holds until the next such start
		})
	}
}

func TestAStartThatVotersVouchForAsksForNoWord(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, archiveEnv(fakebucket.Start(t))...).found()
	for _, n := range w.nodes {
		w.flow(n)
		w.awaitStatus(n, func(c wire.Cluster) bool { return allArchived(c) && voters(3)(c) })
		n.Kill()
		w.start(n)
		harness.AwaitHealth(t, w.nodes...)
	}
	w.nodes[0].Do(t, "accounts", "redact", w.account.DID, "--yes")
}

func TestObjectsExpireWhileAnErasureWaitsForTheWord(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 1, append(archiveEnv(server), "DRIFTWOOD_RETENTION=40s")...).found()
	n := w.nodes[0]
	w.flow(n)
	w.awaitFiles(allArchived)
	old := w.objects(server)[0]
	w.restart()
	n.Do(t, "accounts", "redact", w.account.DID, "--yes", "--no-wait")
	w.awaitStatus(n, func(wire.Cluster) bool { return !slices.Contains(w.objects(server), old) })
}

// The original's own folder stands in for the image, and is then given its earlier contents back.
func TestAnImagesRedactionWithoutTheWordChangesNoEventOfItsOriginals(t *testing.T) {
	w, n, _, saved := archivedWorld(t)
	w.stop(n)
	original := w.copyOf(n.Data)
	w.start(n)
	harness.AwaitHealth(t, n)
	_, err := n.Try(t, "accounts", "redact", w.account.DID, "--yes")
	require.ErrorContains(t, err, asksForTheWord)
	time.Sleep(10 * time.Second)
	w.stop(n)
	for _, part := range []string{"sequencer", "extents"} {
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, part)))
		require.NoError(t, os.CopyFS(filepath.Join(n.Data, part), os.DirFS(filepath.Join(original, part))))
	}
	for _, name := range []string{"node.json", "rulings"} {
		contents, err := os.ReadFile(filepath.Join(original, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(n.Data, name), contents, 0o600))
	}
	w.startAfterACopy(n)
	time.Sleep(time.Minute)
	replay := harness.Subscribe(t, n.URL, 0).Await(t, "the saved seqs", func(h harness.History) bool { return len(h) >= len(saved) })
	require.Equal(t, saved, replay[:len(saved)])
}

// The relay is no image, and is lost before it is given the word.
func TestARestoreUndoesNoRedactionThatAwaitedTheWord(t *testing.T) {
	t.Parallel()
	for name, asks := range map[string]bool{"from a backup before the reboot": true, "from one after it": false} {
		t.Run(name, func(t *testing.T) {
			w, n, _, saved := archivedWorld(t)
			backup := w.backup()
			w.restart()
			if !asks {
				backup = w.backup()
			}
			w.rule(n)
			w.lose(n, backup)
			w.start(n)
			if asks {
				n.Do(t, "cluster", "accept-rulings", w.awaitQuestion(n, http.StatusServiceUnavailable), "--yes")
			}
			w.requireRuled(n, saved)
		})
	}
}

func TestAnOldDiskUndoesNoRedactionThatAwaitedTheWord(t *testing.T) {
	w, n, _, saved := archivedWorld(t)
	w.restart()
	time.Sleep(5 * time.Second)
	resume := n.Pause()
	old := w.copyOf(n.Data)
	resume()
	w.rule(n)
	n.Kill()
	require.NoError(t, os.RemoveAll(n.Data))
	require.NoError(t, os.CopyFS(n.Data, os.DirFS(old)))
	w.start(n)
	w.requireRuled(n, saved)
}

// The redaction's branch is named after a history of which the bucket may not have heard.
func TestAnOldDiskUndoesNoRedactionFromJustAfterAStart(t *testing.T) {
	t.Parallel()
	for name, keepsMemory := range map[string]bool{"a pause": true, "a reboot": false} {
		t.Run(name, func(t *testing.T) {
			w, n, _, saved := archivedWorld(t)
			w.restart()
			time.Sleep(5 * time.Second)
			w.stop(n)
			putBack := w.image(n)
			n.KeepsMemory = keepsMemory
			w.start(n)
			harness.AwaitHealth(t, n)
			require.NotContains(t, n.Do(t, "accounts", "redact", w.account.DID, "--yes", "--no-wait"), "undo")
			n.Do(t, "domains", "ban", "banned.example.com")
			n.Kill()
			putBack()
			w.start(n)
			w.awaitWaiting(n, "names a later history")
			n.Do(t, "cluster", "skip-recovery", "--yes")
			n.Do(t, "cluster", "accept-rulings", w.awaitQuestion(n, http.StatusServiceUnavailable), "--yes")
			w.requireRuled(n, saved)
		})
	}
}

func TestTheLatestBackupBringsNoRedactionThatAwaitedTheWord(t *testing.T) {
	w, _ := backingUp(t, 1)
	image := w.nodes[0]
	w.flow(image)
	w.awaitBackup()
	w.restart()
	_, err := image.Try(t, "accounts", "redact", w.account.DID, "--yes")
	require.ErrorContains(t, err, asksForTheWord)
	time.Sleep(2 * time.Minute)
	w.loseEveryMachine()
	n := w.nodes[0]
	_, err = w.restoreLatest(n)
	require.NoError(t, err)
	w.start(n)
	w.awaitQuestion(n, http.StatusServiceUnavailable)
}

func TestAnImageThatGoesBackToItsOwnBackupKeepsItsRedactionApart(t *testing.T) {
	w, n, _, _ := archivedWorld(t)
	originals := w.backup()
	w.restart()
	images := w.backup()
	w.rule(n)
	w.goBack(n, images)
	w.start(n)
	harness.AwaitHealth(t, n)
	time.Sleep(30 * time.Second)
	w.lose(n, originals)
	w.start(n)
	w.awaitQuestion(n, http.StatusServiceUnavailable)
}
