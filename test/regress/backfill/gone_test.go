//go:build regress

package backfill

import (
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// abandoned returns an account that has changed since the import, and whose host no longer gives its export.
func (w *world) abandoned(start func()) *account {
	a := w.old(4, notes)
	w.old(3, notes).longAgo(noisy(rand.NewChaCha8([32]byte{}), notes, 9, 30_000)) // too large for a digest
	w.old(3, notes)
	start()
	w.requireFirstAnswer(notes)
	a.write(remove(notes, 0), a.put(notes, 1), a.put(notes, 7))
	time.Sleep(promised)
	w.locked(func() { a.failing = true })
	return a
}

func (w *world) keepAll() { w.start(1, "--keep-records=all") }

func TestWideningACollectionKeepsWhatHostsNoLongerGive(t *testing.T) {
	w := newWorld(t)
	w.abandoned(func() { w.start(1, "--keep-records="+notes) })
	w.restart("--keep-records=all")
	w.requireFirstAnswer()
	time.Sleep(time.Minute)
	w.requireSoon()
	require.EqualValues(t, len(w.truth()), w.status().Rows, "the former rows have left")
}

// take removes some kept files from the stopped node, and returns them by path.
func (w *world) take(wanted func(*records.Directory) bool) map[string][]byte {
	files := map[string][]byte{}
	paths, err := filepath.Glob(filepath.Join(w.nodes[0].Data, "extents", "*"))
	require.NoError(w.t, err)
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		d, err := records.ParseDirectory(data[min(len(data), model.RecordHeader):], model.PagedSize(uint32(len(data))))
		if err == nil && wanted(d) {
			files[path] = data
			require.NoError(w.t, os.Remove(path))
		}
	}
	return files
}

func TestMissingFilesWaitForAsLongAsTheyHaveWhatNoHostGives(t *testing.T) {
	for name, putBack := range map[string]bool{"put back": true, "given up": false} {
		for way, digests := range map[string]bool{"with the digest": true, "alone": false} {
			t.Run(name+" "+way, func(t *testing.T) {
				w := newWorld(t)
				alice := w.abandoned(w.keepAll)
				relay := w.nodes[0]
				relay.Stop(t)
				files := w.take(func(d *records.Directory) bool {
					return d.Pages[0].Last < model.FirstLogRow && (digests || d.Pages[0].Topic != records.RostersTopic)
				})
				relay.Start(t)
				time.Sleep(3 * time.Minute)
				require.ErrorContains(t, w.compare(relay, notes), "503")
				if putBack {
					relay.Stop(t)
					for path, data := range files {
						require.NoError(t, os.WriteFile(path, data, 0o600))
					}
					relay.Start(t)
				} else {
					status, _ := relay.Try(t, "cluster", "status")
					require.Contains(t, status, "no store has 1 files of kept records")
					relay.Do(t, "cluster", "skip-lost", "--yes")
					delete(alice.records, remove(notes, 2).Path)
					delete(alice.records, remove(notes, 3).Path)
				}
				w.requireFirstAnswer()
				harness.AwaitHealth(t, relay)
			})
		}
	}
}

func TestFilesThatAreGivenUpStaySoThroughARestart(t *testing.T) {
	for name, returns := range map[string]bool{"while they are gone": false, "but not for their next loss": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			alice := w.abandoned(w.keepAll)
			relay, putBack := w.nodes[0], w.takeImport()
			harness.Await(t, func() error {
				_, err := relay.Try(t, "cluster", "skip-lost", "--yes")
				return err
			})
			if returns {
				putBack()
				w.requireFirstAnswer()
				time.Sleep(promised)
				putBack = w.takeImport()
				time.Sleep(3 * time.Minute)
				putBack()
			} else {
				relay.CutPower(t)
				relay.Start(t)
				delete(alice.records, remove(notes, 2).Path)
				delete(alice.records, remove(notes, 3).Path)
				time.Sleep(2 * time.Minute)
			}
			w.requireFirstAnswer()
		})
	}
}

func TestARestoreKeepsTheRecordsOfFilesThatWereWrittenAgainSinceTheBackup(t *testing.T) {
	withAndWithoutItsFiles(t, restoreAfterARewrite)
}

