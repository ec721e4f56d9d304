//go:build regress

package restore

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// rule redacts the author, and bans a domain.
func (w *world) rule(n *harness.Node) {
	n.Do(w.t, "accounts", "redact", w.account.DID, "--yes", "--no-wait")
	n.Do(w.t, "domains", "ban", "banned.example.com")
}

func (w *world) requireRuled(n *harness.Node, saved harness.History) {
	n.AwaitEdge(w.t)
	replay := harness.Subscribe(w.t, n.URL, 0).Await(w.t, "the saved seqs", func(h harness.History) bool { return len(h) >= len(saved) })
	require.Empty(w.t, replay.Of(w.account.DID, harness.Commit))
	require.Contains(w.t, n.Do(w.t, "domains", "list"), "banned.example.com")
}

// requireRuledLate takes all that was delivered before the rulings turned up. They had redacted only the saved part.
func (w *world) requireRuledLate(n *harness.Node, saved, delivered harness.History) {
	replay := harness.Subscribe(w.t, n.URL, 0).Await(w.t, "the takedown", func(h harness.History) bool { return len(h) > len(delivered) })
	require.Equal(w.t, delivered[len(saved):], replay.Of(w.account.DID, harness.Commit))
	require.Equal(w.t, "takendown", replay.Last().Status)
	require.Contains(w.t, n.Do(w.t, "domains", "list"), "banned.example.com")
}

func TestARestoreUndoesNoRulingThatAStoreHas(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	saved := w.with(slowRewrite).found().flow(head)
	backup := w.backup()
	w.rule(head)
	store.Kill()
	head.Kill()
	require.NoError(t, os.RemoveAll(head.Data))
	require.NoError(t, w.restore(head, backup))
	w.start(store)
	store.AwaitOutput(t, "listening")
	w.start(head)
	head.AwaitOutput(t, "leading")
	require.Regexp(t, "(?s)applying the takedowns.*leading", head.Output())
	w.requireRuled(head, saved)
}

func TestTheRulingsOfAStoreThatReturnsLateAreAppliedThen(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	saved := w.with(slowRewrite).found().flow(head)
	backup := w.backup()
	w.rule(head)
	w.goBack(head, backup)
	w.startWithoutStores(head)
	w.awaitStatus(head, func(c wire.Cluster) bool { return c.Window.Redactions == 0 })
	w.start(store)
	w.awaitStatus(head, func(c wire.Cluster) bool { return c.Window.Redactions == 1 })
	w.requireRuled(head, saved)
}

func awaitBanIn(t *testing.T, server *fakebucket.Server) {
	harness.Await(t, func() error {
		if !server.Holds(t, []byte("banned.example.com")) {
			return errors.New("the bucket lacks the ban")
		}
		return nil
	})
}

// ruledInTheBucketAlone returns a lone node that has been restored, and has yet to start.
func ruledInTheBucketAlone(t *testing.T) (*world, *fakebucket.Server, harness.History) {
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...).found()
	n := w.nodes[0]
	saved := w.flow(n)
	w.awaitFiles(allArchived)
	backup := w.backup()
	w.with(slowRewrite).restart()
	n.GiveWord(t)
	w.rule(n)
	awaitBanIn(t, server)
	n.Kill()
	require.NoError(t, os.RemoveAll(n.Data))
	require.NoError(t, w.restore(n, backup))
	return w, server, saved
}

// readsRulings takes in their listing.
func readsRulings(r *http.Request) bool {
	return r.Method == http.MethodGet && strings.Contains(r.URL.String(), "_rulings")
}

func TestARestoreThatIsKilledAfterItsJumpUndoesNoRuling(t *testing.T) {
	t.Parallel()
	w, server, saved := ruledInTheBucketAlone(t)
	n := w.nodes[0]
	asked, noteAsked := context.WithCancel(t.Context())
	server.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
		if readsRulings(r) {
			noteAsked()
			time.Sleep(2 * time.Second)
		}
		return false
	})
	n.Launch(t)
	<-asked.Done()
	n.Kill()
	require.Contains(t, n.Output(), "the seq jumps")
	w.start(n)
	w.requireRuled(n, saved)
}

func TestARestoreWaitsForTheBucketsRulings(t *testing.T) {
	t.Parallel()
	w, server, saved := ruledInTheBucketAlone(t)
	mended := time.Now().Add(15 * time.Second)
	server.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", func(r *http.Request) bool {
		return readsRulings(r) && time.Now().Before(mended)
	}))
	w.start(w.nodes[0])
	w.requireRuled(w.nodes[0], saved)
}

