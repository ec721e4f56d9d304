//go:build regress

package backfill

import (
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/wait"
)

// trickle has the host send some accounts' exports at 20 kB/s, for as long as the result is set.
func (w *world) trickle(slow ...*account) *atomic.Bool {
	trickles, isSlow := new(atomic.Bool), map[*account]bool{}
	trickles.Store(true)
	for _, a := range slow {
		isSlow[a] = true
	}
	w.on("getRepo", func(answer http.ResponseWriter, r *http.Request) {
		var a *account
		var export []byte
		if w.locked(func() {
			if a = w.byDID[r.FormValue("did")]; !a.failing {
				export = a.Export(0)
			}
		}); export == nil {
			answer.WriteHeader(http.StatusInternalServerError)
		}
		for ; isSlow[a] && trickles.Load() && len(export) > 20_000 && wait.Sleep(r.Context(), time.Second); export = export[20_000:] {
			_, _ = answer.Write(export[:20_000])
			_ = http.NewResponseController(answer).Flush()
		}
		_, _ = answer.Write(export)
	})
	return trickles
}

func TestAnExportThatTricklesHoldsUpNoBackfill(t *testing.T) {
	w := withDefaults(t)
	for range 20 {
		w.old(3, notes)
	}
	slow := w.large(20)
	trickles := w.trickle(slow)
	w.keepAll()
	time.Sleep(2 * time.Minute)
	slow.hidden = true
	w.requireSoon()
	require.EqualValues(t, 1, w.lacking().Accounts)
	slow.hidden = false
	trickles.Store(false)
	w.requireWhole()
}

// The import fails for the account, and its entry is then cut at the budget. So its former rows are the only ones.
func TestAWideningKeepsTheRowsOfAnEntryThatWasCutDuringIt(t *testing.T) {
	w, chance := withDefaults(t), rand.NewChaCha8([32]byte{})
	alice, filler, slow := w.old(50, notes), w.old(1, notes), w.large(20)
	w.start(1, "--keep-records="+notes, "--max-kept=1MB")
	w.requireFirstAnswer(notes)
	alice.write(alice.put(notes, 90))
	fail := func(fails bool) { w.locked(func() { alice.failing = fails }) }
	fail(true)
	trickles := w.trickle(slow)
	w.restart("--keep-records=all", "--max-kept=1MB")
	require.Eventually(t, func() bool { return w.status().Owed == 1 }, 30*time.Second, time.Second)
	for key := range 8 {
		filler.write(noisy(chance, notes, 10+key, 300_000))
	}
	time.Sleep(promised)
	fail(false)
	require.Eventually(t, func() bool { s := w.status(); return s.Owed == 0 && s.Unkept == 2 }, 30*time.Second, time.Second)
	require.NotEmpty(t, w.status().Importing)
	fail(true)
	w.restart("--keep-records=all", "--max-kept=1GB")
	trickles.Store(false)
	w.requireWhole()
}