func restoreAfterARewrite(t *testing.T, save saver) {
	redact := func(w *world, a *account) {
		w.nodes[0].Do(w.t, "accounts", "redact", a.DID, "--yes")
		a.hidden = true
	}
	for name, rewrite := range map[string]func(*world, *account){
		"by an erasure": redact,
		"by a purge": func(w *world, a *account) {
			for i := range 3 {
				a.write(a.put(notes, i))
				time.Sleep(promised)
				harness.Leap(w.t, 65*time.Minute, 65*time.Minute, w.nodes...)
				time.Sleep(time.Minute)
			}
			require.Contains(w.t, w.nodes[0].Output(), "dead records have left")
		},
	} {
		for _, place := range []string{"on the store", "in the bucket"} {
			t.Run(name+" "+place, func(t *testing.T) {
				w := newWorld(t)
				w.abandoned(map[string]func(){"on the store": w.keepAll, "in the bucket": func() { w.startWithBucket(1) }}[place])
				redact(w, w.accounts[2]) // so that unknown files are searched at once
				time.Sleep(90 * time.Second)
				backup := save(w)
				rewrite(w, w.accounts[1])
				time.Sleep(90 * time.Second)
				w.restore(backup)
			})
		}
	}
}

func TestTheWrongBackupCostsTheRightOneNoKeptRecord(t *testing.T) {
	w := newWorld(t)
	alice, bob := w.old(3, notes, likes), w.old(3, notes, likes)
	w.start(1, "--keep-records="+notes)
	w.requireFirstAnswer(notes)
	relay, wrong, right := w.nodes[0], filepath.Join(t.TempDir(), "wrong"), filepath.Join(t.TempDir(), "right")
	relay.Do(t, "backup", wrong)
	w.restart("--keep-records=" + notes + "," + likes)
	w.requireFirstAnswer(likes)
	w.locked(func() { alice.failing = true })
	relay.Do(t, "backup", right)
	relay.Flags = nil
	w.restore(wrong, notes)
	relay.Do(t, "accounts", "redact", bob.DID, "--yes")
	bob.hidden = true
	require.Zero(t, w.storedRecords(bob.DID))
	w.restore(right, notes, likes)
}

func TestACursorFromWhatARestoreHasUndoneIsTooOld(t *testing.T) {
	w := newWorld(t)
	alice, backup, indexer := w.abandoned(w.keepAll), filepath.Join(t.TempDir(), "backup"), newApp()
	w.nodes[0].Do(t, "backup", backup)
	alice.write(alice.put(notes, 9))
	time.Sleep(promised)
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	w.restore(backup)
	require.ErrorContains(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}), "CursorTooOld")
}

func TestAnIdentityInALostFileReachesAnOldCursor(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.start(1, "--keep-records=all", "--retention=20s")
	w.requireFirstAnswer()
	indexer := newApp()
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{}))
	alice.announce()
	time.Sleep(time.Minute)
	harness.Leap(t, 70*time.Minute, 10*time.Minute, w.nodes...)
	time.Sleep(time.Minute)
	w.lose(ofLog)
	time.Sleep(2 * time.Minute)
	require.NoError(t, indexer.catchUp(t, w.nodes[0], consumer.Snapshot{Kinds: []string{"identity"}}))
	require.True(t, slices.ContainsFunc(indexer.rows, func(r frame.Row) bool { return r.Kind == record.Identity }))
}

func TestAnUntracedFileOfTheLogCostsOnlyTheAccountsThatMayHaveWrittenInIt(t *testing.T) {
	w := newWorld(t)
	w.abandoned(func() { w.start(1, "--keep-records=all", "--retention=20s") })
	bob := w.accounts[2]
	w.locked(func() { bob.failing, bob.hidden = true, true })
	bob.write(remove(notes, 0))
	time.Sleep(2 * time.Minute)
	w.nodes[0].Stop(t)
	require.Len(t, w.take(func(d *records.Directory) bool { return d.Pages[0].Last > model.FirstLogRow && d.Pages[0].Rows == 1 }), 1)
	w.nodes[0].Start(t)
	time.Sleep(2 * time.Minute)
	_, _ = w.nodes[0].Try(t, "cluster", "skip-lost", "--yes")
	w.requireFirstAnswer()
}

