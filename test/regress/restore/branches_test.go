//go:build regress

package restore

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// rehearse returns a standby machine that has restored a backup beside the original.
func (w *world) rehearse(backup string) *harness.Node {
	standby := harness.NewNode(w.t, w.directory.URL)
	standby.Env = w.nodes[0].Env
	require.NoError(w.t, w.restore(standby, backup))
	w.start(standby)
	w.awaitHealth(standby, http.StatusOK, movedWarning)
	return standby
}

func (w *world) banMany(n *harness.Node, label string, count int) {
	for i := range count {
		n.Do(w.t, "domains", "ban", fmt.Sprintf("%s%d.example.com", label, i))
	}
}

// added returns the objects of rulings that some commands write.
func (w *world) added(server *fakebucket.Server, commands func()) []string {
	before := w.rulingsObjects(server)
	commands()
	return slices.DeleteFunc(w.rulingsObjects(server), func(key string) bool { return slices.Contains(before, key) })
}

func takeObjects(t *testing.T, server *fakebucket.Server, keys []string) (putBack func()) {
	require.NotEmpty(t, keys)
	var steps []func()
	for _, key := range keys {
		steps = append(steps, takeObject(t, server, key))
	}
	return func() {
		for _, step := range steps {
			step()
		}
	}
}

func TestARehearsalsRulingsInItsFolderReachNoRealRestoreUnasked(t *testing.T) {
	for _, uploads := range []bool{true, false} {
		t.Run(fmt.Sprint("uploads=", uploads), func(t *testing.T) {
			w, original, server, saved := archivedWorld(t)
			backup := w.backup()
			standby := w.rehearse(backup)
			w.banMany(standby, "tried", 40)
			if !uploads {
				server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", writesRulings))
			}
			w.rule(standby)
			w.stop(standby)
			server.SetFault(nil)
			original.Kill()

			w.nodes[0] = standby
			w.deleteState(standby)
			require.NoError(t, w.restore(standby, backup))
			w.start(standby)
			w.awaitWaiting(standby, "redact account: 1")
			w.rejectAll(standby)
			w.requireGoesOn(saved)
			w.adopt(standby)
			w.restart()
			time.Sleep(time.Minute)
			w.requireGoesOn(saved)
			require.Error(t, w.lacksBan(standby))

			w.lose(standby, backup)
			w.start(standby)
			w.rejectAll(standby)
			w.requireGoesOn(saved)
		})
	}
}

func TestARehearsalsStoreThatJoinsLateUndoesNoRejection(t *testing.T) {
	t.Parallel()
	w, head, store := newSplit(t)
	saved := w.with(archiveEnv(fakebucket.Start(t))...).found().flow(head)
	w.awaitStatus(head, allArchived)
	backup := w.backup()
	w.stop(w.nodes...)
	w.lose(head, backup)
	w.start(store, head)
	w.awaitHealth(head, http.StatusOK, movedWarning)
	w.rule(head)

	w.goBack(head, backup)
	w.start(head)
	head.Do(t, "cluster", "reject-rulings", w.awaitQuestion(head, http.StatusServiceUnavailable), "--yes")
	w.start(store)
	harness.AwaitHealth(t, store)
	time.Sleep(30 * time.Second)
	require.Error(t, w.lacksBan(head))
	require.Equal(t, saved, w.flow(head)[:len(saved)])
}

func TestARestoreWithoutItsBucketAsksAboutTheRulingsThatAStoreKeptApart(t *testing.T) {
	w, n, server, _ := archivedWorld(t)
	backup := w.backup()
	w.lose(n, backup)
	w.start(n)
	w.awaitHealth(n, http.StatusOK, movedWarning)
	w.rule(n)
	w.goBack(n, backup)
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", readsRulings))
	w.start(n)
	w.awaitWaiting(n, "later takedowns")
	n.Do(t, "cluster", "skip-recovery", "--yes")
	n.Do(t, "cluster", "accept-rulings", w.awaitQuestion(n, http.StatusServiceUnavailable), "--yes")
	w.awaitHealth(n, http.StatusOK, "")
	require.NoError(t, w.lacksBan(n))
}

// The original has never jumped, so it stamps its later rulings below the rehearsal's.
func TestABackupOfARehearsalServesOnlyWithTheOriginalsLaterRulings(t *testing.T) {
	w, original, _, _ := archivedWorld(t)
	standby := w.rehearse(w.backup())
	standby.Do(t, "domains", "ban", "tried.example.com")
	w.nodes[0] = standby
	backup := w.backup()
	w.stop(standby)
	require.NotContains(t, original.Do(t, "domains", "ban", "banned.example.com"), "a restore would undo it")
	original.Kill()

	w.lose(standby, backup)
	w.start(standby)
	standby.AwaitOutput(t, "msg=leading")
	require.Regexp(t, "(?s)applying the takedowns.*leading", standby.Output())
	w.rejectAll(standby)
	require.NoError(t, w.lacksBan(standby))
}

