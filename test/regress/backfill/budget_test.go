//go:build regress

package backfill

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// A new relay, with no fault and no change of flags. The window needs about half of the disk.
func TestAnImportLeavesANewRelayTheRoomOfItsWindow(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	for range 14 {
		a := w.old(1, notes)
		for key := range 18 {
			a.longAgo(noisy(chance, notes, key, 300_000))
		}
	}
	writer := w.old(1, notes)
	w.start(1, "--keep-records="+notes, "--max-disk=256MB", "--retention=20m", "--memory=512MiB") // so the files are small
	time.Sleep(time.Minute)
	require.Greater(t, w.status().Bytes, int64(30e6))
	w.requireWarning("beside a window of 20m0s), and the import does not fit")
	feed := harness.Subscribe(t, w.nodes[0].URL, 0)
	for sent := 1; sent <= 300; sent++ {
		writer.write(noisy(chance, likes, 0, 300_000))
		time.Sleep(6 * time.Second)
		require.Equal(t, sent, len(feed.History().Of(writer.DID, harness.Commit)))
	}
}

// Three stores are given to the records as far as they go, run short of room, and then one machine is lost. The hosts give no more exports.
func TestTheLossOfOneMachineCostsNoKeptFile(t *testing.T) {
	for name, disks := range map[string][]string{"control": {"4GB", "4GB", "4GB"}, "tight": {"240MB", "256MB", "270MB"}} {
		t.Run(name, func(t *testing.T) {
			w, chance := newAnyWorld(t), rand.NewChaCha8([32]byte{})
			for range 14 {
				a := w.old(1, notes)
				for key := range 18 {
					a.longAgo(noisy(chance, notes, key, 300_000))
				}
			}
			for _, size := range disks {
				n := harness.NewNode(t, w.directory.URL)
				w.nodes, n.Flags = append(w.nodes, n), []string{"--keep-records=" + notes, "--max-disk=" + size, "--max-kept=1GB", "--retention=60m"}
			}
			harness.Link(w.nodes...)
			w.startCluster()
			w.requireFirstAnswer(notes)
			w.locked(func() {
				for _, a := range w.accounts {
					a.failing = true
				}
			})
			write := w.smallHosts(40, chance)
			write(165)
			time.Sleep(30 * time.Second)
			require.NoError(t, w.compare(w.nodes[0], notes))

			w.nodes[2].Kill()
			require.NoError(t, os.RemoveAll(w.nodes[2].Data))
			time.Sleep(5 * time.Second)
			require.NoError(t, w.compare(w.nodes[0], notes), "the two survivors have every record")
			write(100)

			w.nodes[2].Start(t, "--max-disk=4GB")
			time.Sleep(30 * time.Second)
			for _, n := range w.nodes[:2] {
				n.Stop(t)
				n.Start(t, "--max-disk=4GB")
				harness.AwaitHealth(t, n)
			}
			time.Sleep(30 * time.Second)
			_, _ = w.nodes[0].Try(t, "cluster", "skip-lost", "--yes") // it fails if nothing is lost
			w.awaitTruth(notes)
		})
	}
}

// smallHosts adds some, and returns a function that has them write in turn. One host alone would be delayed before a store is full.
func (w *world) smallHosts(count int, chance *rand.ChaCha8) (write func(commits int)) {
	var hosts []*harness.Host
	var writers []*atptest.Account
	for i := range count {
		host, a := harness.NewHost(w.t), atptest.NewAccount(fmt.Sprint("writer", i))
		w.directory.Publish(a.DID, a.Document(host.URL))
		w.nodes[0].Do(w.t, "hosts", "add", host.Name)
		hosts, writers = append(hosts, host), append(writers, a)
	}
	turn := 0
	return func(commits int) {
		for range commits {
			host, a := hosts[turn%count], writers[turn%count]
			frame := a.Commit(noisy(chance, likes, 0, 300_000)).Frame(int64(turn/count + 1))
			host.Send(w.t, frame, a.Export(0))
			turn++
			time.Sleep(time.Second)
		}
	}
}

