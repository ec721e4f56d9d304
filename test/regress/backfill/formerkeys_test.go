//go:build regress

package backfill

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// liveAudit has the directory give an account's log, and returns what adds its present key and a host to that.
func (a *account) liveAudit() (publish func(hostURL string, at time.Time)) {
	w := a.w
	var log []any
	plain, err := url.Parse(w.directory.URL)
	require.NoError(w.t, err)
	server := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, a.DID+"/log/audit") {
			w.locked(func() { _ = json.NewEncoder(answer).Encode(log) })
			return
		}
		httputil.NewSingleHostReverseProxy(plain).ServeHTTP(answer, r)
	}))
	w.t.Cleanup(server.Close)
	w.directory.URL = server.URL
	return func(hostURL string, at time.Time) {
		w.locked(func() { log = append(log, w.operation(a.DID, a.Document(hostURL), hostURL, at)) })
		w.directory.Publish(a.DID, a.Document(hostURL))
	}
}

func longAgo() time.Time { return time.Now().AddDate(-2, 0, 0) }

// snapshot returns what has the host serve the account as it is now, with no event.
func (a *account) snapshot() (goBack func()) {
	backup, records := a.Fork(), maps.Clone(a.records)
	frame, export := backup.SyncFrame(1), backup.Export(0)
	return func() {
		a.w.locked(func() { a.records = records })
		a.w.host.Omit(a.w.t, frame, export)
	}
}

// The account's repository is put back as it was before its last post, under a new key that has signed nothing. So it is after a move.
// moveOn gives the account a new key, and its host a new name.
func (a *account) moveOn(publish func(hostURL string, at time.Time)) {
	server := httptest.NewServer(a.w)
	a.w.t.Cleanup(server.Close)
	a.w.hostURL = strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	a.RotateKey()
	publish(a.w.hostURL, time.Now())
	a.w.crawl()
	a.announce()
}

func TestAnOlderHeadUnderAFormerKeyBringsTheRecordsBack(t *testing.T) {
	w := withDefaults(t)
	alice := w.old(50, notes)
	publish := alice.liveAudit()
	publish(w.hostURL, longAgo())
	w.keepAll()
	w.requireFirstAnswer()
	goBack := alice.snapshot()
	alice.write(alice.put(notes, 90))
	alice.setStatus("deactivated")
	time.Sleep(promised)
	goBack()
	alice.moveOn(publish)
	alice.setStatus("")
	w.awaitTruth()
	w.requireMirrored(alice)
}

func TestANewerHeadUnderAFormerKeyBringsTheRecordsBack(t *testing.T) {
	w := withDefaults(t)
	alice := w.old(50, notes)
	publish := alice.liveAudit()
	publish(w.hostURL, longAgo())
	w.keepAll()
	w.requireFirstAnswer()
	alice.write(alice.put(notes, 90))
	time.Sleep(promised)
	alice.takeDownAndRestore(func() {
		alice.write(remove(notes, 0), alice.put(notes, 91))
		time.Sleep(promised)
		alice.moveOn(publish)
		time.Sleep(promised)
	})
	w.awaitTruth()
	w.requireMirrored(alice)
	alice.write(remove(notes, 1))
	w.awaitTruth()
}

func TestAFormerKeyCountsForNothingOnceTheFeedHasALaterOne(t *testing.T) {
	w := withDefaults(t)
	alice := w.old(5, notes)
	publish := alice.liveAudit()
	publish(w.hostURL, longAgo())
	goBack := alice.snapshot()
	alice.RotateKey()
	publish(w.hostURL, time.Now().AddDate(0, -1, 0))
	alice.write(remove(notes, 0))
	w.keepAll()
	w.requireFirstAnswer()
	alice.setStatus("deactivated")
	time.Sleep(promised)
	goBack()
	alice.setStatus("")
	delete(alice.records, remove(notes, 0).Path)
	time.Sleep(2 * time.Minute)
	w.requireSoon()
}

// The reference host goes on listing the head from before an import.
func TestAnAccountWhoseHostListsAStaleHeadIsRestored(t *testing.T) {
	for name, rotates := range map[string]bool{"present key": false, "former key": true} {
		t.Run(name, func(t *testing.T) {
			w := withDefaults(t)
			alice := w.old(60, notes)
			publish := alice.liveAudit()
			publish(w.hostURL, longAgo())
			w.lists(fmt.Sprintf(`{"did": %q, "head": %q, "rev": %q, "active": true}`, alice.DID, alice.Head.Commit, alice.Head.Rev))
			alice.longAgo(alice.put(notes, 90))
			if rotates {
				alice.RotateKey()
				publish(w.hostURL, time.Now().AddDate(0, -1, 0))
			}
			w.keepAll()
			w.requireFirstAnswer()
			alice.takeDownAndRestore(func() {})
			w.requireSoon()
			w.requireMirrored(alice)
			require.NoError(t, alice.compareLookups(w.nodes[0], notes, 100))
		})
	}
}

// arrive has an account move in from a host that the relay does not read, with its old signature.
func (w *world) arrive(flags ...string) *account {
	w.old(1, likes)
	alice := w.fresh()
	publish := alice.liveAudit()
	publish("https://elsewhere.invalid", longAgo())
	w.start(1, flags...)
	time.Sleep(2 * time.Minute)
	for key := range 50 {
		alice.unseen(alice.put(notes, key))
	}
	time.Sleep(time.Second)
	activation := alice.SyncFrame(w.seq + 3)
	alice.RotateKey()
	publish(w.hostURL, time.Now())
	alice.announce()
	alice.setStatus("")
	w.host.Host.Send(w.t, activation, nil)
	return alice
}

func TestAnAccountThatMovesInBringsItsRecords(t *testing.T) {
	for name, flags := range map[string][]string{"kept": {"--keep-records=all"}, "not kept": nil} {
		t.Run(name, func(t *testing.T) {
			w := withDefaults(t)
			alice := w.arrive(flags...)
			w.requireMirrored(alice)
			if flags != nil {
				w.requireSoon()
				require.NoError(t, alice.compareLookups(w.nodes[0], notes, 100))
			}
		})
	}
}

func TestAppsAreToldOfTheDebtOfAnAccountWithNoHead(t *testing.T) {
	w := withDefaults(t)
	w.old(1, likes)
	w.keepAll()
	w.requireFirstAnswer()
	for _, method := range []string{"getRepoStatus", "getLatestCommit", "listRepos"} {
		w.on(method, func(answer http.ResponseWriter, _ *http.Request) { answer.WriteHeader(http.StatusInternalServerError) })
	}
	alice := w.old(5, notes)
	alice.setStatus("")
	harness.NewMirror(t, "", w.nodes...).Await(t, func(messages harness.Messages) error {
		if !slices.ContainsFunc(messages.Of(alice.DID, "info"), func(m harness.Message) bool { return m.Name == "RecordsOwed" }) {
			return errors.New("no notice")
		}
		return nil
	})
}
