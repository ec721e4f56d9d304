//go:build regress

package backfill

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// saver returns what goBack takes.
type saver func(*world) string

func (w *world) backup() string {
	file := filepath.Join(w.t.TempDir(), "backup")
	w.nodes[0].Do(w.t, "backup", file)
	return file
}

// copyState gives a state for which the relay keeps no file, as for an old backup or one of an earlier release.
func (w *world) copyState() string {
	relay, folder := w.nodes[0], filepath.Join(w.t.TempDir(), "sequencer")
	relay.Stop(w.t)
	require.NoError(w.t, os.CopyFS(folder, os.DirFS(filepath.Join(relay.Data, "sequencer"))))
	relay.Start(w.t)
	relay.GiveWord(w.t)
	return folder
}

func isCopiedState(saved string) bool { return filepath.Base(saved) == "sequencer" }

func withAndWithoutItsFiles(t *testing.T, test func(*testing.T, saver)) {
	t.Run("a backup", func(t *testing.T) { test(t, (*world).backup) })
	t.Run("a state whose files are gone", func(t *testing.T) { test(t, (*world).copyState) })
}

// putState restores the stopped node from what a saver gave.
func (w *world) putState(saved string) {
	relay := w.nodes[0]
	args, state := []string{"restore", "--data", relay.Data}, filepath.Join(relay.Data, "sequencer")
	require.NoError(w.t, os.RemoveAll(state))
	if isCopiedState(saved) {
		require.NoError(w.t, os.CopyFS(state, os.DirFS(saved)))
	} else {
		args = append(args, saved)
	}
	_, err := harness.Run(w.t, nil, args...)
	require.NoError(w.t, err)
}

// heldRecords counts an account's rows on the stores and in the bucket.
func (w *world) heldRecords(a *account) int {
	if w.bucket == nil {
		return w.storedRecords(a.DID)
	}
	return w.storedRecords(a.DID) + len(w.objectsWith(func(r *jetstream.Row) bool { return a.owns(r) && r.HasRecord() }, true))
}

// withLeaver starts with three accounts. The first changes its records, and its host then gives no more exports.
func (w *world) withLeaver(start func()) {
	leaver := w.old(4, notes)
	w.old(3, notes)
	w.old(3, notes)
	start()
	w.requireFirstAnswer(notes)
	leaver.write(remove(notes, 0), leaver.put(notes, 1), leaver.put(notes, 7))
	time.Sleep(promised)
	w.locked(func() { leaver.failing = true })
}

func onTheStoreAndInTheBucket(t *testing.T, test func(w *world, start func())) {
	t.Run("on the store", func(t *testing.T) {
		w := newWorld(t)
		test(w, w.keepAll)
	})
	t.Run("in the bucket", func(t *testing.T) {
		w := newWorld(t)
		test(w, func() { w.startWithBucket(1) })
	})
}

func TestARestoreFromBeforeAPurgeNeedsNoImport(t *testing.T) {
	onTheStoreAndInTheBucket(t, func(w *world, start func()) {
		w.withLeaver(start)
		time.Sleep(90 * time.Second)
		backup, indexer := w.backup(), newApp()
		require.NoError(w.t, indexer.catchUp(w.t, w.nodes[0], commitsOf()))
		w.accounts[2].purge()
		w.restart(w.nodes[0].Flags...) // a start sweeps the bucket
		time.Sleep(time.Minute)
		w.restore(backup)
		require.NotContains(w.t, w.nodes[0].Output(), "imported again")
		require.ErrorContains(w.t, indexer.catchUp(w.t, w.nodes[0], commitsOf()), "gone back to a backup")
	})
}

func TestTheFilesOfABackupGoOnceItIsOlderThanTheRetention(t *testing.T) {
	onTheStoreAndInTheBucket(t, func(w *world, start func()) {
		alice := w.old(3, notes, likes)
		start()
		w.requireFirstAnswer()
		w.restart("--keep-records=all", "--retention=10m")
		time.Sleep(6 * time.Minute) // in which the lower retention is noticed
		w.backup()
		w.restart("--keep-records=none", "--retention=10m")
		time.Sleep(9 * time.Minute)
		require.NotZero(w.t, w.heldRecords(alice))
		time.Sleep(90 * time.Second)
		require.Zero(w.t, w.heldRecords(alice))
	})
}

// What the erasure leaves of the older backup's files has rows whose deaths the newer one's have lost.
func TestAnErasureReachesTheFilesOfEveryBackupAndLeavesTheirOtherRecords(t *testing.T) {
	for which, name := range []string{"the older", "the newer"} {
		t.Run(name, func(t *testing.T) {
			onTheStoreAndInTheBucket(t, func(w *world, start func()) {
				w.withLeaver(start)
				culprit, writer, backups := w.accounts[1], w.accounts[2], []string(nil)
				for range 2 {
					time.Sleep(90 * time.Second)
					backups = append(backups, w.backup())
					writer.purge()
				}
				w.nodes[0].Do(w.t, "accounts", "redact", culprit.DID, "--yes")
				culprit.hidden = true
				require.Zero(w.t, w.heldRecords(culprit))
				w.restore(backups[which])
				require.Zero(w.t, w.heldRecords(culprit))
			})
		})
	}
}