// requireShort demands a backfill that has no record which is gone, lacks so many, and says of so many accounts that it may.
func (w *world) requireShort(records int, accounts int64, collections ...string) {
	w.t.Helper()
	time.Sleep(promised)
	all := len(w.truth(collections...))
	require.EqualError(w.t, w.compare(w.nodes[0], collections...), fmt.Sprintf("the backfill has %d records, and the host %d", all-records, all))
	require.Equal(w.t, accounts, w.lacking(collections...).Accounts)
}

// requireWhole waits for every record, and for a plan that says so.
func (w *world) requireWhole(collections ...string) {
	w.t.Helper()
	w.awaitTruth(collections...)
	time.Sleep(promised)
	require.Zero(w.t, w.lacking(collections...))
}

// lacking is the count of accounts in a plan for this one alone.
func (a *account) lacking() int64 {
	var plan jetstream.Plan
	request := jetstream.PlanRequest{DIDs: []string{a.DID}}
	require.NoError(a.w.t, harness.Call(a.w.t, a.w.nodes[0].URL, "", jetstream.Namespace+"planSnapshot", request, &plan))
	return plan.Lacking.Accounts
}

func (w *world) requireWarning(text string) {
	w.t.Helper()
	harness.Await(w.t, func() error { return w.nodes[0].HealthIs(w.t.Context(), http.StatusOK, text) })
	status, _ := w.nodes[0].Try(w.t, "cluster", "status")
	require.Contains(w.t, status, text)
}

func (w *world) requireNoWarning() {
	w.t.Helper()
	require.Error(w.t, w.nodes[0].HealthIs(w.t.Context(), http.StatusOK, "budget"))
	require.NoError(w.t, w.nodes[0].Health(w.t.Context()))
}

// restartAll gives every node other flags, one at a time.
func (w *world) restartAll(flags ...string) {
	for _, n := range w.nodes {
		n.Stop(w.t)
		n.Flags = flags
		n.Start(w.t)
		harness.AwaitHealth(w.t, w.nodes...)
		time.Sleep(promised)
	}
}

func TestAtTheBudgetNewRecordsAreLackingUntilThereIsRoom(t *testing.T) {
	for name, start := range map[string]func(*world){
		"alone":         func(w *world) { w.start(1, "--keep-records=all", "--max-kept=4MB") },
		"three nodes":   func(w *world) { w.start(3, "--keep-records=all", "--max-kept=4MB") },
		"with a bucket": func(w *world) { w.beginWithBucket(1, "DRIFTWOOD_MAX_KEPT=4MB") },
	} {
		t.Run(name, func(t *testing.T) {
			w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
			alice, bob, quiet := w.old(3, notes), w.old(3, notes), w.old(3, notes)
			start(w)
			w.requireFirstAnswer()
			w.locked(func() { quiet.failing = true })
			for key := 0; w.status().Unkept == 0; key++ {
				require.Less(t, key, 20)
				alice.write(noisy(chance, likes, key, 300_000))
				time.Sleep(promised)
			}
			require.InDelta(t, 4e6, w.status().Bytes, 7e5)
			w.requireShort(1, 1)
			bob.write(remove(notes, 0), bob.put(notes, 1), bob.put(notes, 9))
			w.requireShort(3, 2)
			require.Equal(t, []int64{1, 0}, []int64{bob.lacking(), quiet.lacking()})
			w.requireWarning("backfills lack new records of 2 accounts")

			resumed := newApp()
			require.NoError(t, resumed.catchUp(t, w.nodes[0], consumer.Snapshot{}))
			w.nodes[0].CutPower(t)
			w.nodes[0].Start(t)
			time.Sleep(12 * time.Minute) // beyond the first check of accounts
			w.requireShort(3, 2)
			require.Equal(t, []int{1, 1, 1}, w.exports(), "nothing is fetched that could not be kept")

			w.restartAll("--max-kept=20MB")
			w.requireWhole()
			w.requireNoWarning()
			require.NoError(t, resumed.catchUp(t, w.nodes[0], consumer.Snapshot{}))
			require.Equal(t, w.truth(), resumed.records())
		})
	}
}

