//go:build regress

package backfill

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// One stock client never asks twice for a plan, and another never for a block.
func TestNoRequestFailsWhileANodeDoes(t *testing.T) {
	for name, fault := range map[string]func(*testing.T, *harness.Node){
		"power":   func(t *testing.T, n *harness.Node) { n.CutPower(t) },
		"stalled": func(t *testing.T, n *harness.Node) { n.Machine(t).SetDisk(kernel.Disk{Stalled: true}) },
		"full":    func(t *testing.T, n *harness.Node) { n.Machine(t).SetDisk(kernel.Disk{Full: true}) },
	} {
		for lost := range 3 {
			t.Run(fmt.Sprint(name, lost), func(t *testing.T) {
				w := newWorld(t)
				alice := w.old(8, notes)
				w.start(3, "--keep-records=all")
				w.requireFirstAnswer()
				fault(t, w.nodes[lost])
				w.nodes = slices.Delete(w.nodes, lost, lost+1)
				require.NoError(t, w.compare(w.nodes[0]))
				for key := range 8 {
					alice.write(remove(notes, key))
					w.requireSoon()
				}
			})
		}
	}
}

func TestKeptRecordsOutlastAZone(t *testing.T) {
	w := newWorld(t)
	alice := w.old(30, notes)
	for i := range 6 {
		n := harness.NewNode(t, w.directory.URL)
		n.Flags, w.nodes = []string{"--keep-records=all", fmt.Sprint("--zone=z", i%3)}, append(w.nodes, n)
	}
	harness.Link(w.nodes...)
	w.startCluster()
	w.requireFirstAnswer()
	for zone := range 3 {
		for key := range 8 {
			alice.write(remove(notes, 8*zone+key))
			time.Sleep(2 * time.Second)
		}
		w.nodes[zone].CutPower(t)
		w.nodes[zone+3].CutPower(t)
		time.Sleep(promised)
		require.NoError(t, w.compare(w.nodes[zone+1]))
		w.nodes[zone].Start(t)
		w.nodes[zone+3].Start(t)
		harness.AwaitHealth(t, w.nodes...)
		time.Sleep(time.Minute)
	}
	require.Equal(t, []int{1}, w.exports())
}

func TestADamagedCopyIsMendedThoughNobodyReadsIt(t *testing.T) {
	w := newWorld(t)
	w.old(30, notes)
	w.start(3, "--keep-records=all")
	w.requireFirstAnswer()
	time.Sleep(time.Minute)
	sound := map[string]int{}
	for path, file := range w.keptFiles() {
		if sound[string(file)]++; sound[string(file)] == 1 {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			data[len(data)/2]++
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}
	time.Sleep(2 * time.Minute)
	after := map[string]int{}
	for _, file := range w.keptFiles() {
		after[string(file)]++
	}
	require.NotEmpty(t, after)
	require.Equal(t, sound, after)
	require.Equal(t, []int{1}, w.exports())
}

func TestARedactionErasesKeptFilesThatARestoreHasForgotten(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	backup := filepath.Join(t.TempDir(), "backup")
	w.nodes[0].Do(t, "backup", backup)
	alice.write(alice.put(notes, 7))
	w.requireSoon()
	w.restore(backup)
	w.nodes[0].Do(t, "accounts", "redact", alice.DID, "--yes")
	require.Zero(t, w.storedRecords(alice.DID))
}

func TestABackupAloneBringsTheRecordsBack(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	alice.write(remove(notes, 0))
	w.requireSoon()
	backup, indexer := filepath.Join(t.TempDir(), "backup"), newApp()
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	w.nodes[0].Do(t, "backup", backup)
	w.nodes[0].Stop(t)
	alice.write(remove(notes, 1))
	require.NoError(t, os.RemoveAll(w.nodes[0].Data))
	_, err := harness.Run(t, nil, "restore", "--data", w.nodes[0].Data, backup)
	require.NoError(t, err)
	w.nodes[0].Start(t)
	for began := time.Now(); time.Since(began) < 3*time.Minute; time.Sleep(promised) {
		if blocks, _, err := commitsOf().Plan(t.Context(), w.nodes[0].URL); err == nil {
			newApp().load(t, w.nodes[0], blocks)
		}
	}
	w.requireSoon()
	require.ErrorContains(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}), "CursorTooOld")
}

func TestAccountsThatWereAwayDuringTheImportBringTheirRecordsBack(t *testing.T) {
	w := newWorld(t)
	told, untold, removed, gapped := w.old(3, notes), w.old(3, notes), w.old(3, notes), w.old(3, notes)
	told.setStatus("deactivated")
	untold.hidden, removed.hidden = true, true
	w.host.Omit(t, untold.AccountFrame(1, false, "deactivated"), nil)
	w.start(1)
	w.nodes[0].Do(t, "accounts", "takedown", removed.DID)
	time.Sleep(time.Minute)
	w.restart("--keep-records=all")
	w.requireFirstAnswer()
	told.setStatus("")
	untold.setStatus("")
	w.nodes[0].Do(t, "accounts", "restore", removed.DID)
	removed.hidden = false
	gapped.unseen(remove(notes, 0))
	gapped.write(gapped.put(notes, 1))
	time.Sleep(time.Minute)
	w.requireSoon()
}

