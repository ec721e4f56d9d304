//go:build regress

package restore

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

var namedAnswers = regexp.MustCompile(`driftwood cluster accept-rulings (\S+) --yes or driftwood cluster reject-rulings (\S+) --yes`)

// awaitQuestion returns the name that a node's health gives for an answer.
func (w *world) awaitQuestion(n *harness.Node, status int) string {
	w.t.Helper()
	w.awaitHealth(n, status, "accept-rulings")
	named := namedAnswers.FindAllStringSubmatch(n.Output(), -1)
	if status == http.StatusOK {
		named = namedAnswers.FindAllStringSubmatch(n.Do(w.t, "cluster", "status"), -1)
	}
	require.NotEmpty(w.t, named)
	last := named[len(named)-1]
	require.NoError(w.t, w.health(n, status, last[0]))
	return last[1]
}

func (w *world) questions(n *harness.Node) []wire.Question {
	var list wire.Questions
	require.NoError(w.t, json.Unmarshal([]byte(n.Do(w.t, "cluster", "rulings", "--json")), &list))
	return list.Questions
}

// rejectAll returns once a node serves.
func (w *world) rejectAll(n *harness.Node) {
	harness.Await(w.t, func() error {
		if w.health(n, http.StatusServiceUnavailable, "reject-rulings") != nil {
			return n.Health(w.t.Context())
		}
		for _, q := range w.questions(n) {
			n.Do(w.t, "cluster", "reject-rulings", q.Name, "--yes")
		}
		return errors.New("it has asked")
	})
}

func (w *world) lose(n *harness.Node, backup string) {
	n.Kill()
	require.NoError(w.t, os.RemoveAll(n.Data))
	require.NoError(w.t, w.restore(n, backup))
}

// movedAndLost returns a lone node that has yet to start on a backup from before its move. It made its rulings afterwards.
func movedAndLost(t *testing.T) (_ *world, _ *fakebucket.Server, saved harness.History, backup string) {
	w, n, server, saved := archivedWorld(t)
	backup, moved := w.backup(), w.snapshot(n).Data
	w.stop(n)
	n.Data = moved
	w.with(slowRewrite).start(n)
	w.awaitHealth(n, http.StatusOK, movedWarning)
	w.rule(n)
	w.lose(n, backup)
	return w, server, saved, backup
}

func TestABackupFromBeforeAMoveUndoesNoRulingOfTheMovedRelay(t *testing.T) {
	w, _, saved, backup := movedAndLost(t)
	n := w.nodes[0]
	w.start(n)
	name := w.awaitQuestion(n, http.StatusServiceUnavailable)
	_, err := n.Try(t, "cluster", "status")
	require.ErrorContains(t, err, "driftwood cluster accept-rulings "+name+" --yes")
	require.Error(t, w.health(n, http.StatusServiceUnavailable, w.account.DID), "health is public")
	require.Regexp(t, name+` +unanswered +redact account +`+w.account.DID+`\n.*ban domain +banned.example.com`, n.Do(t, "cluster", "rulings"))

	_, err = n.Try(t, "cluster", "skip-recovery", "--yes")
	require.ErrorContains(t, err, "accept-rulings")
	for _, wrong := range [][]string{{name}, {name + "0", "--yes"}, {"all", "--yes"}} {
		_, err = n.Try(t, append([]string{"cluster", "accept-rulings"}, wrong...)...)
		require.Error(t, err)
	}
	n.Kill()
	w.start(n)
	require.Equal(t, name, w.awaitQuestion(n, http.StatusServiceUnavailable))
	time.Sleep(5 * time.Second)
	require.Error(t, w.connect(n), "it serves nothing without an answer")

	n.Do(t, "cluster", "accept-rulings", name, "--yes")
	w.requireRuled(n, saved)
	require.Empty(t, w.questions(n))
	w.adopt(n)
	w.loseAndRestore(n, backup)
	w.requireRuled(n, saved)
}

func TestRejectedRulingsStayUndoneUntilTheyAreAccepted(t *testing.T) {
	w, _, saved, _ := movedAndLost(t)
	n := w.nodes[0]
	w.start(n)
	name := w.awaitQuestion(n, http.StatusServiceUnavailable)
	n.Do(t, "cluster", "reject-rulings", name, "--yes")
	w.requireGoesOn(saved)
	w.restart()
	w.goBack(n, w.backup())
	w.start(n)
	w.requireGoesOn(saved)
	require.Error(t, w.lacksBan(n))
	require.Regexp(t, name+" +rejected", n.Do(t, "cluster", "rulings"))

	n.Do(t, "cluster", "accept-rulings", name, "--yes")
	require.NoError(t, w.lacksBan(n))
	require.EqualValues(t, 1, w.awaitStatus(n, func(wire.Cluster) bool { return true }).Window.Redactions)
}