func TestRoomThatDeletesFreeBringsTheLackingRecords(t *testing.T) {
	w := newWorld(t)
	large, alice := w.large(20), w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	w.restart("--max-kept=3MB")
	alice.write(alice.put(notes, 9))
	w.requireShort(1, 1)
	large.setStatus("deleted")
	time.Sleep(2 * time.Minute) // the purge would end a download
	w.requireWhole()
	w.requireNoWarning()
}

func TestAnEntryAtTheBudgetDestroysNoOlderRow(t *testing.T) {
	w := newWorld(t)
	w.large(1)
	alice := w.old(5, notes)
	w.keepAll()
	w.requireFirstAnswer()
	w.restart("--max-kept=100kB")
	alice.unseen(remove(notes, 0))
	alice.sync()
	time.Sleep(time.Minute)
	w.requireShort(4, 1)
	require.Contains(t, w.nodes[0].Output(), "dead records have left")
	require.Equal(t, 5, alice.storedRows())
	w.restart()
	w.requireWhole()
}

func TestAReturnAtTheBudgetCostsNothingIfTheHostThenFails(t *testing.T) {
	w := newWorld(t)
	w.large(1)
	alice := w.old(5, notes)
	w.keepAll()
	w.requireFirstAnswer()
	alice.write(alice.put(notes, 9))
	w.requireSoon()
	w.restart("--max-kept=100kB")
	alice.setStatus("deactivated")
	alice.setStatus("")
	time.Sleep(2 * time.Minute)
	w.requireShort(6, 1)
	w.locked(func() { alice.failing = true })
	w.restart()
	w.awaitTruth()
}

func TestAnAccountThatIsFetchedAgainKeepsItsRecordsIfTheBudgetFillsMeanwhile(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	filler, alice := w.large(2), w.old(5, notes)
	w.keepAll()
	w.requireFirstAnswer()
	w.restart("--max-kept=1MB")
	alice.write(alice.put(notes, 9))
	w.requireShort(1, 1)
	w.slowest = 20 * time.Second
	w.restart("--max-kept=2MB")
	for key := range 2 {
		filler.write(noisy(chance, likes, 10+key, 300_000))
	}
	time.Sleep(time.Minute)
	w.requireWarning("left out of backfills")
	require.NoError(t, w.compare(w.nodes[0], notes))
}

// The account takes most of the budget, so its old rows and its new ones do not fit in that together.
func TestALargeAccountIsFetchedAgainInTheRoomThatItNeedsOnce(t *testing.T) {
	w := newWorld(t)
	large := w.large(30)
	w.keepAll()
	w.requireFirstAnswer()
	w.restart("--max-kept=1MB")
	large.write(large.put(notes, 9))
	w.requireShort(1, 1)
	w.restart(fmt.Sprint("--max-kept=", w.status().Bytes*5/4))
	w.requireWhole()
	time.Sleep(time.Minute)
	w.requireNoWarning()
	require.Equal(t, []int{2}, w.exports())
}

func TestDeletesAtTheBudgetDoNotEndEveryDownload(t *testing.T) {
	w := newWorld(t)
	w.large(20)
	alice := w.old(200, notes)
	w.keepAll()
	w.requireFirstAnswer()
	w.restart("--max-kept=3MB")
	var blocks []string
	for key := range 20 {
		if key == 10 {
			var err error
			blocks, _, err = commitsOf().Plan(t.Context(), w.nodes[0].URL)
			require.NoError(t, err)
		}
		alice.write(remove(notes, key))
		time.Sleep(time.Minute)
		harness.Leap(t, 20*time.Minute, 20*time.Minute, w.nodes...)
	}
	newApp().load(t, w.nodes[0], blocks)
	w.requireWhole()
}

