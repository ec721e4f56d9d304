//go:build regress

package backfill

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// takeImport has a node lack the files of its import, and returns what puts them back.
func (w *world) takeImport() (putBack func()) {
	relay := w.nodes[0]
	relay.Stop(w.t)
	files := w.take(func(d *records.Directory) bool { return d.Pages[0].Last < model.FirstLogRow })
	require.NotEmpty(w.t, files)
	relay.Start(w.t)
	return func() {
		relay.Stop(w.t)
		for path, data := range files {
			require.NoError(w.t, os.WriteFile(path, data, 0o600))
		}
		relay.Start(w.t)
	}
}

func (a *account) sync() {
	a.w.seq++
	a.w.host.Host.Send(a.w.t, a.SyncFrame(a.w.seq), nil)
}

func TestAMissingFileHoldsBackNothingThatAnExportHas(t *testing.T) {
	w := newWorld(t)
	alice := w.old(2, likes)
	kept, unkept := alice.put(notes, 0), alice.put(notes, 1)
	alice.longAgo(kept)
	w.keepAll()
	w.requireFirstAnswer()
	putBack := w.takeImport()
	alice.unseen(unkept, alice.put(notes, 2))
	alice.loseBlocks(kept, unkept)
	alice.sync()
	time.Sleep(2 * time.Minute)
	link := alice.records[kept.Path]
	delete(alice.records, kept.Path)
	delete(alice.records, unkept.Path)
	w.requireMirrored(alice)

	putBack()
	alice.records[kept.Path] = link
	w.awaitTruth()
	w.requireMirrored(alice)
}

func TestAnExportIsCompletedFromFilesThatLagBehindTheFeed(t *testing.T) {
	w := newWorld(t)
	alice := w.old(1, notes)
	w.startWithBucket(1, "DRIFTWOOD_MAX_DISK=64MB")
	resume := w.stallKeeping()
	kept, unkept := alice.put(notes, 1), alice.put(notes, 2)
	alice.write(kept)
	alice.unseen(unkept)
	delete(alice.records, unkept.Path)
	alice.loseBlocks(kept, unkept)
	alice.sync()
	time.Sleep(2 * time.Minute)
	require.ErrorContains(t, w.compare(w.nodes[0], notes), "behind the feed")
	resume()
	w.awaitTruth(notes)
}

// outdated returns an account whose host gives no export of what it has done in a gap, and a record that it had before.
func (w *world) outdated(kept string) (alice *account, old atptest.Write) {
	alice = w.old(2, likes, notes)
	w.old(3, notes)
	w.start(1, "--keep-records="+kept)
	w.requireFirstAnswer(notes)
	old = alice.put(notes, 5)
	alice.write(old)
	alice.unseen(alice.put(notes, 6), remove(notes, 0))
	w.locked(func() { alice.failing, alice.hidden = true, true })
	alice.sync()
	return alice, old
}

func TestAPurgeBeforeTheExportCostsNoRecordThatTheTreeStillNames(t *testing.T) {
	purge := func(w *world, _ *account) { w.accounts[1].purge() }
	widen := func(w *world, _ *account) { w.restart("--keep-records=all"); w.requireFirstAnswer() }
	pause := func(w *world, a *account) { a.setStatus("deactivated"); purge(w, a); a.setStatus(""); a.hidden = true }
	for name, steps := range map[string][]func(*world, *account){
		"alone": {purge}, "nor a new import": {widen}, "nor both": {purge, widen, purge}, "nor a pause": {purge, pause},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			alice, old := w.outdated(notes)
			for _, step := range steps {
				step(w, alice)
				time.Sleep(time.Minute)
				w.requireSoon(notes)
			}
			alice.loseBlocks(old)
			alice.hidden = false
			w.restart(w.nodes[0].Flags...)
			time.Sleep(time.Minute)
			w.requireSoon(notes)
			w.accounts[1].purge()
			kept, _ := strings.CutPrefix(w.nodes[0].Flags[0], "--keep-records=")
			require.Equal(t, map[string]int{notes: 3, "all": 5}[kept], alice.storedPayloads(), "the spare rows have left")
		})
	}
}

func TestAnAccountWithSpareRowsStaysInItsCollection(t *testing.T) {
	w := newWorld(t)
	alice, _ := w.outdated("all")
	for range 2 {
		w.accounts[1].purge()
		var page struct{ Repos []struct{ DID string } }
		require.NoError(t, harness.Call(t, w.nodes[0].URL, "", "com.atproto.sync.listReposByCollection?collection="+likes, nil, &page))
		require.Equal(t, []struct{ DID string }{{alice.DID}}, page.Repos)
	}
}

func TestSpareRowsLeaveWithTheirAccount(t *testing.T) {
	for name, end := range map[string]func(*world, *account){
		"deleted":  func(_ *world, a *account) { a.setStatus("deleted") },
		"redacted": func(w *world, a *account) { w.nodes[0].Do(w.t, "accounts", "redact", a.DID, "--yes") },
		"deleted behind a takedown": func(w *world, a *account) {
			w.nodes[0].Do(w.t, "accounts", "takedown", a.DID)
			a.setStatus("deleted")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			alice, _ := w.outdated("all")
			w.accounts[1].purge()
			require.Equal(t, 5, alice.storedPayloads())
			end(w, alice)
			w.accounts[1].purge()
			require.Zero(t, alice.storedPayloads())
		})
	}
}

func TestAnEntryThatBreaksOffCostsNoRecordThatTheHostHasLost(t *testing.T) {
	const last = "zone.example.last"
	w := newWorld(t)
	alice, bob := w.large(84), w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer(notes)
	old := alice.put(last, 0)
	alice.write(old)
	alice.unseen(alice.put(notes, 6), alice.put(last+"er", 0)) // so that the kept rows do not make up the tree
	alice.loseBlocks(old)
	alice.sync()
	relay, sent := w.nodes[0], regexp.MustCompile(`(?m)^driftwood_entry_records_total [1-9]`)
	require.Eventually(t, func() bool { return sent.MatchString(relay.Metrics(t)) }, time.Minute, 10*time.Millisecond)
	relay.Stop(t)
	w.on("getRepo", func(answer http.ResponseWriter, _ *http.Request) { answer.WriteHeader(http.StatusInternalServerError) })
	relay.Start(t)
	bob.purge()
	require.ErrorContains(t, w.compare(relay, last), "has 0 records")
	alice.loseBlocks(old)
	w.restart("--keep-records=all")
	w.awaitTruth(last)
}
