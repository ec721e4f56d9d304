//go:build regress

package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

func TestARestoreKeepsWhatOnlyTheLostHistoryHadPurged(t *testing.T) {
	for name, failing := range map[string]bool{"from the host": false, "from that history's files": true} {
		t.Run(name, func(t *testing.T) {
			withAndWithoutItsFiles(t, func(t *testing.T, save saver) { restoreFromBeforeAReversal(t, save, failing) })
		})
	}
}

func restoreFromBeforeAReversal(t *testing.T, save saver, failing bool) {
	w := newWorld(t)
	alice, bob := w.old(4, notes), w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	bob.write(bob.put(notes, 0)) // so that the restored state is due for a purge too
	time.Sleep(time.Minute)
	relay, backup := w.nodes[0], save(w)
	relay.Do(t, "accounts", "takedown", alice.DID)
	relay.Do(t, "accounts", "restore", alice.DID)
	if !failing {
		alice.write(alice.put(likes, 0))
	}
	bob.purge()
	w.locked(func() { alice.failing = failing })
	w.restore(backup)
}

func TestAStandInThatLacksItsDeathsBringsBackNoDeletedRecord(t *testing.T) {
	withAndWithoutItsFiles(t, func(t *testing.T, save saver) {
		restoreBesideAnOldImport(t, save, func(a *account) { a.write(remove(notes, 0), a.put(notes, 1)) })
	})
}

func TestAStandInThatLacksItsDeathsBringsBackNoRecordThatAGapMayHaveDeleted(t *testing.T) {
	withAndWithoutItsFiles(t, func(t *testing.T, save saver) {
		restoreBesideAnOldImport(t, save, func(a *account) {
			a.write(a.put(notes, 1), remove(notes, 2))
			a.unseen(remove(notes, 0))
			a.w.locked(func() { a.failing, a.hidden = true, true })
			a.sync()
		})
	})
}

// The account pays its debt after the backup, so the purge leaves nothing of the import's file, nor any sign that it has had one.
func TestAFileThatAPurgeHasEmptiedBringsBackNoRecordThatAGapMayHaveDeleted(t *testing.T) {
	for name, pauses := range map[string]bool{"of an active account": false, "of one that was inactive at the backup": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			alice := w.old(1, notes)
			w.start(1, "--keep-records=all", "--retention=20s")
			w.requireFirstAnswer()
			bob := w.fresh()
			bob.write(bob.put(notes, 0))
			alice.unseen(remove(notes, 0))
			w.locked(func() { alice.failing = true })
			alice.sync()
			time.Sleep(promised)
			if pauses {
				alice.setStatus("deactivated")
			}
			for i := range 20 { // so that the gap's death lies in a file that keeps some rows
				bob.write(bob.put(likes, i))
				time.Sleep(2 * time.Second)
			}
			time.Sleep(2 * time.Minute)
			relay := w.nodes[0]
			relay.Flags = []string{"--keep-records=all"}
			putBack := w.takeImport() // as a store would have it that is down from now on
			putBack()
			saved := w.copyState()

			w.locked(func() { alice.failing = false })
			if pauses {
				alice.setStatus("")
			}
			bob.purge()
			bob.purge()
			relay.Stop(t)
			require.Empty(t, len(w.take(func(d *records.Directory) bool {
				return d.Pages[0].Last < model.FirstLogRow && d.Pages[0].Topic != records.RostersTopic
			})))
			w.locked(func() { alice.failing, alice.hidden = true, true })
			w.putState(saved)
			putBack()
			time.Sleep(5 * time.Minute)
			w.requireFirstAnswer()
		})
	}
}

