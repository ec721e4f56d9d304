//go:build regress

package backfill

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func (w *world) lists(entries string) {
	w.on("listRepos", func(answer http.ResponseWriter, _ *http.Request) { fmt.Fprintf(answer, `{"repos": [%s]}`, entries) })
}

// fresh returns an account with no commit yet.
func (w *world) fresh() *account {
	a := &account{Account: atptest.NewAccount(fmt.Sprint("user", len(w.accounts))), w: w, records: map[string]uint64{}}
	w.directory.Publish(a.DID, a.Document(w.hostURL))
	w.locked(func() { w.accounts, w.byDID[a.DID] = append(w.accounts, a), a })
	return a
}

func (a *account) send(commit *atptest.Commit) {
	a.w.seq++
	a.w.host.Host.Send(a.w.t, commit.Frame(a.w.seq), nil)
}

func (a *account) announce() {
	a.w.seq++
	a.w.host.Host.Send(a.w.t, a.IdentityFrame(a.w.seq, ""), nil)
}

func TestAccountsThatAreListedWronglyOrNotAtAllAreBackfilled(t *testing.T) {
	for name, entry := range map[string]func(*account) string{
		"unlisted": func(*account) string { return "" },
		"no rev": func(a *account) string {
			return fmt.Sprintf(`{"did": %q, "head": %q, "rev": "", "active": true}`, a.DID, a.Head.Commit)
		},
		"a rev above the export's": func(a *account) string {
			return fmt.Sprintf(`{"did": %q, "head": %q, "rev": %q, "active": true}`, a.DID, a.Head.Root, atptest.RevAt(time.Now().AddDate(0, -1, 0)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			alice := w.old(3, notes)
			w.lists(entry(alice))
			w.start(1, "--keep-records=all")
			if time.Sleep(promised); name == "unlisted" {
				alice.announce()
			}
			w.awaitTruth()
			time.Sleep(promised)
			require.Zero(t, w.lacking())
		})
	}
}

func TestAGapBeforeAFirstCommitWithoutSinceIsMended(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	alice.unseen(remove(notes, 0), alice.put(notes, 4))
	commit := alice.unseen(alice.put(notes, 5))
	commit.Message.Since = nil
	alice.send(commit)
	w.awaitTruth()
}

func TestAppsGetTheLostFirstRecordsOfANewAccountWhateverItsClock(t *testing.T) {
	w := newWorld(t)
	w.old(1, notes)
	w.start(1)
	time.Sleep(20 * time.Second)
	alice := w.old(3, notes)
	alice.write(alice.put(notes, 5))
	w.requireMirrored(alice)
}

func TestANewAccountWithNoFaultGetsNoSync(t *testing.T) {
	w := newWorld(t)
	w.old(1, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	app, alice := harness.NewMirror(t, "", w.nodes...), w.fresh()
	alice.announce()
	alice.setStatus("")
	alice.write()
	alice.write(alice.put(notes, 0))
	w.requireSoon()
	require.Empty(t, app.Messages().Of(alice.DID, "sync"))
	require.Zero(t, w.lacking())
}

func TestAnImportedCommitThatTheHostLosesIsUndone(t *testing.T) {
	for name, exports := range map[string]int{"lost": 2, "late": 1} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			alice := w.old(3, notes)
			w.start(1)
			time.Sleep(promised)
			alice.write(alice.put(notes, 3))
			backup, had := alice.Fork(), maps.Clone(alice.records)
			ahead := alice.Commit(remove(notes, 0))
			export := alice.Export(0)
			w.on("getRepo", func(answer http.ResponseWriter, _ *http.Request) { _, _ = answer.Write(export) })
			w.restart("--keep-records=all")
			time.Sleep(2 * promised)
			w.on("getRepo", nil)
			if name == "lost" {
				alice.Account, alice.records = backup, had
			} else {
				delete(alice.records, remove(notes, 0).Path)
				alice.send(ahead)
			}
			alice.write(alice.put(notes, 4))
			w.awaitTruth()
			time.Sleep(promised)
			require.Equal(t, exports, 1+w.exports()[0])
		})
	}
}

func TestARecordThatACommitLacksIsOwed(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	for _, method := range []string{"getBlocks", "getRecord"} {
		w.on(method, func(answer http.ResponseWriter, _ *http.Request) { answer.WriteHeader(http.StatusServiceUnavailable) })
	}
	moved := alice.put(notes, 5)
	alice.write(moved)
	commit := alice.unseen(remove(notes, 5), atptest.Write{Path: notes + "/moved", Record: moved.Record})
	commit.Message.Blocks = atptest.CAR(alice.Head.Commit, slices.DeleteFunc(alice.Blocks(0), func(block []byte) bool { return bytes.Equal(block, moved.Record) })...)
	alice.send(commit)
	w.awaitTruth()
}

func TestAppsGetTheLostFirstRecordsOfANewAccountThatASweepMeetsFirst(t *testing.T) {
	w := newWorld(t)
	w.old(1, notes)
	w.start(1, "--sweep-interval=10s")
	time.Sleep(20 * time.Second)
	alice := w.old(3, notes)
	time.Sleep(30 * time.Second)
	alice.write(alice.put(notes, 5))
	w.requireMirrored(alice)
}

func TestAnAccountThatWasListedWithNoRevBeforeRecordsWereKeptIsBackfilled(t *testing.T) {
	w := newWorld(t)
	alice, bob := w.old(3, notes), w.old(1, notes)
	w.lists(fmt.Sprintf(`{"did": %q, "head": %q, "rev": "", "active": true}, {"did": %q, "head": %q, "rev": %q, "active": true}`,
		alice.DID, alice.Head.Commit, bob.DID, bob.Head.Commit, bob.Head.Rev))
	w.start(1)
	time.Sleep(promised)
	w.restart("--keep-records=all")
	time.Sleep(2 * time.Minute)
	indexer := newApp()
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	require.Equal(t, w.truth(), indexer.records())
	require.Zero(t, w.lacking().Accounts)
}

func TestTheOnlyAccountIsBackfilledThoughItWasListedWithNoRevBeforeRecordsWereKept(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.lists(fmt.Sprintf(`{"did": %q, "head": %q, "rev": "", "active": true}`, alice.DID, alice.Head.Commit))
	w.start(1)
	time.Sleep(promised)
	w.restart("--keep-records=all")
	w.awaitTruth()
}