func TestTheBucketsRulingsApplyLaterIfAnOperatorSkipsThem(t *testing.T) {
	t.Parallel()
	w, server, saved := ruledInTheBucketAlone(t)
	n := w.nodes[0]
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", readsRulings))
	w.start(n)
	w.awaitWaiting(n, "later takedowns")
	n.Do(t, "cluster", "skip-recovery", "--yes")
	delivered := w.flow(n)
	server.SetFault(nil)
	w.awaitStatus(n, func(c wire.Cluster) bool { return c.Window.Redactions == 1 })
	w.requireRuledLate(n, saved, delivered)
}

func TestARestoreUndoesNoRulingThatOnlyTheBucketHas(t *testing.T) {
	t.Parallel()
	w, _, saved := ruledInTheBucketAlone(t)
	n := w.nodes[0]
	w.start(n)
	head := w.awaitStatus(n, func(wire.Cluster) bool { return true })
	require.EqualValues(t, 1, head.Window.Redactions)
	w.requireRuled(n, saved)
}

func TestARestoreUndoesNoRulingInABucketThatOnlyANewStoreReads(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w, head, store := newSplit(t)
	head.Env = append(head.Env, "DRIFTWOOD_ROLES=sequencer,ingest")
	store.Env = append(append(store.Env, "DRIFTWOOD_ROLES=store,edge"), archiveEnv(server)...)
	saved := w.found().flow(store)
	w.awaitStatus(head, allArchived)
	backup := w.backup()
	w.with(slowRewrite).restart()
	head.GiveWord(t)
	w.rule(head)
	awaitBanIn(t, server)
	for _, n := range w.nodes {
		n.Kill()
		require.NoError(t, os.RemoveAll(n.Data))
	}
	require.NoError(t, w.restore(head, backup))
	w.start(store, head)
	head.AwaitOutput(t, "leading")
	require.Regexp(t, "(?s)applying the takedowns.*leading", head.Output())
	w.requireRuled(store, saved)
}

func TestARestoreTakesNoRulingFromAnotherClusterAtAFormerAddress(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	w.found().flow(head)
	w.goBack(head, w.backup())
	stranger := harness.NewNode(t, w.directory.URL)
	stranger.ClusterAddr, stranger.Join = store.ClusterAddr, []string{store.ClusterAddr}
	w.start(stranger)
	stranger.Do(t, "cluster", "init")
	harness.AwaitHealth(t, stranger)
	w.rule(stranger)
	w.start(head)
	require.Zero(t, w.awaitStatus(head, func(wire.Cluster) bool { return true }).Window.Redactions)
}

// reverseTakedown ends the author's takedown, and returns the commits that it makes afterwards.
func (w *world) reverseTakedown(n *harness.Node) harness.History {
	n.Do(w.t, "accounts", "restore", w.account.DID)
	harness.Subscribe(w.t, n.URL, 0).Await(w.t, "the #sync", func(h harness.History) bool { return len(h.Of(w.account.DID, harness.Sync)) > 0 })
	commits := w.flow(n).Of(w.account.DID, harness.Commit)
	return commits[len(commits)-5:]
}

func TestARedactionThatIsAppliedAgainLeavesANewerBackupTheLaterPosts(t *testing.T) {
	t.Parallel()
	for name, rewrite := range map[string]string{"segments": quickRewrite, "extents": slowRewrite} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1).found()
			n := w.nodes[0]
			w.flow(n)
			older := w.backup()
			n.Do(t, "accounts", "redact", w.account.DID, "--yes")
			w.with(rewrite).restart()
			saved := w.reverseTakedown(n)
			if rewrite == quickRewrite {
				w.awaitFiles(allRewritten)
			}
			newer := w.backup()

			w.with(quickRewrite).goBack(n, older)
			w.start(n)
			w.awaitStatus(n, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
			w.goBack(n, newer)
			w.start(n)
			require.Subset(t, w.flow(n).Of(w.account.DID, harness.Commit), saved)
		})
	}
}

