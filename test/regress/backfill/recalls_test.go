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
	"driftwood.example/driftwood/test/testkit"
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

func TestAnExportThatLacksRecordsTakesNoneAway(t *testing.T) {
	w := newWorld(t)
	alice := w.old(1, likes)
	w.keepAll()
	w.requireFirstAnswer()
	kept, moved := alice.put(notes, 0), alice.put(notes, 1)
	alice.write(kept, moved)
	commit := alice.unseen(remove(notes, 1), atptest.Write{Path: notes + "/moved", Record: moved.Record})
	delete(alice.records, notes+"/moved")
	export := atptest.CAR(alice.Head.Commit, slices.DeleteFunc(alice.Blocks(0), func(block []byte) bool {
		return bytes.Equal(block, kept.Record) || bytes.Equal(block, moved.Record)
	})...)
	for _, method := range []string{"getBlocks", "getRecord", "getRepo"} {
		w.on(method, func(answer http.ResponseWriter, _ *http.Request) { _, _ = answer.Write(export) })
	}
	commit.Message.Blocks = export
	alice.send(commit)
	time.Sleep(time.Minute)
	w.requireSoon()
	require.EqualValues(t, 1, w.lacking().Accounts)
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
	export := atptest.CAR(alice.Head.Commit, slices.DeleteFunc(alice.Blocks(0), func(block []byte) bool { return bytes.Equal(block, kept.Record) })...)
	for _, method := range []string{"getBlocks", "getRecord", "getRepo"} {
		w.on(method, func(answer http.ResponseWriter, _ *http.Request) { _, _ = answer.Write(export) })
	}
	w.host.Host.Send(t, alice.SyncFrame(w.seq+1), nil)
	time.Sleep(time.Minute)
	testkit.OpenBug(t, "user/03", w.compare(w.nodes[0]))
}