func TestAnAccountThatOnlySweepsSeeReturnBringsItsRecordsBack(t *testing.T) {
	w := newWorld(t)
	away := w.old(3, notes)
	w.old(3, notes)
	away.hidden = true
	w.host.Omit(t, away.AccountFrame(1, false, "deactivated"), nil)
	w.start(1, "--keep-records=all", "--sweep-interval=1m")
	w.requireFirstAnswer()
	away.hidden = false
	w.host.Omit(t, away.AccountFrame(2, true, ""), nil)
	time.Sleep(5 * time.Minute)
	w.requireSoon()
}

func TestAnImportAmidChurnIsTrue(t *testing.T) {
	w, chance := newWorld(t), rand.New(rand.NewPCG(harness.Seed(), 0))
	for range 20 {
		w.old(4, notes, likes)
	}
	w.slowest = time.Second
	w.start(1, "--keep-records="+notes)
	for _, list := range []string{notes + "," + likes, "all", likes, "all"} {
		w.churn(chance)
		time.Sleep(time.Duration(chance.IntN(20)) * time.Second)
		w.churn(chance)
		w.restart("--keep-records=" + list)
	}
	w.churn(chance)
	time.Sleep(5 * time.Minute)
	w.requireSoon()
}

func TestALargeHostsTakedownShowsInFiveSeconds(t *testing.T) {
	w := newWorld(t)
	for range 3000 {
		w.old(1, notes)
	}
	w.start(1, "--keep-records=all", "--plc-unlimited")
	time.Sleep(8 * time.Minute)
	w.awaitTruth()
	w.nodes[0].Do(t, "hosts", "takedown", strings.TrimPrefix(w.hostURL, "http://"), "--yes")
	w.accounts = nil
	w.requireSoon()
}

func TestNarrowingTheListImportsNothingAndKeepsCursors(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes, likes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	indexer := newApp()
	require.NoError(t, indexer.catchUp(t, w.nodes[0], commitsOf(notes)))
	alice.write(remove(notes, 0))
	w.requireSoon()
	w.restart("--keep-records=" + notes + ",org.example.other")
	require.NoError(t, indexer.catchUp(t, w.nodes[0], commitsOf(notes)))
	require.Equal(t, w.truth(notes), indexer.records())
	require.Equal(t, []int{1}, w.exports())
	require.ErrorContains(t, w.compare(w.nodes[0], likes), "CollectionNotKept")
	require.EqualValues(t, 4, w.status().Rows, "the likes are gone")

	alice.write(remove(likes, 0))
	time.Sleep(promised)
	w.restart("--keep-records=" + notes + "," + likes)
	w.requireFirstAnswer(notes, likes)
}

func TestTheCommandAwaitsAnImportThroughARestart(t *testing.T) {
	w := newWorld(t)
	w.old(2, notes)
	w.slowest = 20 * time.Second
	w.start(1, "--keep-records=all")
	time.Sleep(time.Second)
	output := make(chan string, 1)
	go func() {
		text, err := harness.Run(t, nil, "backfill", notes, "--url", w.nodes[0].URL)
		output <- fmt.Sprint(text, err)
	}()
	time.Sleep(promised)
	w.nodes[0].Stop(t)
	time.Sleep(promised)
	w.nodes[0].Start(t)
	require.Contains(t, <-output, `"rkey":"k1"`)
}

func TestTheCommandRefusesACursorInTheFuture(t *testing.T) {
	w := newWorld(t)
	w.old(2, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	w.nodes[0].Do(t, "backfill", notes, "--cursor", fmt.Sprint(time.Now().UnixMicro()))
	text, err := w.nodes[0].Try(t, "backfill", notes, "--cursor", fmt.Sprint(time.Now().Add(time.Hour).UnixMicro()))
	require.Error(t, err)
	require.Contains(t, fmt.Sprint(text, err), "the cursor is in the future")
}

func TestAnImportDelaysNoRepair(t *testing.T) {
	repairTime := func(kept string) time.Duration {
		w := newWorld(t)
		for range 100 {
			w.old(1, notes)
		}
		alice := w.accounts[0]
		w.slowest = 2 * time.Second
		w.start(1, "--keep-records="+kept)
		feed := harness.Subscribe(t, w.nodes[0].URL, 0)
		alice.write(alice.put(notes, 1))
		time.Sleep(20 * time.Second)
		alice.unseen(alice.put(notes, 2))
		alice.write(alice.put(notes, 3))
		began := time.Now()
		feed.Await(t, "the #sync", func(h harness.History) bool { return len(h.Of(alice.DID, harness.Sync)) == 1 })
		require.Equal(t, kept == "all", len(w.status().Importing) > 0)
		return time.Since(began)
	}
	require.Less(t, repairTime("all"), repairTime("none")+time.Second)
}
