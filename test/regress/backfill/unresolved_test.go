//go:build regress

package backfill

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/test/testkit"
)

func TestAListsRowsMakeUpForAnEntryThatBreaksOff(t *testing.T) {
	w := withDefaults(t)
	w.breakOffAnEntry("--keep-records=" + notes)
	time.Sleep(2 * time.Minute)
	testkit.OpenBug(t, "broken entry", w.compare(w.nodes[0], notes))
	require.EqualValues(t, 1, w.lacking(notes).Accounts)
	w.on("getRepo", nil)
	time.Sleep(3 * time.Minute)
	w.requireWhole(notes)
}

func TestABackfillOfCollectionsThatWereAddedInTurnResumesAtARowOfTheLog(t *testing.T) {
	w := withDefaults(t)
	alice := w.old(2, notes, likes)
	w.start(1, "--keep-records="+notes)
	w.requireFirstAnswer(notes)
	alice.write(alice.put(notes, 5))
	w.requireSoon(notes)
	w.restart("--keep-records=" + notes + "," + likes)
	w.requireFirstAnswer(notes, likes)
	whole, resumed := newApp(), newApp()
	require.NoError(t, whole.catchUp(t, w.nodes[0], commitsOf(notes, likes)))
	resumed.tip = whole.rows[len(whole.rows)-1].Seq
	refusal := resumed.catchUp(t, w.nodes[0], commitsOf(notes, likes))
	testkit.OpenBug(t, "cursor between imports", refusal)
	require.ErrorContains(t, refusal, "CursorTooOld")
}

func TestAnAppThatResumesAcrossARestoreWithItsOwnEndIsRefusedOrWhole(t *testing.T) {
	l := newLostReturn(t, pauseUnreplayed)
	stopped := l.stopBeforeTheBackup()
	l.restore(l.backup)
	_, tip, err := consumer.Snapshot{}.Plan(t.Context(), l.nodes[0].URL)
	require.NoError(t, err)
	var short error
	if err := stopped.catchUp(t, l.nodes[0], consumer.Snapshot{BeforeSeq: tip}); err == nil && len(stopped.records()) < len(l.truth()) {
		short = fmt.Errorf("the app has %d of %d records", len(stopped.records()), len(l.truth()))
	}
	testkit.OpenBug(t, "own end after a restore", short)
}
