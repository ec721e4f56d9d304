//go:build regress

package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

func (w *world) rename(n *harness.Node, handle string) {
	time.Sleep(10 * time.Millisecond)
	n.AwaitCursor(w.t, w.host.URL, w.host.Send(w.t, w.account.IdentityFrame(w.host.Sent().Last().Seq+1, handle), nil).Seq)
}

func handles(h harness.History) (all []string) {
	for _, ev := range h {
		all = append(all, ev.Handle)
	}
	return all
}

func TestARestoreRelaysNoRedactedHandleAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	w.flow(n)
	backup := w.backup()
	w.rename(n, "erased.test")
	n.Do(t, "accounts", "redact", w.account.DID, "--yes")
	w.reverseTakedown(n)
	w.rename(n, "harmless.test")
	w.goBack(n, backup)
	w.start(n)
	relayed := handles(w.flow(n))
	require.NotContains(t, relayed, "erased.test")
	require.Contains(t, relayed, "harmless.test")
}

func TestARedactionThatALateStoreBringsErasesOnlyWhatItHadErased(t *testing.T) {
	t.Parallel()
	w, head, late := newSplit(t)
	w.found().flow(head)
	other := w.addStore(late)
	w.awaitStatus(head, func(c wire.Cluster) bool {
		return allRewritten(c) && len(w.files(other)) >= c.Window.Segments && c.UnderReplicated == 0
	})
	backup := w.backup()
	w.rename(head, "erased.test")
	redacted := w.flow(head).Of(w.account.DID, harness.Commit).Last().Rev
	w.stop(other)
	head.Do(t, "accounts", "redact", w.account.DID, "--yes", "--no-wait")
	head.Do(t, "accounts", "restore", w.account.DID)
	w.goBack(head, backup)
	w.start(other)
	w.startWithoutStores(head)
	harness.AwaitHealth(t, head)
	w.rename(head, "harmless.test")
	commits := w.flow(head).Of(w.account.DID, harness.Commit)

	w.start(late)
	w.awaitStatus(head, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	replay := harness.Subscribe(t, head.URL, 0).Await(t, "the saved seqs", func(h harness.History) bool { return h.Last().Seq >= commits.Last().Seq })
	require.Equal(t, commits[len(commits)-5:], replay.Of(w.account.DID, harness.Commit))
	require.Greater(t, commits[len(commits)-5].Rev, redacted)
	require.NotContains(t, handles(replay), "erased.test")
	require.Contains(t, handles(replay), "harmless.test")
}

func TestAnAccountThatWasTakenDownAheadIsResyncedWhenItIsRestored(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	n.Do(t, "accounts", "takedown", w.account.DID)
	w.post()
	n.AwaitCursor(t, w.host.URL, w.host.Sent().Last().Seq)
	n.Do(t, "accounts", "restore", w.account.DID)
	harness.Subscribe(t, n.URL, 0).AwaitHead(t, w.account.DID, w.account.Head.Commit.String())
}

func TestARestoreAnnouncesTheTakedownOfAnAccountThatIsNewerThanTheBackup(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n, backup := w.nodes[0], w.backup()
	w.flow(n)
	n.Do(t, "hosts", "takedown", w.host.Name, "--yes")
	n.Do(t, "accounts", "takedown", "did:web:mistyped.example.com")
	w.goBack(n, backup)
	w.start(n)
	harness.AwaitHealth(t, n)
	harness.Subscribe(t, n.URL, 0).AwaitStatus(t, w.account.DID, "takendown")
	n.Do(t, "hosts", "restore", w.host.Name)
	history := w.flow(n)
	require.True(t, history.Of(w.account.DID, harness.Account).Last().Active)
	require.Equal(t, history, history.Of(w.account.DID))
}

func TestARestoreKeepsTheStatusThatARedactedNoticeGave(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	n := w.nodes[0]
	n.AwaitCursor(t, w.host.URL, w.host.Send(t, w.account.Post().Frame(1), nil).Seq)
	backup := w.backup()
	n.AwaitCursor(t, w.host.URL, w.host.Send(t, w.account.AccountFrame(2, false, "deactivated"), nil).Seq)
	n.Do(t, "accounts", "redact", w.account.DID, "--yes")
	n.Do(t, "accounts", "restore", w.account.DID)
	w.goBack(n, backup)
	w.start(n)
	harness.AwaitHealth(t, n)
	for _, notice := range harness.Subscribe(t, n.URL, 0).AwaitStatus(t, w.account.DID, "deactivated").Of(w.account.DID, harness.Account) {
		require.False(t, notice.Active)
	}
}

func TestTheTakedownOfAnAccountThatCannotBeLookedUpIsReversed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	w.directory.FailUntil(w.account.DID, time.Now().Add(time.Hour))
	w.nodes[0].Do(t, "accounts", "takedown", w.account.DID)
	require.Contains(t, w.nodes[0].Do(t, "accounts", "restore", w.account.DID), "could not be looked up")
}