func TestARestoreThatSkipsItsBucketAsksOnceThatAnswers(t *testing.T) {
	w, server, _, _ := movedAndLost(t)
	n := w.nodes[0]
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", readsRulings))
	w.start(n)
	w.awaitWaiting(n, "later takedowns")
	n.Do(t, "cluster", "skip-recovery", "--yes")
	w.awaitHealth(n, http.StatusOK, "rulings of a moved relay may be undone")
	server.SetFault(nil)
	n.Do(t, "cluster", "accept-rulings", w.awaitQuestion(n, http.StatusOK), "--yes")
	require.NoError(t, w.lacksBan(n))
	harness.Await(t, func() error {
		if w.health(n, http.StatusOK, "rulings") == nil {
			return errors.New("it still asks")
		}
		return nil
	})
}

func TestAnAnswerCoversNoRulingThatCameAfterItsQuestion(t *testing.T) {
	w, n, _, saved := archivedWorld(t)
	backup, trial := w.backup(), harness.NewNode(t, w.directory.URL)
	trial.Env = n.Env
	w.stop(n)
	require.NoError(t, w.restore(trial, backup))
	w.start(trial)
	w.awaitHealth(trial, http.StatusOK, movedWarning)
	trial.Do(t, "domains", "ban", "banned.example.com")
	w.deleteState(n)
	require.NoError(t, w.restore(n, backup))
	w.start(n)
	name := w.awaitQuestion(n, http.StatusServiceUnavailable)
	trial.Do(t, "accounts", "redact", w.account.DID, "--yes", "--no-wait")

	n.Do(t, "cluster", "accept-rulings", name, "--yes")
	w.requireGoesOn(saved)
	require.NoError(t, w.lacksBan(n))
	require.Equal(t, map[string]int{"redact account": 1}, w.questions(n)[0].Counts)
}

func TestEachBranchGetsItsOwnAnswer(t *testing.T) {
	w, _, saved, backup := movedAndLost(t)
	n := w.nodes[0]
	w.start(n)
	w.rejectAll(n)
	w.awaitHealth(n, http.StatusOK, movedWarning)
	n.Do(t, "domains", "ban", "second.example.com")
	w.lose(n, backup)
	w.start(n)
	second := w.awaitQuestion(n, http.StatusServiceUnavailable)
	require.Len(t, w.questions(n), 2)
	n.Do(t, "cluster", "accept-rulings", second, "--yes")
	w.awaitWaiting(n, "redact account")
	w.rejectAll(n)
	w.requireGoesOn(saved)
	require.Contains(t, n.Do(t, "domains", "list"), "second.example.com")
	require.Error(t, w.lacksBan(n))
}

// The backup has the rejection, so a restore does not ask again. A ruling of the relay's own has a later stamp than the accepted ones.
func TestRulingsThatAreAcceptedLateOutliveTheNode(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ownRuling bool
		lives     time.Duration
	}{
		"control": {false, time.Minute}, "lost at once": {false, 0},
		"after its own ruling": {true, time.Minute}, "after its own ruling, and lost at once": {true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, saved, _ := movedAndLost(t)
			n := w.nodes[0]
			w.start(n)
			question := w.awaitQuestion(n, http.StatusServiceUnavailable)
			n.Do(t, "cluster", "reject-rulings", question, "--yes")
			w.requireGoesOn(saved)
			if c.ownRuling {
				n.Do(t, "domains", "ban", "other.example.com")
			}
			backup := w.backup()
			require.NotContains(t, n.Do(t, "cluster", "accept-rulings", question, "--yes"), "a restore would undo it")
			require.NoError(t, w.lacksBan(n))
			time.Sleep(c.lives)

			w.lose(n, backup)
			w.start(n)
			n.AwaitEdge(t)
			replay := harness.Subscribe(t, n.URL, 0).Await(t, "the saved seqs", func(h harness.History) bool { return len(h) >= len(saved) })
			time.Sleep(time.Minute)
			require.NoError(t, w.lacksBan(n), "a minute after the restore")
			require.Empty(t, replay.Of(w.account.DID, harness.Commit), "the first replay has redacted commits")
		})
	}
}

func TestARulingThatAStoreHasBroughtLateAppliesBeforeTheNextRestoreServes(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	saved := w.with(slowRewrite).found().flow(head)
	backup := w.backup()
	w.rule(head)
	w.goBack(head, backup)
	w.startWithoutStores(head)
	harness.Await(t, func() error {
		_, err := head.Try(t, "domains", "ban", "other.example.com")
		return err
	})
	backup = w.backup()
	w.start(store)
	w.awaitStatus(head, func(c wire.Cluster) bool { return c.Window.Redactions == 1 })
	time.Sleep(5 * time.Second)
	w.goBack(head, backup)
	w.start(store, head)
	head.AwaitOutput(t, "msg=leading")
	require.Regexp(t, "(?s)applying the takedowns.*leading", head.Output())
	w.requireRuled(head, saved)
}