func TestAStartWaitsAtAGapAmongTheRulings(t *testing.T) {
	for _, way := range []string{"restore", "old disk", "skipped"} {
		t.Run(way, func(t *testing.T) {
			w, n, server, _ := archivedWorld(t)
			w.banMany(n, "early", 40)
			time.Sleep(10 * time.Second)
			backup, old := w.backup(), w.snapshot(n).Data
			server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool { return r.Method == http.MethodDelete }))
			between := w.added(server, func() { n.Do(t, "domains", "ban", "banned.example.com") })
			n.Do(t, "domains", "ban", "late.example.com")
			if n.Kill(); way == "old disk" {
				n.Data = old
			} else {
				w.lose(n, backup)
			}
			server.SetFault(nil)
			putBack := takeObjects(t, server, between)
			w.start(n)
			w.awaitWaiting(n, "are missing between")
			if way == "skipped" {
				n.Do(t, "cluster", "skip-recovery", "rulings", "--yes")
				harness.AwaitHealth(t, n)
				n.Do(t, "domains", "ban", "banned.example.com")
				w.loseAndRestore(n, w.backup())
			} else {
				putBack()
			}
			harness.AwaitHealth(t, n)
			require.NoError(t, w.lacksBan(n))
			require.Contains(t, n.Do(t, "domains", "list"), "late.example.com")
		})
	}
}

func TestARestoreAsksAboutWhatAnotherBranchHasLost(t *testing.T) {
	for name, c := range map[string]struct{ all, putBack bool }{
		"a gap": {}, "a gap that is filled": {putBack: true}, "all": {all: true}, "all, which is put back": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, n, server, _ := archivedWorld(t)
			backup := w.backup()
			w.lose(n, backup)
			w.start(n)
			w.awaitHealth(n, http.StatusOK, movedWarning)
			lost := w.added(server, func() { n.Do(t, "domains", "ban", "banned.example.com") })
			if later := w.added(server, func() { n.Do(t, "domains", "ban", "late.example.com") }); c.all {
				lost = append(lost, later...)
			}
			w.lose(n, backup)
			putBack := takeObjects(t, server, lost)
			w.start(n)
			w.awaitWaiting(n, "missing from the bucket: 1")
			if c.putBack {
				putBack()
				w.awaitWaiting(n, "(ban domain: 2)")
			}
			n.Do(t, "cluster", "accept-rulings", w.questions(n)[0].Name, "--yes")
			harness.AwaitHealth(t, n)
			require.Equal(t, c.putBack, w.lacksBan(n) == nil)
			require.Equal(t, c.putBack || !c.all, strings.Contains(n.Do(t, "domains", "list"), "late.example.com"))
		})
	}
}

func TestAnOldDiskBelievesNoNoteThatALateUploadHasSetBack(t *testing.T) {
	for _, status := range []int{http.StatusInternalServerError, http.StatusForbidden} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			w, n, server, saved := archivedWorld(t)
			time.Sleep(10 * time.Second)
			listed, err := server.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
			require.NoError(t, err)
			note := listed.Contents[slices.IndexFunc(listed.Contents, func(o *gofakes3.Content) bool { return strings.Contains(o.Key, ".ruled-") })].Key
			landLate := takeObject(t, server, note)
			landLate()
			old := w.snapshot(n).Data
			w.rule(n)
			n.Kill()
			landLate()

			n.Data = old
			code := map[int]string{http.StatusInternalServerError: "InternalError", http.StatusForbidden: "AccessDenied"}[status]
			server.SetFault(fakebucket.RefuseIf(status, code, func(r *http.Request) bool { return r.URL.Query().Has("list-type") }))
			w.start(n)
			w.awaitWaiting(n, "the archive cannot be read")
			server.SetFault(nil)
			w.requireRuled(n, saved)
		})
	}
}

func TestARehearsalOfAClusterIsToldToTakeItsOwnSecret(t *testing.T) {
	w, _ := backingUp(t, 3)
	saved := w.flow(w.nodes[0])
	w.awaitBackup()
	trial := *w
	trial.nodes = nil
	for range 3 {
		n := harness.NewNode(t, w.directory.URL)
		n.Env, trial.nodes = slices.Clone(w.nodes[0].Env), append(trial.nodes, n)
	}
	harness.Link(trial.nodes...)
	_, err := w.restoreLatest(trial.nodes[0])
	require.NoError(t, err)
	trial.start(trial.nodes...)
	trial.awaitWaiting(trial.nodes[0], "a cluster secret of their own")
	trial.with("DRIFTWOOD_CLUSTER_SECRET=" + strings.Repeat("another", 8)).restart()
	trial.requireGoesOn(saved)
	w.requireGoesOn(saved)
}