func restoreBesideAnOldImport(t *testing.T, save saver, change func(*account)) {
	w := newWorld(t)
	alice, bob := w.old(5, notes), w.old(3, notes)
	w.start(1, "--keep-records=all", "--retention=20s")
	w.requireFirstAnswer()
	change(alice)
	time.Sleep(2 * time.Minute)
	relay := w.nodes[0]
	relay.Flags = []string{"--keep-records=all"} // so that stand-ins stay
	putBack := w.takeImport()                    // as a store would have it that is down from now on
	putBack()
	w.requireFirstAnswer()
	backup := save(w)
	bob.purge()
	bob.purge()
	w.locked(func() { alice.failing = true })
	relay.Stop(t)
	w.putState(backup)
	putBack()
	time.Sleep(3 * time.Minute)
	if isCopiedState(backup) { // a gap's death may have had a file to itself, of which the purge has left nothing
		_, _ = relay.Try(t, "cluster", "skip-lost", "--yes")
	}
	w.requireFirstAnswer()
}

func TestTheWrongBackupsMergedFilesStandInForNoneOfTheRightOnes(t *testing.T) {
	withAndWithoutItsFiles(t, restoreTheWrongAndTheRight)
}

func restoreTheWrongAndTheRight(t *testing.T, save saver) {
	w := newWorld(t)
	alice, bob := w.old(1, notes), w.old(1, notes)
	w.start(1, "--keep-records=all", "--retention=20s")
	w.requireFirstAnswer()
	merge := func(files int) {
		for range files {
			bob.write(bob.put(notes, 0))
			time.Sleep(2 * time.Second)
		}
	}
	bob.write(bob.put(notes, 0))
	time.Sleep(promised)
	wrong := save(w)
	alice.write(alice.put(notes, 1), alice.put(notes, 2))
	time.Sleep(2 * time.Minute)
	w.restart("--keep-records=all")
	right := save(w)
	merge(20)
	w.locked(func() { alice.failing = true })
	w.goBack(wrong)
	merge(150)
	w.restore(right)
}

func TestFilesThatMergeAcrossARestoreHideNoRowOfTheLostHistory(t *testing.T) {
	withAndWithoutItsFiles(t, mergeAcrossARestore)
}

func mergeAcrossARestore(t *testing.T, save saver) {
	w := newWorld(t)
	alice, bob := w.old(4, notes), w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	bob.write(bob.put(notes, 0))
	time.Sleep(time.Minute)
	relay, backup := w.nodes[0], save(w)
	relay.Do(t, "accounts", "takedown", alice.DID)
	relay.Do(t, "accounts", "restore", alice.DID)
	bob.purge()
	w.locked(func() { alice.failing = true })
	relay.Stop(t)
	w.putState(backup)
	relay.Start(t)
	for range 120 {
		bob.write(bob.put(notes, 0))
		time.Sleep(time.Second)
	}
	time.Sleep(time.Minute)
	w.requireFirstAnswer()
}

// Only a file that was taken from a purged history can lack the death of a gap.
func TestALossHidesNoRecordOfAPausedAccountThatWroteNothingInIt(t *testing.T) {
	w := newWorld(t)
	bob, sleeper := w.old(3, notes), w.old(3, notes, likes)
	w.abandoned(func() { w.start(1, "--keep-records="+notes, "--retention=20s") })
	sleeper.write(sleeper.put(notes, 7), sleeper.put(notes, 8))
	sleeper.setStatus("deactivated")
	for key := range 12 { // so that the small files are merged
		bob.write(bob.put(notes, 10+key), bob.put(notes, 30+key))
		time.Sleep(2 * time.Second)
	}
	time.Sleep(time.Minute)
	relay, lost := w.nodes[0], time.Now().UnixMicro()
	bob.write(remove(notes, 0))
	time.Sleep(2 * time.Minute)
	relay.Stop(t)
	require.Len(t, w.take(func(d *records.Directory) bool { return d.Pages[0].Last >= lost && d.Pages[0].Rows == 1 }), 1)
	relay.Start(t)
	for range 4 {
		time.Sleep(2 * time.Minute)
		_, _ = relay.Try(t, "cluster", "skip-lost", "--yes") // it fails once nothing is lost
	}
	require.Contains(t, relay.Output(), "imported again")
	w.locked(func() { sleeper.failing = true })
	sleeper.setStatus("")
	time.Sleep(5 * time.Minute)
	require.NoError(t, w.compare(relay, notes))
}
