//go:build regress

package backfill

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func TestAFullStoreBesideAnAbsentOneKeepsItsCopies(t *testing.T) {
	for name, leavesFirst := range map[string]bool{"full, then absent": false, "absent, then full": true} {
		t.Run(name, func(t *testing.T) {
			w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
			alice := w.old(1, notes)
			for key := range 54 {
				alice.longAgo(noisy(chance, notes, key, 300_000))
			}
			for _, disk := range []string{"4GB", "4GB", "64MB"} {
				n := harness.NewNode(t, w.directory.URL)
				w.nodes, n.Flags = append(w.nodes, n), []string{"--keep-records=" + notes, "--max-disk=" + disk, "--max-kept=40MB", "--retention=10m"}
			}
			harness.Link(w.nodes...)
			w.startCluster()
			w.requireFirstAnswer(notes)
			absent, small := w.nodes[1], w.nodes[2]
			time.Sleep(time.Minute)
			copies := keptFilesOf(t, small)
			require.NotEmpty(t, copies)
			feed, write := harness.Subscribe(t, w.nodes[0].URL, 0), w.smallHosts(40, chance)
			if leavesFirst {
				absent.CutPower(t)
			}
			sent := 0
			for ; !strings.Contains(small.Output(), "the store is full"); sent++ {
				write(1)
				require.Less(t, sent, 200)
			}
			if !leavesFirst {
				absent.CutPower(t)
			}
			write(30)
			require.Subset(t, keptFilesOf(t, small), copies)
			absent.Start(t)
			harness.AwaitHealth(t, absent)
			feed.Await(t, "every commit", func(h harness.History) bool {
				return model.Count(h, func(e harness.Event) bool { return e.Type == harness.Commit }) == sent+30
			})
			w.requireSoon(notes)
			require.Equal(t, []int{1}, w.exports())
		})
	}
}

// keptFilesOf returns the paths of a store's files that have kept records.
func keptFilesOf(t *testing.T, n *harness.Node) []string {
	paths, err := filepath.Glob(filepath.Join(n.Data, "extents", "*"))
	require.NoError(t, err)
	return slices.DeleteFunc(paths, func(path string) bool {
		data, _ := os.ReadFile(path)
		return len(data) < model.RecordHeader || !bytes.HasPrefix(data[model.RecordHeader:], []byte(records.Magic))
	})
}

func TestStoresThatStayShortOfRoomKeepWhatHostsNoLongerGive(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	w.abandoned(func() { w.start(1, "--keep-records=all", "--max-disk=64MB", "--retention=10s") })
	for range 200 {
		w.accounts[2].write(noisy(chance, notes, 0, 300_000))
		time.Sleep(2 * time.Second)
	}
	time.Sleep(2 * time.Minute)
	require.NoError(t, w.compare(w.nodes[0]))
}

func TestDeadRecordsLeaveBeforeTheFeedStops(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	alice := w.old(1, notes)
	w.start(1, "--keep-records=all", "--max-disk=64MB", "--retention=200s")
	w.requireFirstAnswer()
	blocks, _, err := commitsOf().Plan(t.Context(), w.nodes[0].URL)
	require.NoError(t, err)
	feed, most := harness.Subscribe(t, w.nodes[0].URL, 0), int64(0)
	for i := 0; w.status().Bytes >= most/2; i++ {
		most = max(most, w.status().Bytes)
		alice.write(noisy(chance, notes, 0, 300_000))
		time.Sleep(2 * time.Second)
		require.Len(t, feed.History().Of(alice.DID, harness.Commit), i+1)
		require.Less(t, i, 400)
		if most < 30_000_000 { // the window is small until then
			time.Sleep(18 * time.Second)
		}
	}
	_, err = consumer.FetchBlock(t.Context(), w.nodes[0].URL, blocks[0])
	require.ErrorContains(t, err, "CursorTooOld", "the purge has taken a record of that snapshot")
	w.requireSoon()
	require.Equal(t, []int{1}, w.exports())
}