func TestARestoreFromBeforeANewImportKeepsWhatHostsNoLongerGive(t *testing.T) {
	withAndWithoutItsFiles(t, restoreAfterAnImport)
}

func restoreAfterAnImport(t *testing.T, save saver) {
	for name, later := range map[string]func(*world, *account){
		"alone": func(*world, *account) {},
		"and a purge": func(w *world, alice *account) {
			alice.write(alice.put(notes, 2), remove(notes, 3))
			w.accounts[2].purge()
		},
		"and an erasure": func(w *world, _ *account) {
			w.nodes[0].Do(w.t, "accounts", "redact", w.accounts[2].DID, "--yes")
			w.accounts[2].hidden = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			alice := w.abandoned(func() { w.start(1, "--keep-records="+notes) })
			backup := save(w)
			w.restart("--keep-records=all")
			time.Sleep(time.Minute)
			later(w, alice)
			w.goBack(backup)
			if isCopiedState(backup) {
				w.nodes[0].Do(t, "cluster", "skip-lost", "--yes")
			}
			w.requireFirstAnswer(notes)
		})
	}
}

func TestNoRedactedRecordIsTakenFromALostHistory(t *testing.T) {
	withAndWithoutItsFiles(t, restoreAmidAnErasure)
}

func restoreAmidAnErasure(t *testing.T, save saver) {
	w := newWorld(t)
	alice, bob := w.old(3, notes), w.old(3, notes)
	w.beginWithBucket(1, "DRIFTWOOD_KEEP_RECORDS="+notes)
	w.requireFirstAnswer(notes)
	w.requireMoved()
	w.locked(func() { bob.failing = true })
	relay, backup := w.nodes[0], save(w)
	w.restart("--keep-records=all")
	relay.GiveWord(t)
	w.requireFirstAnswer(notes)
	w.requireMoved()
	// The erasure would otherwise take her out of the lost history's files before the import reads them.
	w.bucket.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", func(r *http.Request) bool {
		return r.Method != http.MethodGet && r.Method != http.MethodHead && !strings.HasSuffix(r.URL.Path, ".lease")
	}))
	relay.Do(t, "accounts", "redact", alice.DID, "--yes", "--no-wait")
	w.goBack(backup)
	alice.hidden = true
	w.requireFirstAnswer(notes)
	require.NotZero(t, w.storedRecords(bob.DID))
	require.Zero(t, w.storedRecords(alice.DID))
	w.bucket.SetFault(nil)
	relay.GiveWord(t)
	harness.AwaitCluster(t, relay, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	for _, object := range w.keptObjects() {
		w.eachRow(object, func(_ string, r *jetstream.Row) { require.False(t, string(r.DID) == alice.DID && r.HasRecord()) })
	}
}

func TestAGapCostsNoSilentAccountWhoseLastCommitLeftNoRow(t *testing.T) {
	require.NoError(t, loseAnothersCommit(t, notes, func(*account) {}))
}

// The two histories leave the same files, so the account's older records are withheld in both, and counted, until its host gives an export.
func TestAnAccountThatMayHaveWrittenInALostFileLacksItsOlderRecords(t *testing.T) {
	for name, writer := range map[string]int{"another has deleted one": 2, "it has deleted one": 0} {
		t.Run(name, func(t *testing.T) {
			var alice *account
			_ = loseADelete(t, notes, writer, func(a *account) { alice = a; a.write(a.put(notes, 8)) })
			w := alice.w
			time.Sleep(20 * time.Minute)
			w.requireShort(len(alice.records)-3, 1, notes) // but for two likes, and the record since
			w.locked(func() { alice.failing = false })
			time.Sleep(70 * time.Minute)
			w.requireWhole(notes)
		})
	}
}

func TestTheRootProvesASilenceWhereAllIsKept(t *testing.T) {
	var alice *account
	_ = loseAnothersCommit(t, "all", func(a *account) { alice = a; a.write(a.put(notes, 8)) })
	alice.w.awaitTruth()
}

func loseAnothersCommit(t *testing.T, kept string, afterwards func(*account)) error {
	return loseADelete(t, kept, 2, afterwards)
}

