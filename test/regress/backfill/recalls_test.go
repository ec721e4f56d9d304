//go:build regress

package backfill

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
)

func TestAFormerKeySignsNoLaterRev(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	former := alice.Document(w.hostURL)
	alice.Now = func() time.Time { return time.Now().AddDate(0, -1, 0) }
	alice.unseen(alice.put(notes, 9))
	alice.RotateKey()
	w.audit(alice.DID, former, alice.Document(w.hostURL))
	alice.hidden = true
	w.keepAll()
	w.requireFirstAnswer()
	w.requireSoon()
}

func TestNothingIsRecalledWhileTheHostNamesAnotherHead(t *testing.T) {
	w := newWorld(t)
	alice := w.abandoned(w.keepAll)
	alice.setStatus("deactivated")
	alice.unseen(remove(notes, 1))
	alice.setStatus("")
	alice.hidden = true
	for range 4 {
		w.requireSoon()
	}
}

func TestASyncOfTheSameTreeCostsAQuietAccountNothing(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes, likes)
	w.start(1, "--keep-records="+notes)
	w.requireFirstAnswer(notes)
	w.locked(func() { alice.failing = true })
	alice.unseen()
	w.host.Host.Send(t, alice.SyncFrame(1), nil)
	time.Sleep(promised)
	w.requireSoon(notes)
}

// loseBlocks has the host give an export without some records for every call, and returns that.
func (a *account) loseBlocks(lost ...atptest.Write) []byte {
	export := atptest.CAR(a.Head.Commit, slices.DeleteFunc(a.Blocks(0), func(block []byte) bool {
		return slices.ContainsFunc(lost, func(write atptest.Write) bool { return bytes.Equal(block, write.Record) })
	})...)
	for _, method := range []string{"getBlocks", "getRecord", "getRepo"} {
		a.w.on(method, func(answer http.ResponseWriter, _ *http.Request) { _, _ = answer.Write(export) })
	}
	return export
}

func TestAnExportThatLacksRecordsTakesNoneAway(t *testing.T) {
	w := newWorld(t)
	alice := w.old(1, likes)
	w.start(1, "--keep-records="+notes)
	w.requireFirstAnswer(notes)
	kept, moved, unkept := alice.put(notes, 0), alice.put(notes, 1), alice.put(likes, 1)
	alice.write(kept, moved, unkept)
	commit := alice.unseen(remove(notes, 1), atptest.Write{Path: notes + "/moved", Record: moved.Record}, remove(likes, 1), atptest.Write{Path: notes + "/unkept", Record: unkept.Record})
	delete(alice.records, notes+"/unkept")
	commit.Message.Blocks = alice.loseBlocks(kept, moved, unkept)
	alice.send(commit)
	time.Sleep(time.Minute)
	w.requireSoon(notes)
	require.EqualValues(t, 1, w.lacking(notes).Accounts)
}

func TestAnAccountThatIsPausedThroughANewImportGetsItsRecordsBack(t *testing.T) {
	w := newWorld(t)
	alice := w.abandoned(func() { w.start(1, "--keep-records="+notes) })
	alice.setStatus("deactivated")
	time.Sleep(promised)
	w.restart("--keep-records=all")
	w.requireFirstAnswer()
	time.Sleep(time.Minute)
	w.requireSoon()
	alice.setStatus("")
	w.awaitTruth()
}

func TestAGapCostsNoKeptRecordThatTheTreeStillNames(t *testing.T) {
	w := newWorld(t)
	alice := w.old(1, likes)
	w.keepAll()
	w.requireFirstAnswer()
	kept := alice.put(notes, 0)
	alice.write(kept)
	alice.unseen(alice.put(notes, 1))
	alice.loseBlocks(kept)
	w.host.Host.Send(t, alice.SyncFrame(w.seq+1), nil)
	time.Sleep(time.Minute)
	w.requireSoon()
	require.Zero(t, w.lacking().Accounts)
}

func TestANewImportKeepsTheRecordsThatTheHostHasLost(t *testing.T) {
	w := newWorld(t)
	alice := w.old(2, likes)
	kept := alice.put(notes, 0)
	alice.longAgo(kept)
	w.start(1, "--keep-records="+notes)
	w.requireFirstAnswer(notes)
	alice.loseBlocks(kept)
	w.restart("--keep-records=all")
	w.requireFirstAnswer()
	require.Zero(t, w.lacking().Accounts)
}

func TestNoRedactedRecordCompletesAnExport(t *testing.T) {
	w := newWorld(t)
	alice := w.old(2, likes)
	erased := alice.put(notes, 0)
	alice.longAgo(erased)
	w.keepAll()
	w.requireFirstAnswer()
	alice.loseBlocks(erased)
	delete(alice.records, erased.Path)
	w.nodes[0].Do(t, "accounts", "redact", alice.DID, "--yes", "--no-wait")
	w.nodes[0].Do(t, "accounts", "restore", alice.DID)
	w.awaitTruth()
	require.EqualValues(t, 1, w.lacking().Accounts)
}
