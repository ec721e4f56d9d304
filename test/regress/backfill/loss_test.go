//go:build regress

package backfill

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/test/harness"
)

// lose takes the files that have such a row from the stopped node, but no digest.
func (w *world) lose(has func(*jetstream.Row) bool) {
	w.nodes[0].Stop(w.t)
	lost := 0
	for path, file := range w.keptFiles() {
		var found, digest bool
		w.eachRow(file, func(topic string, r *jetstream.Row) {
			found, digest = found || has(r), digest || topic == records.RostersTopic
		})
		if found && !digest {
			require.NoError(w.t, os.Remove(path))
			lost++
		}
	}
	require.Positive(w.t, lost)
	w.nodes[0].Start(w.t)
}

func (w *world) exports() (counts []int) {
	w.locked(func() { counts = wire.List(w.accounts, func(a *account) int { return a.exports }) })
	return counts
}

func (w *world) requireMetric(line string) {
	require.Regexp(w.t, "(?m)^driftwood_kept_"+line+"$", w.nodes[0].Metrics(w.t))
}

func ofLog(r *jetstream.Row) bool { return r.Seq > model.FirstLogRow }

func TestALostImportedFileCostsOnlyItsAccounts(t *testing.T) {
	w := newWorld(t)
	w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	late := w.old(3, notes)
	late.write(late.put(notes, 5))
	w.awaitTruth()
	indexer := newApp()
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	w.lose(imported)
	time.Sleep(2 * time.Minute)
	w.requireSoon()
	require.Equal(t, []int{2, 1}, w.exports())
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	require.Equal(t, w.truth(), indexer.records())
}

func TestALostFileOfTheLogIsMadeAgainFromTheWindow(t *testing.T) {
	w := newWorld(t)
	alice, bob := w.old(30, notes), w.old(3, notes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	bob.setStatus("deleted")
	for i := range 20 {
		alice.write(remove(notes, i), alice.put(likes, i))
		time.Sleep(2 * time.Second)
	}
	before, after := newApp(), newApp()
	require.NoError(t, before.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	w.lose(ofLog)
	time.Sleep(2 * time.Minute)
	require.NoError(t, after.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	require.Equal(t, before.rows, after.rows)
	require.Equal(t, []int{1, 1}, w.exports())
}

func TestALostFileFromBeforeTheWindowBringsBackNothingThatWasDeleted(t *testing.T) {
	w := newWorld(t)
	alice, bob, carol := w.old(3, notes), w.old(3, notes), w.old(100, notes)
	w.start(1, "--keep-records=all", "--retention=20s")
	w.requireFirstAnswer()
	indexer := newApp()
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	alice.write(remove(notes, 0), alice.put(likes, 0))
	bob.setStatus("deleted")
	time.Sleep(time.Minute)
	harness.Leap(t, 70*time.Minute, 10*time.Minute, w.nodes...)
	harness.AwaitHealth(t, w.nodes...)
	time.Sleep(time.Minute)
	planned, _, err := commitsOf().Plan(t.Context(), w.nodes[0].URL)
	require.NoError(t, err)

	w.locked(func() { alice.failing, alice.hidden, carol.exports = true, true, 0 })
	w.lose(ofLog)
	time.Sleep(2 * time.Minute)
	w.nodes[0].Do(t, "cluster", "skip-lost", "--yes")
	time.Sleep(promised)
	w.requireMetric(`lost_files_total{by="accounts"} [12]`)
	w.requireSoon()
	require.Equal(t, jetstream.Lacking{Accounts: 1}, w.lacking())
	_, err = consumer.FetchBlock(t.Context(), w.nodes[0].URL, planned[0])
	require.ErrorContains(t, err, "CursorTooOld", "that plan lacked nothing")

	w.locked(func() { alice.failing, alice.hidden = false, false })
	time.Sleep(3 * time.Minute)
	w.requireSoon()
	require.Zero(t, w.exports()[2])
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	require.Equal(t, w.truth(), indexer.records())
}

func TestRecordsThatMakeUpTheHeadsTreeAreCheckedWithoutTheHost(t *testing.T) {
	w := newWorld(t)
	alice := w.old(300, notes, likes)
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	alice.write(remove(notes, 0), alice.put(likes, 1))
	time.Sleep(11 * time.Minute)
	w.requireMetric(`checks_total{outcome="matched"} 1`)
	require.Equal(t, []int{1}, w.exports())
}

func TestRecordsThatAHostDeniesAreImportedAndChecked(t *testing.T) {
	w := newWorld(t)
	w.old(3, notes)
	w.old(3, notes).undescribed = true
	w.start(1, "--keep-records="+notes)
	w.requireFirstAnswer(notes)
	time.Sleep(11 * time.Minute)
	w.requireMetric(`checks_total{outcome="matched"} 2`)
}

func TestTheCheckMendsAnImportedCommitThatTheHostHasLost(t *testing.T) {
	w := newWorld(t)
	ahead := w.old(3, notes).Fork()
	ahead.Commit(remove(notes, 0))
	export := ahead.Export(0)
	w.on("getRepo", func(answer http.ResponseWriter, _ *http.Request) { _, _ = answer.Write(export) })
	w.start(1, "--keep-records="+notes)
	time.Sleep(time.Minute)
	require.ErrorContains(t, w.compare(w.nodes[0], notes), "has 2 records")
	w.on("getRepo", nil)
	time.Sleep(10 * time.Minute)
	w.requireSoon(notes)
	w.requireMetric(`checks_total{outcome="differed"} 1`)
}