func TestARedactionThatTurnsUpAfterItsAccountWasRestoredLeavesThatActive(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	w.with(slowRewrite).found().flow(head)
	head.Do(t, "accounts", "takedown", w.account.DID)
	backup := w.backup()
	w.rule(head)
	w.goBack(head, backup)
	w.startWithoutStores(head)
	w.awaitStatus(head, func(c wire.Cluster) bool { return c.Window.Redactions == 0 })
	head.Do(t, "accounts", "restore", w.account.DID)
	w.start(store)
	w.awaitStatus(head, func(c wire.Cluster) bool { return c.Window.Redactions == 1 })
	replay := w.flow(head)
	notices := replay.Of(w.account.DID, harness.Account)
	require.True(t, notices[len(notices)-1].Active)
	require.NotEmpty(t, replay.Of(w.account.DID, harness.Sync))
}

func TestARestoreRelaysNoRedactedCommitAgainThoughItsAccountWasRestored(t *testing.T) {
	t.Parallel()
	for name, known := range map[string]bool{"a known account": true, "a new account": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1).found()
			n, other := w.nodes[0], w.newCulprit("other")
			w.host.Send(t, other.Post().Frame(1), nil) // so that the host has a cursor
			n.AwaitCursor(t, w.host.URL, 1)
			if known {
				w.flow(n)
			}
			older := w.backup()
			redacted := w.flow(n).Of(w.account.DID, harness.Commit)
			n.Do(t, "accounts", "redact", w.account.DID, "--yes")
			w.reverseTakedown(n)

			w.goBack(n, older)
			w.start(n)
			for _, ev := range w.flow(n).Of(w.account.DID, harness.Commit) {
				require.Greater(t, ev.Rev, redacted[len(redacted)-1].Rev)
			}
		})
	}
}

// A store deletes a lease that it cannot write over, as in a full bucket.
func loseLease(t *testing.T, server *fakebucket.Server) {
	_, err := server.Backend.DeleteObject(fakebucket.Name, "relay/driftwood.lease")
	require.NoError(t, err)
}

func TestARestoreWaitsForTheRulingsOfABucketWithNoLease(t *testing.T) {
	t.Parallel()
	w, server, saved := ruledInTheBucketAlone(t)
	loseLease(t, server)
	mended := time.Now().Add(15 * time.Second)
	server.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", func(r *http.Request) bool {
		return readsRulings(r) && time.Now().Before(mended)
	}))
	w.start(w.nodes[0])
	w.requireRuled(w.nodes[0], saved)
}

func TestSkippedRulingsApplyLaterThoughTheBucketTakesNoLease(t *testing.T) {
	t.Parallel()
	w, server, saved := ruledInTheBucketAlone(t)
	n, isPut := w.nodes[0], func(r *http.Request) bool { return r.Method == http.MethodPut }
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool { return isPut(r) || readsRulings(r) }))
	w.start(n)
	w.awaitWaiting(n, "later takedowns")
	n.Do(t, "cluster", "skip-recovery", "--yes")
	delivered := w.flow(n)
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", isPut))
	w.awaitStatus(n, func(c wire.Cluster) bool { return c.Window.Redactions == 1 })
	w.requireRuledLate(n, saved, delivered)
}

func TestARestoreThatIsNotGivenItsBucketWaitsForTheRulings(t *testing.T) {
	t.Parallel()
	w, _, saved := ruledInTheBucketAlone(t)
	n, env := w.nodes[0], w.nodes[0].Env
	n.Env = append(slices.Clip(env), "DRIFTWOOD_ARCHIVE=")
	w.start(n)
	w.awaitWaiting(n, "later takedowns")
	n.Stop(t)
	n.Env = env
	w.start(n)
	w.requireRuled(n, saved)
}

func TestAnOldDiskThatIsChosenToGoOnWaitsForTheBucketsRulings(t *testing.T) {
	t.Parallel()
	server := fakebucket.Start(t)
	w := newWorld(t, 1, archiveEnv(server)...).found()
	n := w.nodes[0]
	saved := w.flow(n)
	w.awaitFiles(allArchived)
	n.Stop(t)
	old := w.copyOf(n.Data)
	w.with(slowRewrite).start(n)
	w.flow(n)
	n.GiveWord(t)
	w.rule(n)
	awaitBanIn(t, server)
	n.Kill()
	require.NoError(t, os.RemoveAll(n.Data))
	require.NoError(t, os.CopyFS(n.Data, os.DirFS(old)))
	w.start(n)
	w.awaitWaiting(n, "later history")
	w.awaitWaiting(n, "redactions may apply here")
	mended := time.Now().Add(15 * time.Second)
	server.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", func(r *http.Request) bool {
		return readsRulings(r) && time.Now().Before(mended)
	}))
	n.Do(t, "cluster", "skip-recovery", "--yes")
	w.requireRuled(n, saved)
}
