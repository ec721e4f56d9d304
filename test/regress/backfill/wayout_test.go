//go:build regress

package backfill

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/testkit"
)

func (w *world) awaitStatus(reached func(wire.Backfill) bool) {
	w.t.Helper()
	for began := time.Now(); !reached(w.status()); time.Sleep(20 * time.Millisecond) {
		require.Less(w.t, time.Since(began), 10*time.Minute, "%+v", w.status())
	}
}

// The records take three quarters of the budget, and each try leaves the rows of a part of them.
func TestEntriesThatBreakOffDoNotFillTheBudgetForGood(t *testing.T) {
	w := withDefaults(t)
	large, small := w.large(50), w.old(5, notes)
	w.start(1, "--keep-records=all", "--retention=30m", "--max-kept=40MB")
	w.requireFirstAnswer()
	large.write(large.put(notes, 1))
	large.setStatus("deactivated")
	time.Sleep(promised)
	large.setStatus("")
	w.awaitStatus(func(s wire.Backfill) bool { return s.Bytes > s.Budget*7/8 })
	require.Positive(t, w.status().Owed, "the entry is under way")
	w.nodes[0].CutPower(t)
	w.locked(func() { large.failing = true })
	w.nodes[0].Start(t)
	time.Sleep(3 * time.Minute)
	require.Less(t, w.status().Bytes, w.status().Budget*7/8)
	require.Equal(t, 50, large.storedRows(), "no key has lost its last row")

	w.locked(func() { large.failing = false })
	small.write(small.put(notes, 9))
	time.Sleep(15 * time.Minute)
	w.requireWhole()
	w.requireNoWarning()
}

// The window of 72 hours would not fit, so the records get a sixteenth of the disk.
func TestAReturnBorrowsTheRoomThatTheWindowHasYetToTake(t *testing.T) {
	w, chance := withDefaults(t), rand.NewChaCha8([32]byte{})
	large, busy := w.large(50), w.old(5, notes)
	w.start(1, "--keep-records="+notes+",org.*", "--max-disk=720MB")
	w.requireFirstAnswer(notes, likes)
	size := w.status().Bytes
	for round := range 150 {
		busy.write(noisy(chance, "net.example.unkept", 0, 10_000), busy.put(notes, 0))
		switch time.Sleep(time.Second); round {
		case 100:
			require.InDelta(t, size*4/3, w.status().Budget, float64(size/6))
			large.setStatus("deactivated")
		case 105:
			large.setStatus("")
		}
	}
	w.requireWhole(notes, likes)
	require.Equal(t, []int{2, 1}, w.exports())
}

// Those that write are far larger than the mean, and all are there twice until a purge.
func TestAccountsThatWereLeftOutAreFetchedOnce(t *testing.T) {
	w, chance := withDefaults(t), rand.NewChaCha8([32]byte{})
	var busy []*account
	for range 10 {
		busy = append(busy, w.large(4))
	}
	for range 100 {
		w.old(1, notes)
	}
	w.start(1, "--keep-records=all", "--retention=30m")
	w.requireFirstAnswer()
	size := w.status().Bytes
	write := func(rounds int) {
		for range rounds {
			for _, a := range busy {
				a.write(noisy(chance, notes, 0, 1000))
			}
			time.Sleep(200 * time.Millisecond)
		}
	}
	w.restart("--keep-records=all", "--retention=30m", fmt.Sprint("--max-kept=", size*9/10))
	write(10)
	w.awaitStatus(func(s wire.Backfill) bool { return s.Unkept == 10 })
	w.nodes[0].Stop(t)
	w.nodes[0].Start(t, fmt.Sprint("--max-kept=", size*3/2))
	write(150)
	w.requireWhole()
	require.Equal(t, []int{2, 2, 2, 2, 2, 2, 2, 2, 2, 2}, w.exports()[:10])
}

func TestRecordsThatBarelyFitAreFetchedAgain(t *testing.T) {
	w := withDefaults(t)
	w.large(10)
	alice := w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	w.restart("--max-kept=1MB")
	alice.write(alice.put(notes, 9))
	w.requireShort(1, 1)
	w.restart(fmt.Sprint("--max-kept=", w.status().Bytes*11/10))
	time.Sleep(5 * time.Minute)
	testkit.OpenBug(t, "no room to fetch again", w.compare(w.nodes[0]))
	w.restart()
	w.requireWhole()
}
