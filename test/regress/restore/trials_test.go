//go:build regress

package restore

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// archivedWorld is a lone node whose events are all in its bucket.
func archivedWorld(t *testing.T) (*world, *harness.Node, *fakebucket.Server, harness.History) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...).found()
	saved := w.flow(w.nodes[0])
	w.awaitFiles(allArchived)
	return w, w.nodes[0], server, saved
}

func (w *world) loseAndRestore(n *harness.Node, backup string) {
	w.lose(n, backup)
	w.start(n)
	harness.AwaitHealth(w.t, n)
}

func TestATrialRestoreTakesNothingFromAStoppedOriginal(t *testing.T) {
	t.Parallel()
	for name, inACopy := range map[string]bool{"in a new folder": false, "in a copy that has run": true} {
		t.Run(name, func(t *testing.T) {
			w, original, server, saved := archivedWorld(t)
			needed, backup, trial := w.objects(server), w.backup(), w.snapshot(original)
			if w.stop(original); inACopy {
				w.start(trial)
				w.awaitHealth(trial, http.StatusOK, movedWarning)
				time.Sleep(3 * time.Second)
				w.stop(trial)
				w.deleteState(trial)
			} else {
				trial.Data = t.TempDir()
			}
			require.NoError(t, w.restore(trial, backup))
			w.start(trial)
			harness.AwaitHealth(t, trial)
			_, err := trial.Try(t, "accounts", "redact", w.account.DID, "--yes")
			time.Sleep(30 * time.Second)
			w.stop(trial)

			w.startAfterACopy(original)
			require.Zero(t, w.awaitStatus(original, hasUnknown).Window.Redactions)
			require.Subset(t, w.objects(server), needed)
			require.ErrorContains(t, err, "adopt-archive")
			w.requireGoesOn(saved)
		})
	}
}

func TestAMovedRelayKeepsItsRulingsInItsBucket(t *testing.T) {
	t.Parallel()
	for name, adopts := range map[string]bool{"for its own backups": false, "for all once it has adopted": true} {
		t.Run(name, func(t *testing.T) {
			w, n, _, saved := archivedWorld(t)
			backup, moved := w.backup(), w.snapshot(n).Data
			w.stop(n)
			n.Data = moved
			w.with(slowRewrite).start(n)
			if w.awaitHealth(n, http.StatusOK, movedWarning); !adopts {
				backup = w.backup()
			}
			w.restart()
			w.rule(n)
			require.NotContains(t, n.Do(t, "domains", "ban", "other.example.com"), "a restore would undo it")
			if adopts {
				w.adopt(n)
			}
			w.loseAndRestore(n, backup)
			w.requireRuled(n, saved)
		})
	}
}

func TestARulingIsInTheBucketBeforeItIsConfirmed(t *testing.T) {
	w, n, server, _ := archivedWorld(t)
	backup := w.backup()
	server.SetFault(func(http.ResponseWriter, *http.Request) bool {
		time.Sleep(300 * time.Millisecond)
		return false
	})
	require.NotContains(t, n.Do(t, "domains", "ban", "a.example.com", "b.example.com"), "restore")
	w.loseAndRestore(n, backup)
	require.Contains(t, n.Do(t, "domains", "list"), "b.example.com")
}

func TestARulingThatTheBucketRefusesIsSaidToBeUnsaved(t *testing.T) {
	w, n, server, _ := archivedWorld(t)
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool {
		return r.Method == http.MethodPut && strings.Contains(r.URL.Path, "_rulings")
	}))
	require.Contains(t, n.Do(t, "accounts", "takedown", w.account.DID), "a restore would undo it")
	w.awaitHealth(n, http.StatusOK, "lacks the newest takedowns")
}

// The original's own folder stands in for an image of its disk, which has the same inodes and times.
func TestAnImageOfADiskDeletesNothingOfAStoppedOriginals(t *testing.T) {
	w, image, server, _ := archivedWorld(t)
	needed := w.objects(server)[0]
	w.restart()
	_, err := image.Try(t, "accounts", "redact", w.account.DID, "--yes")
	require.ErrorContains(t, err, asksForTheWord)
	time.Sleep(time.Minute)
	require.Contains(t, w.objects(server), needed)
}

func TestATrialsRedactionStandsInForNoObjectOfTheOriginals(t *testing.T) {
	w, original, _, _ := archivedWorld(t)
	culprit := w.newCulprit("culprit")
	w.with(slowRewrite).restart()
	culprit.offend(t, original)
	saved := w.flow(original).Of(w.account.DID)
	w.with(quickRewrite).restart() // so that one segment has both accounts
	w.awaitFiles(allArchived)
	backup, trial := w.backup(), w.snapshot(original)
	w.stop(original)
	trial.Data = t.TempDir()
	require.NoError(t, w.restore(trial, backup))
	w.start(trial)
	harness.AwaitHealth(t, trial)
	trial.Do(t, "accounts", "redact", w.account.DID, "--yes", "--no-wait")
	time.Sleep(10 * time.Second)
	w.stop(trial)

	w.startAfterACopy(original)
	if w.health(original, http.StatusOK, "adopt-archive") == nil {
		w.adopt(original)
	}
	original.GiveWord(t)
	backup = w.backup()
	original.Do(t, "accounts", "redact", culprit.DID, "--yes")
	w.goBack(original, backup)
	w.start(original)
	original.GiveWord(t)
	w.awaitStatus(original, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	require.Equal(t, saved, w.flow(original).Of(w.account.DID)[:len(saved)])
}

func TestACopysRedactionOfEventsInExtentsStandsInForNoneOfTheOriginals(t *testing.T) {
	w, original, server, _ := archivedWorld(t)
	own := len(w.objects(server))
	w.with(slowRewrite).restart()
	saved, backup, twin := w.flow(original), w.backup(), w.snapshot(original)
	twin.Env = append(twin.Env, "DRIFTWOOD_REWRITE_AFTER=20s")
	w.stop(original)
	w.start(twin)
	harness.AwaitHealth(t, twin)
	twin.Do(t, "accounts", "redact", w.account.DID, "--yes", "--no-wait")
	w.awaitStatus(twin, allRewritten)
	w.newCulprit("later").offend(t, twin) // uploads go in order, so this one's shows that the redacted segment has had its turn
	w.awaitStatus(twin, func(c wire.Cluster) bool { return allRewritten(c) && len(w.objects(server)) > own })
	w.stop(twin)
	w.with(quickRewrite).startAfterACopy(original)
	w.awaitFiles(allArchived)
	w.goBack(original, backup)
	w.start(original)
	w.rejectAll(original)
	w.awaitStatus(original, allArchived)
	replay := harness.Subscribe(t, original.URL, 0).Await(t, "the saved seqs", func(h harness.History) bool { return len(h) >= len(saved) })
	require.Equal(t, saved, replay[:len(saved)])
}

func TestARedactionAfterASecondTrialStopsNoUploadOfNewEvents(t *testing.T) {
	w, original, _, _ := archivedWorld(t)
	backup := w.backup()
	contest := func() {
		trial := harness.NewNode(t, w.directory.URL)
		trial.Env = original.Env
		require.NoError(t, w.restore(trial, backup))
		w.start(trial)
		w.awaitHealth(original, http.StatusOK, "another relay has used")
		w.stop(trial)
	}
	contest()
	w.adopt(original)
	contest()
	original.Do(t, "accounts", "redact", w.newCulprit("culprit").DID, "--yes", "--no-wait")
	head := w.flow(original).Last().Seq
	w.awaitStatus(original, func(c wire.Cluster) bool { return c.Head >= head && allArchived(c) })
}