// loseADelete loses the file in which one of the accounts, of which the first gives no export, has deleted a record.
func loseADelete(t *testing.T, kept string, writer int, afterwards func(*account)) error {
	w := newWorld(t)
	alice := w.abandoned(func() { w.start(1, "--keep-records="+kept, "--retention=20s") })
	alice.write(alice.put(likes, 0), alice.put(likes, 1)) // only the file that is lost has one row
	time.Sleep(promised)
	w.accounts[writer].write(remove(notes, 2))
	time.Sleep(2 * time.Minute)
	w.nodes[0].Stop(t)
	require.Len(t, w.take(func(d *records.Directory) bool { return d.Pages[0].Last > model.FirstLogRow && d.Pages[0].Rows == 1 }), 1)
	w.nodes[0].Start(t)
	afterwards(alice)
	time.Sleep(2 * time.Minute)
	w.nodes[0].Do(t, "cluster", "skip-lost", "--yes")
	harness.Await(t, func() error {
		_, _, err := commitsOf(notes).Plan(t.Context(), w.nodes[0].URL)
		return err
	})
	return w.compare(w.nodes[0], notes)
}

func TestAGapCostsNoAccountThatWritesOnlyAfterIt(t *testing.T) {
	w := newWorld(t)
	alice := w.abandoned(func() { w.startWithBucket(1, "DRIFTWOOD_MAX_DISK=64MB", "DRIFTWOOD_RETENTION=100s") })
	resume := w.stallKeeping()
	time.Sleep(4 * time.Minute)
	require.ErrorContains(t, w.compare(w.nodes[0]), "import")
	alice.write(remove(notes, 2))
	time.Sleep(promised)
	resume()
	w.requireFirstAnswer(notes)
}

func TestAReturnInALostFileCostsASilentAccountNothing(t *testing.T) {
	loseAReturn(t, func(*account) {}, "getRepo").awaitTruth(notes)
}

var everyMethod = []string{"getRepo", "getRepoStatus", "getLatestCommit", "listRepos", "subscribeRepos", "describeServer"}

func TestAReturnInALostFileCostsNothingAtAHostThatIsDown(t *testing.T) {
	for name, whilePaused := range map[string]func(*account){
		"one that is only listed": func(*account) {},
		"one that has written": func(a *account) {
			a.setStatus("")
			a.write(a.put(notes, 9), a.put(likes, 9))
			time.Sleep(time.Minute)
			a.setStatus("deactivated")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := loseAReturn(t, whilePaused, everyMethod...)
			time.Sleep(10 * time.Minute)
			require.NoError(t, w.compare(w.nodes[0], notes))
			require.EqualValues(t, 1, w.lacking(notes).Accounts)
		})
	}
}

func TestAReturnWithFewerRecordsInALostFileBringsNoneBack(t *testing.T) {
	for name, fails := range map[string]bool{"whose records came": false, "whose records are owed": true} {
		t.Run(name, func(t *testing.T) {
			w := loseAReturn(t, func(a *account) {
				a.unseen(remove(notes, 0))
				a.w.locked(func() { a.failing = fails })
			}, everyMethod...)
			time.Sleep(10 * time.Minute)
			w.requireShort(4, 1, notes)
		})
	}
}

// loseAReturn loses the files from an account's last return on. Its host then hangs up on some methods.
func loseAReturn(t *testing.T, whilePaused func(*account), failing ...string) *world {
	w := newWorld(t)
	alice := w.old(5, notes, likes)
	w.start(1, "--keep-records="+notes, "--retention=20s")
	w.requireFirstAnswer(notes)
	alice.setStatus("deactivated")
	time.Sleep(promised)
	whilePaused(alice)
	time.Sleep(promised)
	returned := time.Now().UnixMicro()
	alice.setStatus("")
	time.Sleep(2 * time.Minute)
	for _, method := range failing {
		w.on(method, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	}
	w.nodes[0].Stop(t)
	require.NotEmpty(t, w.take(func(d *records.Directory) bool {
		return slices.ContainsFunc(d.Pages, func(p records.Page) bool { return p.Last >= returned })
	}))
	w.nodes[0].Start(t)
	time.Sleep(2 * time.Minute)
	_, _ = w.nodes[0].Try(t, "cluster", "skip-lost", "--yes")
	return w
}