// The leaver's host gives no export, so its records can come only from the files that the backup names.
func TestABackupThatTheRelaySavedKeepsItsRecordsAndLosesThoseThatAreErased(t *testing.T) {
	for _, redacts := range []bool{false, true} {
		t.Run(fmt.Sprint("redacts=", redacts), func(t *testing.T) {
			w := newWorld(t)
			w.withLeaver(func() { w.startWithBucket(1, "DRIFTWOOD_BACKUP_EVERY=1m") })
			relay, culprit := w.nodes[0], w.accounts[1]
			time.Sleep(3 * time.Minute)
			before := time.Now().UTC().Format(time.RFC3339)
			w.accounts[2].purge()
			w.restart() // a start sweeps the bucket
			relay.GiveWord(t)
			time.Sleep(2 * time.Minute)
			if redacts {
				relay.Do(t, "accounts", "redact", culprit.DID, "--yes")
				culprit.hidden = true
				require.Zero(t, w.heldRecords(culprit))
			}

			relay.Kill()
			require.NoError(t, os.RemoveAll(relay.Data))
			_, err := harness.Run(t, relay.Env, "restore", "--latest", "--before", before, "--data", relay.Data)
			require.NoError(t, err)
			relay.Start(t)
			relay.Do(t, "cluster", "finish-restore", "--yes")
			time.Sleep(3 * time.Minute)
			w.requireFirstAnswer()
			if redacts {
				require.Zero(t, w.heldRecords(culprit))
			} else {
				require.NotContains(t, relay.Output(), "imported again")
			}
		})
	}
}

func TestTheFilesOfABackupOutliveTheStoreThatHadThem(t *testing.T) {
	w := newWorld(t)
	w.withLeaver(func() { w.start(3, "--keep-records=all") })
	w.backup()
	named := w.keptFiles()
	for range 25 { // so that the small files are merged
		w.accounts[2].write(w.accounts[2].put(likes, 0))
		time.Sleep(2 * time.Second)
	}
	time.Sleep(time.Minute)
	lost := w.nodes[2]
	lost.Kill()
	require.NoError(t, os.RemoveAll(lost.Data))
	lost.Start(t)
	time.Sleep(2 * time.Minute)
	require.Subset(t, slices.Collect(maps.Keys(w.keptFiles())), slices.Collect(maps.Keys(named)))
}

// The original's own folder stands in for an image of its disk.
func TestAnImageDeletesNoKeptFileThatItsOriginalLists(t *testing.T) {
	w := newWorld(t)
	w.withLeaver(func() { w.startWithBucket(1) })
	w.requireMoved()
	listed := w.keptObjects()
	w.restart()
	w.accounts[2].purge()
	w.restart() // a start sweeps the bucket
	time.Sleep(time.Minute)
	held := func() []string { return slices.Collect(maps.Keys(w.keptObjects())) }
	require.Subset(t, held(), slices.Collect(maps.Keys(listed)))

	w.nodes[0].Do(t, "cluster", "adopt-archive", "--yes")
	time.Sleep(time.Minute)
	require.NotSubset(t, held(), slices.Collect(maps.Keys(listed)))
	w.requireSoon()
}

func TestARelayWhoseDiskIsFullGivesABackupAndSaysThatItsFilesMayGo(t *testing.T) {
	const warning = "may delete files that this backup names"
	w := newWorld(t)
	alice := w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	relay, backup := w.nodes[0], filepath.Join(t.TempDir(), "backup")
	require.NotContains(t, relay.Do(t, "backup", backup), warning)
	relay.Machine(t).SetDisk(kernel.Disk{Full: true})
	alice.write(alice.put(notes, 1))
	time.Sleep(time.Minute)
	require.Contains(t, relay.Do(t, "backup", backup), warning)
	relay.Machine(t).SetDisk(kernel.Disk{})
	harness.AwaitHealth(t, relay)
	w.restore(backup)
}

// After a new import, the lost history's files have the only copy of what hosts no longer give.
func TestUnknownFilesOutlastTheRetentionWhileMissingOnesAreAwaited(t *testing.T) {
	for _, place := range []string{"on the store", "in the bucket"} {
		t.Run(place, func(t *testing.T) {
			w, flags := newWorld(t), []string{"--keep-records=" + notes, "--retention=10m"}
			w.withLeaver(func() {
				if place == "on the store" {
					w.start(1, flags...)
					return
				}
				w.beginWithBucket(1, "DRIFTWOOD_KEEP_RECORDS="+notes, "DRIFTWOOD_RETENTION=10m")
			})
			time.Sleep(2 * time.Minute)
			saved := w.copyState()
			w.restart("--keep-records=all", "--retention=10m")
			w.nodes[0].GiveWord(t)
			time.Sleep(3 * time.Minute)
			w.restart(w.nodes[0].Flags...) // a start sweeps the bucket
			time.Sleep(time.Minute)
			w.nodes[0].Flags = flags
			w.goBack(saved)
			time.Sleep(25 * time.Minute)
			if w.bucket == nil { // the names of objects show that they were replaced, so nobody is asked
				w.nodes[0].Do(t, "cluster", "skip-lost", "--yes")
			}
			time.Sleep(3 * time.Minute)
			w.requireFirstAnswer(notes)
			time.Sleep(11 * time.Minute)
			harness.AwaitCluster(t, w.nodes[0], func(c wire.Cluster) bool { return c.Window.UnknownFiles == 0 })
		})
	}
}
