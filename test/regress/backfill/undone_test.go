//go:build regress

package backfill

import (
	"path/filepath"
	"testing"
	"time"
)

func TestARestoreKeepsWhatOnlyTheLostHistoryHadPurged(t *testing.T) {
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
	alice.write(alice.put(likes, 0))
	bob.purge()
	w.restore(backup)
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
