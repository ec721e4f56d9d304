//go:build regress

package backfill

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func (a *account) pause() {
	a.setStatus("deactivated")
	time.Sleep(2 * time.Second)
	a.setStatus("")
}

func (w *world) requireMirrored(a *account) {
	w.t.Helper()
	harness.NewMirror(w.t, "", w.nodes...).Await(w.t, func(messages harness.Messages) error {
		held, err := messages.Copy(a.DID)
		if err == nil && len(held) != len(a.records) {
			err = fmt.Errorf("an app has %d of %d records", len(held), len(a.records))
		}
		return err
	})
}

func TestKeptRecordsComeBackAfterAPauseAtAHostWithoutExports(t *testing.T) {
	for _, kept := range []string{"all", notes} {
		t.Run(kept, func(t *testing.T) {
			w := newWorld(t)
			alice := w.old(300, notes, likes)
			w.start(1, "--keep-records="+kept)
			w.requireFirstAnswer(notes)
			w.locked(func() { alice.failing = true })
			for i := range 2 {
				alice.write(remove(notes, i), alice.put(notes, 10+i))
				alice.pause()
				alice.write(remove(notes, 20+i), alice.put(notes, 30+i), alice.put(notes, 400+i))
				time.Sleep(20 * time.Second)
				w.requireSoon(notes)
				require.EqualValues(t, map[string]int{"all": 0, notes: 1}[kept], w.status().Owed, "only rows that make up the tree end the debt")
			}
			if kept == "all" {
				w.requireMirrored(alice)
			}
		})
	}
}

func TestRecordsThatASyncMayHaveDeletedAreNeitherServedNorRecalled(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	w.locked(func() { alice.failing = true })
	alice.unseen(remove(notes, 0))
	w.seq++
	w.host.Host.Send(t, alice.SyncFrame(w.seq), nil)
	for range 2 {
		alice.hidden = true
		w.requireSoon()
		require.Equal(t, jetstream.Lacking{Accounts: 1}, w.lacking())
		alice.pause()
		time.Sleep(20 * time.Second)
	}
	w.locked(func() { alice.failing = false })
	w.awaitTruth()
}

func TestAnExportThatLacksOneRecordGivesTheRest(t *testing.T) {
	w := newWorld(t)
	alice := w.old(5, notes)
	lost := alice.put(notes, 9)
	alice.longAgo(lost)
	delete(alice.records, lost.Path)
	export := atptest.CAR(alice.Head.Commit, slices.DeleteFunc(alice.Blocks(0), func(block []byte) bool { return bytes.Equal(block, lost.Record) })...)
	w.on("getRepo", func(answer http.ResponseWriter, _ *http.Request) { _, _ = answer.Write(export) })
	w.start(1, "--keep-records=all")
	w.awaitTruth()
	time.Sleep(time.Minute)
	require.Equal(t, jetstream.Lacking{Accounts: 1}, w.lacking())
	require.EqualValues(t, 5, w.status().Rows, "they are sent once")
	w.requireMirrored(alice)
}

func TestAnAccountThatReturnsAtAnOlderRevHasItsHostsRecords(t *testing.T) {
	w := newWorld(t)
	alice := w.old(5, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	backup, deleted := alice.Fork(), alice.records[remove(notes, 0).Path]
	alice.write(remove(notes, 0))
	alice.setStatus("deactivated")
	time.Sleep(promised)
	alice.Account, alice.records[remove(notes, 0).Path] = backup, deleted
	w.host.Omit(t, alice.SyncFrame(1), alice.Export(0))
	alice.setStatus("")
	w.seq++
	w.host.Host.Send(t, alice.SyncFrame(w.seq), nil)
	w.awaitTruth()
	w.requireMirrored(alice)
	require.EqualValues(t, 1, w.status().Owed, "the host may yet come back to the feed's head")
	alice.write(alice.put(notes, 7))
	w.awaitTruth()
}

// operation is the entry of an audit log that gives a document.
func (w *world) operation(did string, text []byte, hostURL string, at time.Time) any {
	var document struct {
		VerificationMethod []struct{ PublicKeyMultibase string }
	}
	require.NoError(w.t, json.Unmarshal(text, &document))
	return map[string]any{"did": did, "createdAt": at, "operation": map[string]any{
		"type": "plc_operation", "verificationMethods": map[string]any{"atproto": "did:key:" + document.VerificationMethod[0].PublicKeyMultibase},
		"services": map[string]any{"atproto_pds": map[string]any{"type": "AtprotoPersonalDataServer", "endpoint": hostURL}},
	}}
}

// audit has the directory give a log in which an account has had some documents.
func (w *world) audit(did string, documents ...[]byte) {
	var log []any
	for i, text := range documents {
		log = append(log, w.operation(did, text, w.hostURL, time.Now().AddDate(0, i-6, 0)))
		w.directory.Publish(did, text)
	}
	plain, err := url.Parse(w.directory.URL)
	require.NoError(w.t, err)
	server := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, did+"/log/audit") {
			_ = json.NewEncoder(answer).Encode(log)
			return
		}
		httputil.NewSingleHostReverseProxy(plain).ServeHTTP(answer, r)
	}))
	w.t.Cleanup(server.Close)
	w.directory.URL = server.URL
}

func TestAFormerKeyCountsOnlyForTheHeadThatTheHostNames(t *testing.T) {
	w := newWorld(t)
	moved, forged := w.old(3, notes), w.old(3, notes)
	former := moved.Document(w.hostURL)
	moved.RotateKey()
	w.audit(moved.DID, former, moved.Document(w.hostURL))
	forged.RotateKey()
	w.audit(forged.DID, forged.Document(w.hostURL))
	moved.hidden, forged.hidden = true, true
	w.on("getLatestCommit", func(answer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(answer, `{"cid": %q, "rev": %q}`, moved.Head.Root, moved.Head.Rev)
	})
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	w.requireSoon()
	w.on("getLatestCommit", nil)
	moved.hidden = false
	w.awaitTruth()
}