func TestAFirstImportThatDoesNotFitWaitsAndSaysSo(t *testing.T) {
	w := newWorld(t)
	w.large(20)
	w.start(1, "--keep-records=all", "--max-kept=3MB")
	w.requireWarning("the import does not fit")
	require.Regexp(t, "^503.*the import does not fit", w.compare(w.nodes[0]))
	time.Sleep(20 * time.Minute)
	require.Equal(t, []int{1}, w.exports())
	w.restart()
	w.requireFirstAnswer()
	w.requireWhole()
	w.requireNoWarning()
}

func TestAWideningThatDoesNotFitIsRefusedAndTheOldRecordsAreServed(t *testing.T) {
	for name, c := range map[string]struct {
		old, wider string
		large      int
		fetches    int // of the large account, until the refusal
	}{
		"at once":              {old: likes, wider: "all", large: 10, fetches: 1},
		"halfway":              {old: notes, wider: "all", large: 50, fetches: 2},
		"a further collection": {old: notes, wider: notes + "," + likes, large: 50, fetches: 2},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			large, gone, alice := w.large(c.large), w.old(3, notes, likes), w.old(3, notes, likes)
			w.start(1, "--keep-records="+c.old, "--max-kept=10MB")
			w.requireFirstAnswer(c.old)
			alice.write(alice.put(c.old, 9)) // a file of the log lets the imported ones before it merge
			indexer := newApp()
			require.NoError(t, indexer.catchUp(t, w.nodes[0], commitsOf(c.old)))
			w.on("getRepo", func(answer http.ResponseWriter, r *http.Request) {
				a := w.byDID[r.FormValue("did")]
				if a == large { // so that the import has files by then
					time.Sleep(10 * time.Second)
				}
				w.locked(func() { a.exports++ })
				if a != gone {
					_, _ = answer.Write(a.Export(0))
				}
			})
			w.restart("--keep-records="+c.wider, "--max-kept=10MB")
			w.requireWarning("is refused, since it does not fit")
			for key := range 2 {
				alice.write(remove(c.old, key), alice.put(c.old, 10+key))
				w.requireSoon(c.old)
				require.Regexp(t, "CollectionNotKept.*does not fit", w.compare(w.nodes[0], notes, likes))
				w.restart("--keep-records="+c.wider, "--max-kept=10MB")
				time.Sleep(time.Minute)
			}
			require.Equal(t, c.fetches, w.exports()[0])
			require.NoError(t, indexer.catchUp(t, w.nodes[0], commitsOf(c.old)))
			require.Equal(t, w.truth(c.old), indexer.records())

			w.on("getRepo", nil)
			w.restart("--keep-records=" + c.wider)
			w.requireWhole(notes, likes)
			w.requireNoWarning()
		})
	}
}

// storedRows counts those of an account's records that a lone store's files have, in whatever state.
func (a *account) storedRows() int {
	found := map[string]bool{}
	for _, path := range keptFilesOf(a.w.t, a.w.nodes[0]) {
		data, err := os.ReadFile(path)
		require.NoError(a.w.t, err)
		file, err := extent.ReadPages(0, model.PagedSize(uint32(len(data))), func(offset, limit uint32) ([]byte, error) {
			return data[offset:min(int(offset+limit), len(data))], nil
		})
		require.NoError(a.w.t, err)
		a.w.eachRow(file, func(_ string, r *jetstream.Row) {
			if a.owns(r) && r.HasRecord() && len(r.Payload) > 0 {
				found[string(r.Rkey)] = true
			}
		})
	}
	return len(found)
}

