//go:build regress

package backfill

import (
	"errors"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

func TestARedactionHidesNoDeleteFromABackfillThatIsUnderWay(t *testing.T) {
	w := newWorld(t)
	alice, indexer := w.abandoned(w.keepAll), newApp()
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	alice.write(remove(notes, 1))
	time.Sleep(promised)
	blocks, _, err := consumer.Snapshot{AfterSeq: indexer.tip}.Plan(t.Context(), w.nodes[0].URL)
	require.NoError(t, err)
	w.nodes[0].Do(t, "accounts", "redact", alice.DID, "--yes", "--no-wait")
	had := indexer.records()
	if indexer.load(t, w.nodes[0], blocks); maps.Equal(had, indexer.records()) {
		err = errors.New("the copy keeps the deleted record")
	}
	testkit.OpenBug(t, "t-record/04", err)
}

func TestAPurgeDuringAPauseKeepsWhatTheHostNoLongerGives(t *testing.T) {
	w := newWorld(t)
	alice := w.abandoned(w.keepAll)
	alice.setStatus("deactivated")
	for i := range 2 {
		time.Sleep(promised)
		harness.Leap(t, 130*time.Minute, 65*time.Minute, w.nodes...)
		w.accounts[2].write(w.accounts[2].put(notes, i))
		time.Sleep(time.Minute)
	}
	alice.setStatus("")
	time.Sleep(time.Minute)
	testkit.OpenBug(t, "field/05", w.compare(w.nodes[0]))
}

func TestARestoreFromBeforeANewImportKeepsWhatHostsNoLongerGive(t *testing.T) {
	w := newWorld(t)
	w.abandoned(func() { w.start(1, "--keep-records="+notes) })
	backup := filepath.Join(t.TempDir(), "backup")
	w.nodes[0].Do(t, "backup", backup)
	w.restart("--keep-records=all")
	time.Sleep(time.Minute)
	w.goBack(backup)
	_, _, err := commitsOf(notes).Plan(t.Context(), w.nodes[0].URL)
	if err == nil {
		err = w.compare(w.nodes[0], notes)
	}
	testkit.OpenBug(t, "ops/01", err)
}

func TestAMissingFileWaitsForThePausedAccountsThatItHas(t *testing.T) {
	w := newWorld(t)
	w.abandoned(w.keepAll).setStatus("deactivated")
	time.Sleep(promised)
	w.nodes[0].Stop(t)
	w.take(func(d *records.Directory) bool { return d.Pages[0].Last < model.FirstLogRow })
	w.nodes[0].Start(t)
	time.Sleep(3 * time.Minute)
	var err error
	if w.nodes[0].Health(t.Context()) == nil {
		err = errors.New("the file was given up with no order")
	}
	testkit.OpenBug(t, "f-records/05", err)
}