func TestARestoreRepeatsNoTakedownThatWasLifted(t *testing.T) {
	t.Parallel()
	for name, vouch := range map[string]func(*world, *harness.Node){
		"and its host answers": func(w *world, n *harness.Node) { n.Do(w.t, "hosts", "unban", w.host.Name) },
		"and it never does":    func(w *world, n *harness.Node) { n.Do(w.t, "accounts", "restore", w.account.DID) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1).found()
			n := w.nodes[0]
			saved := w.flow(n)
			backup := w.backup()
			n.Do(t, "hosts", "takedown", w.host.Name, "--yes")
			n.Do(t, "hosts", "restore", w.host.Name)
			n.Do(t, "accounts", "takedown", w.account.DID)
			n.Do(t, "accounts", "restore", w.account.DID)
			w.flow(n)
			n.Do(t, "hosts", "ban", w.host.Name)
			w.goBack(n, backup)
			w.start(n)
			harness.AwaitHealth(t, n)
			marker := w.newCulprit("marker")
			marker.offend(t, n)
			feed := harness.Subscribe(t, n.URL, 0).AwaitHead(t, marker.DID, marker.Head.Commit.String())
			require.Equal(t, saved, feed.Of(w.account.DID), "it may have been deleted since, and its host has not answered")
			require.NotContains(t, n.Do(t, "accounts", "takedowns"), w.account.DID)
			var shown struct{ Status string }
			require.NoError(t, harness.Call(t, n.URL, "", "com.atproto.sync.getRepoStatus?did="+w.account.DID, nil, &shown))
			require.Equal(t, "desynchronized", shown.Status)

			vouch(w, n)
			told := harness.Subscribe(t, n.URL, 0).Await(t, "the reversal, for a consumer that heard only of the takedown", func(h harness.History) bool {
				return len(h.Of(w.account.DID, harness.Account)) > 0
			})
			require.True(t, told.Of(w.account.DID, harness.Account)[0].Active)
			n.Do(t, "hosts", "unban", w.host.Name)
			for _, notice := range w.flow(n).Of(w.account.DID, harness.Account) {
				require.True(t, notice.Active)
			}
		})
	}
}

func TestAReplayedReversalIsToldOnlyOnceTheHostHasAnswered(t *testing.T) {
	t.Parallel()
	for name, deleted := range map[string]bool{"deleted": true, "quiet": false} {
		for when, down := range map[string]bool{"before the takedown": false, "during it": true} {
			t.Run(name+", from a backup "+when, func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 1).found()
				n := w.nodes[0]
				w.flow(n)
				backup := w.backup()
				if n.Do(t, "accounts", "takedown", w.account.DID); down {
					backup = w.backup()
				}
				if n.Do(t, "accounts", "restore", w.account.DID); deleted {
					n.AwaitCursor(t, w.host.URL, w.host.Send(t, w.account.AccountFrame(w.host.Sent().Last().Seq+1, false, "deleted"), nil).Seq)
				}
				n.Do(t, "hosts", "ban", w.host.Name)
				w.goBack(n, backup)
				w.start(n)
				harness.AwaitHealth(t, n)
				marker := w.newCulprit("marker")
				marker.offend(t, n)
				feed := harness.Subscribe(t, n.URL, 0).AwaitHead(t, marker.DID, marker.Head.Commit.String())
				for _, notice := range feed.Of(w.account.DID, harness.Account) {
					require.False(t, notice.Active)
				}
				if n.Do(t, "hosts", "unban", w.host.Name); deleted {
					harness.Subscribe(t, n.URL, 0).AwaitStatus(t, w.account.DID, "deleted")
					return
				}
				harness.Subscribe(t, n.URL, 0).Await(t, "the reversal", func(h harness.History) bool {
					return h.Of(w.account.DID, harness.Account).Last().Active
				})
			})
		}
	}
}