// An import after a loss cannot be taken back, so no widening may be part of it.
func TestAWideningThatDoesNotFitStaysOutOfAnImportAfterALoss(t *testing.T) {
	for name, c := range map[string]struct {
		wider string
		hangs bool
	}{"one that was refused": {"all", false}, "one that is under way": {"all", true}, "a further collection": {notes + "," + likes, true}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			large, bob := w.large(50), w.old(3, notes)
			w.abandoned(func() { w.start(1, "--keep-records="+notes, "--max-kept=10MB", "--retention=20s") })
			var hangs atomic.Bool
			hangs.Store(c.hangs)
			w.on("getRepo", func(answer http.ResponseWriter, r *http.Request) {
				a := w.byDID[r.FormValue("did")]
				for a == large && hangs.Load() && wait.Sleep(r.Context(), time.Second) {
				}
				if !a.failing {
					_, _ = answer.Write(a.Export(0))
				}
			})
			w.restart("--keep-records="+c.wider, "--max-kept=10MB", "--retention=20s")
			bob.loseACommit()
			hangs.Store(false)
			time.Sleep(10 * time.Minute)
			require.NoError(t, w.compare(w.nodes[0], notes))
		})
	}
}

// The host has far more by then than the relay may keep.
func TestARelayAtItsBudgetServesBackfillsAgainAfterALoss(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	large, busy := w.large(10), w.old(3, notes)
	w.abandoned(func() { w.start(1, "--keep-records=all", "--retention=20s") })
	w.restart("--max-kept=5MB", "--retention=20s")
	for key := range 40 {
		busy.write(noisy(chance, likes, key, 300_000))
	}
	time.Sleep(time.Minute)
	large.loseACommit()
	time.Sleep(5 * time.Minute)
	w.requireShort(40, 2) // the abandoned account is owed too
	require.Less(t, w.status().Bytes, int64(7e6))
	w.restart("--retention=20s")
	w.awaitTruth()
}

// Each purge would leave all the records behind once more, for the backup before it.
func TestFilesThatStayForBackupsLeaveTheFeedAndNewRecordsTheirRoom(t *testing.T) {
	w := newWorld(t)
	large, alice := w.large(40), w.old(3, notes)
	w.start(1, "--keep-records=all", "--max-disk=80MB", "--max-kept=40MB", "--memory=512MiB", "--retention=24h")
	w.requireFirstAnswer()
	for round := range 5 {
		w.backup()
		for key := round; key < 40; key += 10 {
			large.write(remove(likes, key))
		}
		time.Sleep(promised)
		harness.Leap(t, 65*time.Minute, 65*time.Minute, w.nodes...)
		alice.write(alice.put(notes, round))
		time.Sleep(3 * time.Minute)
		alice.write(alice.put(notes, round))
		w.requireSoon()
		status := harness.AwaitCluster(t, w.nodes[0], func(wire.Cluster) bool { return true })
		require.Less(t, status.Nodes[0].Stored, int64(60e6), "the window keeps an eighth of the room")
	}
	w.nodes[0].Do(t, "accounts", "redact", large.DID, "--yes")
}

func TestTheFilesOfBackupsLeaveRoomForAnErasure(t *testing.T) {
	w := newWorld(t)
	large, writer, culprit := w.large(20), w.old(1, notes), w.old(2, likes)
	w.start(1, "--keep-records=all", "--max-disk=64MB", "--max-kept=14MB", "--retention=24h")
	w.requireFirstAnswer()
	for round := range 4 {
		w.backup()
		large.write(remove(likes, round))
		time.Sleep(time.Minute)
		harness.Leap(t, 130*time.Minute, 65*time.Minute, w.nodes...)
		writer.write(writer.put(notes, 0))
		time.Sleep(time.Minute)
	}
	w.requireWarning("more stay until their backups are a retention old")
	w.nodes[0].Do(t, "accounts", "redact", culprit.DID, "--yes")
}
