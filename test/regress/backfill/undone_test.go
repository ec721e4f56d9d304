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