// large returns an account with so many records of 300 KB.
func (w *world) large(count int) *account {
	a, chance := w.old(1, notes), rand.NewChaCha8([32]byte{})
	var writes []atptest.Write
	for key := range count {
		writes = append(writes, noisy(chance, likes, key, 300_000))
	}
	for some := range slices.Chunk(writes, 3) {
		a.longAgo(some...)
	}
	return a
}

// stallKeeping returns once the log's next file waits, since the bucket takes no kept records. It needs a small store.
func (w *world) stallKeeping() (resume func()) {
	w.bucket.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", func(r *http.Request) bool {
		return r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, ".records")
	}))
	writer, chance := w.fresh(), rand.NewChaCha8([32]byte{})
	for key := 0; w.status().Behind == 0; key++ {
		require.Less(w.t, key, 20)
		writer.write(noisy(chance, likes, key, 300_000))
		time.Sleep(promised)
	}
	return func() { w.bucket.SetFault(nil) }
}

func TestEventsThatExpireUnkeptCostOnlyTheAccountsThatWroteThem(t *testing.T) {
	w := newWorld(t)
	paused, pausing, writing := w.old(3, notes), w.old(3, notes), w.old(3, notes)
	w.abandoned(func() { w.startWithBucket(1, "DRIFTWOOD_MAX_DISK=64MB", "DRIFTWOOD_RETENTION=100s") })
	w.locked(func() { paused.failing, pausing.failing, writing.failing = true, true, true })
	paused.setStatus("deactivated")
	time.Sleep(promised)
	resume := w.stallKeeping()
	pausing.setStatus("deactivated")
	writing.write(remove(notes, 0))
	writing.hidden = true // nothing says which of its records are left
	time.Sleep(4 * time.Minute)
	require.ErrorContains(t, w.compare(w.nodes[0]), "503")
	resume()
	w.requireFirstAnswer()
	paused.setStatus("")
	pausing.setStatus("")
	w.awaitTruth()
}

func TestAStoreThatKeptRecordsFillWaitsForRoomOrAnOrder(t *testing.T) {
	w := newWorld(t)
	large := w.large(118)
	w.abandoned(w.keepAll)
	relay := w.nodes[0]
	for i, remedy := range [][]string{{"--keep-records=all"}, {"--keep-records=none", "--max-disk=64MB"}} {
		relay.Stop(t)
		relay.Flags = []string{"--keep-records=all", "--max-disk=64MB"}
		relay.Start(t)
		large.write(large.put(notes, i))
		time.Sleep(time.Minute)
		require.ErrorContains(t, relay.Health(t.Context()), "add room")
		w.restart(remedy...)
		feed := harness.Subscribe(t, relay.URL, 0)
		time.Sleep(promised)
		require.Len(t, feed.History().Of(large.DID, harness.Commit), i+1)
		if i == 0 {
			w.requireSoon(notes)
		}
	}
}

func TestStoresThatAreAwayEndNoDownload(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.start(3, "--keep-records=all")
	w.requireFirstAnswer()
	blocks, _, err := commitsOf().Plan(t.Context(), w.nodes[0].URL)
	require.NoError(t, err)
	for range 3 {
		alice.write(alice.put(notes, 0))
		time.Sleep(promised)
		w.nodes[1].Stop(t)
		alice.write(alice.put(notes, 0))
		w.nodes[2].Stop(t)
		alice.write(alice.put(notes, 0))
		w.nodes[1].Start(t)
		w.nodes[2].Start(t)
		harness.AwaitHealth(t, w.nodes...)
		w.awaitTruth()
	}
	newApp().load(t, w.nodes[0], blocks)
}

func TestEventsThatExpireAboveTheBudgetLeaveNoGap(t *testing.T) {
	w := newWorld(t)
	large := w.large(84)
	w.start(1, "--keep-records=all", "--retention=20s")
	w.requireFirstAnswer(notes)
	imported := w.exports()
	w.restart("--keep-records=all", "--max-disk=64MB", "--retention=20s")
	large.write(large.put(notes, 1))
	time.Sleep(time.Minute)
	w.restart("--keep-records=all", "--max-disk=80MB", "--retention=20s")
	time.Sleep(time.Minute)
	w.requireShort(1, 1)
	w.requireWarning("backfills lack new records of 1 accounts")
	require.Equal(t, imported, w.exports())
	w.restart("--keep-records=all", "--retention=20s")
	w.requireWhole()
	w.requireNoWarning()
}

