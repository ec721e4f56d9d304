//go:build regress

package backfill

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/test/harness"
)

func TestAnImportGoesOnAfterAPowerCut(t *testing.T) {
	w := newWorld(t)
	for range 60 {
		w.old(2, notes)
	}
	w.slowest = time.Second
	w.start(1, "--keep-records=all")
	time.Sleep(20 * time.Second)
	require.InDelta(t, 35, w.status().Imported, 15)
	w.nodes[0].CutPower(t)
	w.nodes[0].Start(t)
	w.requireFirstAnswer()
	exports := 0
	for _, a := range w.accounts {
		w.locked(func() { exports += a.exports })
	}
	require.Less(t, exports, 70)
	require.EqualValues(t, 120, w.status().Rows)
}

func (w *world) churn(chance *rand.Rand) {
	for range 40 {
		a, key := w.accounts[chance.IntN(len(w.accounts))], chance.IntN(6)
		switch turn := chance.IntN(20); {
		case a.hidden:
			a.setStatus("")
		case turn == 0:
			a.setStatus("deactivated")
		case turn == 1:
			a.unseen(a.put(likes, key))
			a.write(a.put(notes, key))
		case turn < 10 && a.records[remove(notes, key).Path] != 0:
			a.write(remove(notes, key))
		default:
			a.write(a.put(notes, key), a.put(likes, key))
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func TestBackfillsStayTrueWhileEachNodeIsLostInTurn(t *testing.T) {
	w, chance := newWorld(t), rand.New(rand.NewPCG(harness.Seed(), 0))
	for range 20 {
		w.old(4, notes, likes)
	}
	w.slowest = time.Second
	w.start(3, "--keep-records=all")
	w.churn(chance)
	w.awaitTruth()
	indexer := newApp()
	for range w.nodes {
		lost := w.nodes[0]
		blocks, tip, err := consumer.Snapshot{AfterSeq: indexer.tip}.Plan(t.Context(), lost.URL)
		require.NoError(t, err)
		lost.CutPower(t)
		w.nodes, indexer.tip = append(w.nodes[1:], lost), tip
		indexer.load(t, w.nodes[0], blocks)
		w.churn(chance)
		w.awaitTruth()
		lost.Start(t)
		harness.AwaitHealth(t, w.nodes...)
		w.churn(chance)
	}
	time.Sleep(time.Minute)
	w.requireSoon()
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	require.Equal(t, w.truth(), indexer.records())
}

// keptFiles returns the contents of those on the stores, by path. Each must lie in one record of its extent.
func (w *world) keptFiles() map[string][]byte {
	files := map[string][]byte{}
	for _, n := range w.nodes {
		paths, err := filepath.Glob(filepath.Join(n.Data, "extents", "*"))
		require.NoError(w.t, err)
		for _, path := range paths {
			if data, _ := os.ReadFile(path); len(data) > model.RecordHeader && bytes.HasPrefix(data[model.RecordHeader:], []byte(records.Magic)) {
				require.Less(w.t, len(data), model.PageSize)
				files[path] = data[model.RecordHeader:]
			}
		}
	}
	return files
}

// storedRecords counts an account's on all disks.
func (w *world) storedRecords(did string) (count int) {
	for _, file := range w.keptFiles() {
		w.eachRow(file, func(_ string, r *jetstream.Row) {
			if string(r.DID) == did && r.Kind != jetstream.AccountRow {
				count++
			}
		})
	}
	return count
}

func (w *world) eachRow(file []byte, visit func(topic string, r *jetstream.Row)) {
	var directory *records.Directory
	for head := 0; directory == nil; head++ {
		directory, _ = records.ParseDirectory(file[:head], uint32(len(file)))
	}
	for _, p := range directory.Pages {
		rows, err := jetstream.ReadBlock(file[p.Offset:][:p.Length])
		require.NoError(w.t, err)
		for r := range rows {
			visit(p.Topic, r)
		}
	}
}

func TestARedactionErasesKeptRecords(t *testing.T) {
	w := newWorld(t)
	alice, bob := w.old(3, notes), w.old(3, notes)
	w.start(3, "--keep-records=all")
	w.requireFirstAnswer()
	alice.write(alice.put(notes, 0), remove(notes, 1))
	w.requireSoon()
	require.Positive(t, w.storedRecords(alice.DID))
	w.nodes[0].Do(t, "accounts", "redact", alice.DID, "--yes")
	require.Zero(t, w.storedRecords(alice.DID))
	require.Positive(t, w.storedRecords(bob.DID))
	alice.hidden = true
	w.requireSoon()
	w.nodes[0].Do(t, "accounts", "restore", alice.DID)
	alice.hidden = false
	w.awaitTruth()
}

func TestLostFilesAreImportedAgainAndNeverSkipped(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	w.nodes[0].Stop(t)
	for path := range w.keptFiles() {
		require.NoError(t, os.Remove(path))
	}
	w.nodes[0].Start(t)
	w.nodes[0].AwaitEdge(t)
	feed := harness.Subscribe(t, w.nodes[0].URL, 0)
	alice.write(remove(notes, 0))
	feed.Await(t, "the commit", func(h harness.History) bool { return len(h.Of(alice.DID, harness.Commit)) == 1 })
	require.ErrorContains(t, w.compare(w.nodes[0]), "503")
	ready, err := http.Get(w.nodes[0].URL + "/readyz")
	require.NoError(t, err)
	defer ready.Body.Close()
	require.Equal(t, http.StatusOK, ready.StatusCode)
	time.Sleep(time.Minute)
	w.requireFirstAnswer()
	require.NoError(t, w.nodes[0].Health(t.Context()))
}

func TestKeptRecordsLeaveTheFeedItsRoom(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	alice := w.old(1, notes)
	w.start(1, "--keep-records=all", "--max-disk=64MB", "--retention=10s")
	w.requireFirstAnswer()
	feed := harness.Subscribe(t, w.nodes[0].URL, 0)
	for i := range 260 {
		alice.write(noisy(chance, notes, 0, 300_000))
		time.Sleep(2 * time.Second)
		require.Len(t, feed.History().Of(alice.DID, harness.Commit), i+1)
		if i%20 == 0 {
			time.Sleep(promised)
			if err := w.compare(w.nodes[0]); err != nil {
				require.ErrorContains(t, err, "the backfill has 0 records")
				require.Positive(t, w.lacking().Accounts)
			}
		}
	}
	require.Contains(t, w.nodes[0].Output(), "dead records have left")
	w.awaitTruth()
}

func TestARedactionOvertakesAnImport(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.old(3, notes)
	w.slowest = 10 * time.Second
	w.start(1, "--keep-records=all")
	time.Sleep(promised)
	w.locked(func() { require.Equal(t, 1, alice.exports) })
	w.nodes[0].Do(t, "accounts", "redact", alice.DID, "--yes")
	alice.hidden = true
	w.requireFirstAnswer()
	require.Zero(t, w.storedRecords(alice.DID))
}

func (w *world) restore(backup string, collections ...string) {
	w.goBack(backup)
	w.requireFirstAnswer(collections...)
}

func (w *world) goBack(backup string) {
	t, relay := w.t, w.nodes[0]
	relay.Stop(t)
	w.putState(backup)
	relay.Start(t)
	time.Sleep(3 * time.Minute)
}

func TestARestoredRelayEndsWithTrueRecords(t *testing.T) {
	w := newWorld(t)
	alice := w.old(30, notes)
	w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	relay, backup := w.nodes[0], filepath.Join(t.TempDir(), "backup")
	for i := range 25 { // the files that the backup names are merged away
		alice.write(remove(notes, i))
		if time.Sleep(2 * time.Second); i == 2 {
			relay.Do(t, "backup", backup)
		}
	}
	w.restore(backup)
	require.Equal(t, 1, w.exports()[1], "an account that has not written is not fetched again")
}
