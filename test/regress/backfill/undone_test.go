//go:build regress

package backfill

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

func TestARestoreKeepsWhatOnlyTheLostHistoryHadPurged(t *testing.T) {
	for name, failing := range map[string]bool{"from the host": false, "from that history's files": true} {
		t.Run(name, func(t *testing.T) { restoreFromBeforeAPardon(t, failing) })
	}
}

func restoreFromBeforeAPardon(t *testing.T, failing bool) {
	w := newWorld(t)
	alice, bob := w.old(4, notes), w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	bob.write(bob.put(notes, 0)) // so that the restored state is due for a purge too
	time.Sleep(time.Minute)
	relay, backup := w.nodes[0], filepath.Join(t.TempDir(), "backup")
	relay.Do(t, "backup", backup)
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
	require.NoError(t, restoreBesideAnOldImport(t, func(a *account) { a.write(remove(notes, 0), a.put(notes, 1)) }))
}

func TestAStandInThatLacksItsDeathsBringsBackNoRecordThatAGapMayHaveDeleted(t *testing.T) {
	testkit.OpenBug(t, "a purged gap", restoreBesideAnOldImport(t, func(a *account) {
		a.write(a.put(notes, 1), remove(notes, 2))
		a.unseen(remove(notes, 0))
		a.w.locked(func() { a.failing, a.hidden = true, true })
		a.sync()
	}))
}

func restoreBesideAnOldImport(t *testing.T, change func(*account)) error {
	w := newWorld(t)
	alice, bob := w.old(5, notes), w.old(3, notes)
	w.start(1, "--keep-records=all", "--retention=20s")
	w.requireFirstAnswer()
	change(alice)
	time.Sleep(2 * time.Minute)
	relay, backup := w.nodes[0], filepath.Join(t.TempDir(), "backup")
	relay.Flags = []string{"--keep-records=all"} // so that stand-ins stay
	putBack := w.takeImport()                    // as a store would have it that is down from now on
	putBack()
	w.requireFirstAnswer()
	relay.Do(t, "backup", backup)
	bob.purge()
	bob.purge()
	w.locked(func() { alice.failing = true })
	relay.Stop(t)
	require.NoError(t, os.RemoveAll(filepath.Join(relay.Data, "sequencer")))
	_, err := harness.Run(t, nil, "restore", "--data", relay.Data, backup)
	require.NoError(t, err)
	putBack()
	time.Sleep(3 * time.Minute)
	harness.Await(t, func() error {
		_, _, err := commitsOf().Plan(t.Context(), relay.URL)
		return err
	})
	return w.compare(relay)
}

func TestTheWrongBackupsMergedFilesStandInForNoneOfTheRightOnes(t *testing.T) {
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
	relay, wrong, right := w.nodes[0], filepath.Join(t.TempDir(), "wrong"), filepath.Join(t.TempDir(), "right")
	bob.write(bob.put(notes, 0))
	time.Sleep(promised)
	relay.Do(t, "backup", wrong)
	alice.write(alice.put(notes, 1), alice.put(notes, 2))
	time.Sleep(2 * time.Minute)
	w.restart("--keep-records=all")
	relay.Do(t, "backup", right)
	merge(20)
	w.locked(func() { alice.failing = true })
	w.goBack(wrong)
	merge(150)
	w.restore(right)
}

func TestFilesThatMergeAcrossARestoreHideNoRowOfTheLostHistory(t *testing.T) {
	w := newWorld(t)
	alice, bob := w.old(4, notes), w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	bob.write(bob.put(notes, 0))
	time.Sleep(time.Minute)
	relay, backup := w.nodes[0], filepath.Join(t.TempDir(), "backup")
	relay.Do(t, "backup", backup)
	relay.Do(t, "accounts", "takedown", alice.DID)
	relay.Do(t, "accounts", "restore", alice.DID)
	bob.purge()
	w.locked(func() { alice.failing = true })
	relay.Stop(t)
	require.NoError(t, os.RemoveAll(filepath.Join(relay.Data, "sequencer")))
	_, err := harness.Run(t, nil, "restore", "--data", relay.Data, backup)
	require.NoError(t, err)
	relay.Start(t)
	for range 120 {
		bob.write(bob.put(notes, 0))
		time.Sleep(time.Second)
	}
	time.Sleep(time.Minute)
	w.requireFirstAnswer()
}
