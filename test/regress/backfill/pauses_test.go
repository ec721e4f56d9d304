//go:build regress

package backfill

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/test/harness"
)

// purge has an account update its records until every earlier death has been applied.
func (a *account) purge() {
	w := a.w
	purges := func() int { return strings.Count(w.nodes[0].Output(), "dead records have left") }
	before := purges()
	for range 2 {
		time.Sleep(promised)
		harness.Leap(w.t, 130*time.Minute, 65*time.Minute, w.nodes...)
		a.write(a.put(notes, 0), a.put(notes, 1), a.put(notes, 2))
		time.Sleep(time.Minute)
	}
	require.Greater(w.t, purges(), before)
}

func (a *account) storedPayloads() (count int) {
	for _, file := range a.w.keptFiles() {
		inFile, digest := 0, false
		a.w.eachRow(file, func(topic string, r *jetstream.Row) {
			if digest = digest || topic == records.RostersTopic; a.owns(r) && r.HasRecord() && len(r.Payload) > 0 {
				inFile++
			}
		})
		if !digest {
			count += inFile
		}
	}
	return count
}

func TestAPurgeDuringAPauseKeepsWhatTheHostNoLongerGives(t *testing.T) {
	w := newWorld(t)
	alice, bob := w.old(4, notes), w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	w.locked(func() { alice.failing = true })
	alice.write(remove(notes, 0), alice.put(notes, 1), alice.put(notes, 7))
	for i := range 2 {
		alice.setStatus("deactivated")
		bob.purge()
		w.requireSoon()
		require.Len(t, alice.records, alice.storedPayloads(), "each is stored once")
		alice.setStatus("")
		alice.write(remove(notes, 2+i))
		time.Sleep(time.Minute)
		w.requireSoon()
	}
	alice.setStatus("deactivated")
	bob.purge()
	alice.setStatus("deleted")
	bob.purge()
	require.Zero(t, alice.storedPayloads())
}

func TestAMissingFileWaitsForThePausedAccountsThatItHas(t *testing.T) {
	for way, digests := range map[string]bool{"with the digest": true, "alone": false} {
		t.Run(way, func(t *testing.T) {
			w := newWorld(t)
			alice := w.abandoned(w.keepAll)
			alice.setStatus("deactivated")
			time.Sleep(promised)
			relay := w.nodes[0]
			relay.Stop(t)
			files := w.take(func(d *records.Directory) bool {
				return d.Pages[0].Last < model.FirstLogRow && (digests || d.Pages[0].Topic != records.RostersTopic)
			})
			relay.Start(t)
			time.Sleep(3 * time.Minute)
			require.ErrorContains(t, w.compare(relay, notes), "503")
			status, _ := relay.Try(t, "cluster", "status")
			require.Contains(t, status, "no store has 1 files of kept records")
			relay.Stop(t)
			for path, data := range files {
				require.NoError(t, os.WriteFile(path, data, 0o600))
			}
			relay.Start(t)
			w.requireFirstAnswer()
			alice.setStatus("")
			w.awaitTruth()
		})
	}
}

func TestAnothersLostFileCostsAPausedAccountNothing(t *testing.T) {
	w := newWorld(t)
	w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	alice := w.fresh()
	alice.write(alice.put(notes, 0))
	time.Sleep(promised)
	w.locked(func() { alice.failing = true })
	alice.setStatus("deactivated")
	time.Sleep(promised)
	w.lose(func(r *jetstream.Row) bool { return !ofLog(r) })
	time.Sleep(2 * time.Minute)
	w.requireSoon()
	alice.setStatus("")
	w.awaitTruth()
}

func TestADeletionDuringATakedownFreesTheRecords(t *testing.T) {
	w := newWorld(t)
	alice, bob := w.old(4, notes), w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	w.nodes[0].Do(t, "accounts", "takedown", alice.DID)
	alice.setStatus("deleted")
	bob.purge()
	require.Zero(t, alice.storedPayloads())
}

func TestANewImportKeepsTheRecordsOfAnAccountWhoseReversalIsNotYetTold(t *testing.T) {
	w := newWorld(t)
	alice := w.abandoned(func() { w.start(1, "--keep-records="+notes) })
	relay, backup := w.nodes[0], filepath.Join(t.TempDir(), "backup")
	relay.Do(t, "backup", backup)
	relay.Do(t, "accounts", "takedown", alice.DID)
	relay.Do(t, "accounts", "restore", alice.DID)
	answers := []string{"getRepoStatus", "getLatestCommit", "listRepos"}
	for _, method := range answers {
		w.on(method, func(answer http.ResponseWriter, _ *http.Request) { answer.WriteHeader(http.StatusInternalServerError) })
	}
	w.goBack(backup)
	w.restart("--keep-records=all")
	w.requireFirstAnswer()
	require.Contains(t, relay.Do(t, "explain", alice.DID), "desynchronized")
	for _, method := range answers {
		w.on(method, nil)
	}
	harness.Subscribe(t, relay.URL, 0).Await(t, "the reversal", func(h harness.History) bool { return h.Of(alice.DID, harness.Account).Last().Active })
	w.requireSoon()
}
