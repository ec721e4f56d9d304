//go:build regress

package restore

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func (w *world) lacksBan(n *harness.Node) error {
	if !strings.Contains(n.Do(w.t, "domains", "list"), "banned.example.com") {
		return errors.New("the restore has undone a ban")
	}
	return nil
}

const silentStore = "does not answer, and may have later takedowns"

// startWithoutStores starts a restored node, and has it go on before its stores have returned.
func (w *world) startWithoutStores(n *harness.Node) {
	w.start(n)
	w.awaitWaiting(n, silentStore)
	n.Do(w.t, "cluster", "skip-recovery", "--yes")
}

func TestARestoreUndoesNoRulingThatOnlyAStoppedStoreHas(t *testing.T) {
	t.Parallel()
	w, head, stale := newSplit(t)
	w.found()
	knowing := []*harness.Node{w.addStore(stale), w.addStore(stale)}
	saved, backup := w.flow(head), w.backup()
	w.stop(stale)
	w.rule(head)
	w.stop(knowing[1])
	require.Contains(t, head.Do(t, "domains", "ban", "other.example.com"), "a restore would undo it")
	w.nodes[1] = knowing[0]
	w.goBack(head, backup)
	w.start(stale, head)
	w.awaitWaiting(head, silentStore)
	w.start(knowing...)
	w.awaitStatus(head, func(wire.Cluster) bool { return true })
	require.NoError(t, w.lacksBan(head))
	w.requireRuled(head, saved)
}

func TestARulingIsSavedSoonAfterAHungBucketAnswersAgain(t *testing.T) {
	_, n, server, _ := archivedWorld(t)
	n.Do(t, "domains", "ban", "first.example.com")
	mended := time.Now().Add(12 * time.Second)
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool {
		hangs := r.Method == http.MethodPut && strings.Contains(r.URL.Path, "_rulings") && time.Now().Before(mended)
		if hangs {
			time.Sleep(time.Until(mended))
		}
		return hangs
	}))
	n.Do(t, "domains", "ban", "banned.example.com")
	time.Sleep(time.Until(mended) + 10*time.Second)
	require.True(t, server.Holds(t, []byte("banned.example.com")))
}

func TestANewNodeDoesNotAnswerForTheStoreThatItReplaces(t *testing.T) {
	t.Parallel()
	w, head, lost := newSplit(t)
	late := w.found().addStore(lost)
	w.flow(head)
	backup := w.backup()
	w.stop(late)
	w.goBack(head, backup)
	require.NoError(t, os.RemoveAll(lost.Data))
	w.start(lost, head)
	w.awaitWaiting(head, silentStore)
	time.Sleep(10 * time.Second)
	require.NotContains(t, head.Output(), "msg=leading")
	w.start(late)
	harness.AwaitHealth(t, head)
}

func TestAnOldDiskTakesTheBucketsRulingsBeforeItLeads(t *testing.T) {
	w, n, _, saved := archivedWorld(t)
	old := w.snapshot(n).Data
	w.rule(n)
	n.Kill()
	n.Data = old
	w.start(n)
	n.AwaitOutput(t, "msg=leading")
	require.Regexp(t, "(?s)applying the takedowns.*leading", n.Output())
	w.requireRuled(n, saved)
}

func TestAStoreOnAnOldFolderDoesNotAnswerForItsLaterRulings(t *testing.T) {
	t.Parallel()
	w, head, stale := newSplit(t)
	stopped := w.found().addStore(stale)
	w.flow(head)
	backup, old := w.backup(), w.snapshot(stale).Data
	w.flow(head)
	head.Do(t, "domains", "ban", "banned.example.com")
	w.stop(stopped)
	w.goBack(head, backup)
	stale.Data = old
	w.start(stale, head)
	w.awaitWaiting(head, silentStore)
	w.start(stopped)
	head.AwaitOutput(t, "msg=leading")
	require.Regexp(t, "(?s)applying the takedowns.*leading", head.Output())
	require.NoError(t, w.lacksBan(head))
}

func TestARestoreInANewFolderWaitsForTheStoresThatWereVoters(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3).found()
	w.flow(w.nodes[0])
	backup := w.backup()
	w.nodes[0].Do(t, "domains", "ban", "banned.example.com")
	w.stop(w.nodes...)
	w.deleteState(w.nodes...)
	fresh := harness.NewNode(t, w.directory.URL)
	harness.Link(fresh)
	require.NoError(t, w.restore(fresh, backup))
	w.start(fresh)
	w.awaitWaiting(fresh, silentStore)
	_, refusal := fresh.Try(t, "cluster", "status")
	for _, n := range w.nodes {
		require.ErrorContains(t, refusal, n.ClusterAddr, "one skip gives up them all")
	}
	w.start(w.nodes...)
	fresh.AwaitOutput(t, "msg=leading")
	require.Regexp(t, "(?s)applying the takedowns.*leading", fresh.Output())
	require.NoError(t, w.lacksBan(fresh))
}

func TestAnOldDiskWaitsForRulingsThatTheBucketFailsToGive(t *testing.T) {
	w, n, server, saved := archivedWorld(t)
	old := w.snapshot(n).Data
	w.rule(n)
	n.Kill()
	n.Data = old
	server.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", readsRulings))
	w.start(n)
	w.awaitWaiting(n, "the archive cannot be read")
	server.SetFault(nil)
	n.AwaitOutput(t, "msg=leading")
	require.Regexp(t, "(?s)applying the takedowns.*leading", n.Output())
	w.requireRuled(n, saved)
}

func TestARestoreBesideASilentBucketGoesOnOnlyIfItsRulingsMayStayUndone(t *testing.T) {
	t.Parallel()
	w, server, saved := ruledInTheBucketAlone(t)
	n := w.nodes[0]
	server.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
	w.start(n)
	w.awaitWaiting(n, "may stay undone")
	server.SetFault(nil)
	w.requireRuled(n, saved)
}