// loseACommit loses the only file that has it, once the window no longer does. It needs a retention of seconds.
func (a *account) loseACommit() {
	w, relay := a.w, a.w.nodes[0]
	a.write(remove(notes, 0))
	time.Sleep(2 * time.Minute)
	relay.Stop(w.t)
	require.Len(w.t, w.take(func(d *records.Directory) bool { return d.Pages[0].Last > model.FirstLogRow && d.Pages[0].Rows == 1 }), 1)
	relay.Start(w.t)
	time.Sleep(2 * time.Minute)
	_, _ = relay.Try(w.t, "cluster", "skip-lost", "--yes") // it fails if nothing waits for it
}

func TestAnImportAfterALossMayPassTheBudget(t *testing.T) {
	w := newWorld(t)
	large := w.large(10)
	w.abandoned(func() { w.start(1, "--keep-records=all", "--max-kept=8MB", "--retention=20s") })
	large.loseACommit()
	w.requireFirstAnswer()
	require.Equal(t, 2, w.exports()[0])
	w.requireNoWarning()
}

func TestASecondImportGivesItsRoomToTheFeed(t *testing.T) {
	w := newWorld(t)
	large, slow := w.large(84), w.old(1, notes)
	w.abandoned(func() { w.start(1, "--keep-records=all", "--retention=20s") })
	var hangs atomic.Bool
	hangs.Store(true)
	w.on("getRepo", func(answer http.ResponseWriter, r *http.Request) {
		a := w.byDID[r.FormValue("did")]
		for a == slow && hangs.Load() && wait.Sleep(r.Context(), time.Second) {
		}
		if !a.failing {
			_, _ = answer.Write(a.Export(0))
		}
	})
	large.loseACommit()
	require.Eventually(t, func() bool { return w.status().Bytes > 90_000_000 }, time.Minute, time.Second)
	relay := w.nodes[0]
	relay.Stop(t)
	relay.Flags = []string{"--keep-records=all", "--max-disk=70MB", "--retention=20s"}
	relay.Start(t)
	harness.AwaitHealth(t, relay)
	large.write(large.put(notes, 2))
	relay.AwaitCursor(t, w.hostURL, w.seq)
	require.Less(t, w.status().Bytes, int64(60_000_000), "one copy and its digest")
	hangs.Store(false)
	w.restart("--keep-records=all", "--retention=20s")
	w.requireFirstAnswer(notes)
}

// They take over three quarters of it. A limit below what is stored is TestAStoreThatKeptRecordsFillWaitsForRoomOrAnOrder.
func TestKeptRecordsThatFillAStoreStopNoFeed(t *testing.T) {
	w := newWorld(t)
	w.large(118)
	alice := w.abandoned(w.keepAll)
	w.restart("--max-disk=96MB")
	feed := harness.Subscribe(t, w.nodes[0].URL, 0)
	alice.write(remove(notes, 1), alice.put(notes, 8))
	w.requireShort(1, 1)
	require.Len(t, feed.History().Of(alice.DID, harness.Commit), 2)
	w.requireWarning("backfills lack new records")
}

func TestDeadRecordsLeaveForAnImport(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	alice := w.large(60)
	flags := []string{"--max-disk=64MB", "--max-kept=1GB", "--retention=8s"}
	w.start(1, append(flags, "--keep-records="+notes)...)
	w.requireFirstAnswer(notes)
	for range 50 {
		alice.write(noisy(chance, notes, 0, 300_000))
		time.Sleep(2 * time.Second)
	}
	time.Sleep(time.Minute)
	w.restart(append(flags, "--keep-records="+notes+","+likes)...)
	w.requireFirstAnswer(notes, likes)
}
