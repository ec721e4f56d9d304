//go:build regress

package backfill

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestAFailedImportOfAnAddedCollectionEndsNoLookupOfTheOldOnes(t *testing.T) {
	for name, c := range map[string]struct{ wider, budget, newOnes string }{
		"added":            {notes + "," + likes, "100MB", "RecordsOwed"},
		"added, refused":   {notes + "," + likes, "10MB", "CollectionNotKept"},
		"widened, refused": {"all", "10MB", "CollectionNotKept"},
	} {
		t.Run(name, func(t *testing.T) {
			w := withDefaults(t)
			large := w.large(50)
			var gone []*account
			for range 10 {
				gone = append(gone, w.old(200, notes, likes))
			}
			w.start(1, "--keep-records="+notes)
			w.requireFirstAnswer(notes)
			w.on("getRepo", func(answer http.ResponseWriter, r *http.Request) {
				if r.FormValue("did") == large.DID {
					time.Sleep(12 * time.Second) // the others have failed by then
					_, _ = answer.Write(large.Export(0))
				}
			})
			w.restart("--keep-records="+c.wider, "--max-kept="+c.budget)
			time.Sleep(2 * time.Minute)
			require.EqualValues(t, len(gone), w.status().Owed)
			n := w.nodes[0]
			for _, a := range gone {
				a.write(remove(notes, 0), a.put(notes, 200))
				time.Sleep(promised)
				harness.Await(t, func() error { _, err := a.get(n, notes+"/k200"); return err })
				_, err := a.get(n, notes+"/k0")
				require.ErrorContains(t, err, "RecordNotFound")
				_, err = a.get(n, likes+"/k0")
				require.ErrorContains(t, err, c.newOnes)
			}

			gone[0].unseen(remove(notes, 1))
			gone[0].sync()
			time.Sleep(promised)
			_, err := gone[0].get(n, notes+"/k1")
			require.ErrorContains(t, err, "RecordsOwed", "a further cause is for all collections")
		})
	}
}

func TestAFailedImportHidesNoRecordThatWasLeftOutAtTheBudget(t *testing.T) {
	w := withDefaults(t)
	alice := w.old(3, notes, likes)
	alice.longAgo(noisy(rand.NewChaCha8([32]byte{}), notes, 5, 300_000))
	w.start(1, "--keep-records="+notes)
	w.requireFirstAnswer(notes)
	w.restart("--keep-records="+notes, "--max-kept=100kB")
	alice.write(alice.put(notes, 9))
	w.requireShort(1, 1, notes)
	w.locked(func() { alice.failing = true })
	w.restart("--keep-records=" + notes + "," + likes)
	for range 30 {
		_, err := alice.get(w.nodes[0], notes+"/k9")
		require.ErrorContains(t, err, "503")
		time.Sleep(2 * time.Second)
	}
}
