//go:build regress

package backfill

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// The bucket has more records than the store could hold, and every file has rows that are no longer kept.
func TestObjectsThatAreWrittenAgainStopNeitherTheFeedNorBackfills(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	for range 180 {
		w.old(1, likes).longAgo(noisy(chance, notes, 0, 300_000), noisy(chance, notes, 1, 300_000), noisy(chance, notes, 2, 300_000))
	}
	w.beginWithBucket(1, "DRIFTWOOD_MAX_DISK=160MB", "DRIFTWOOD_MEMORY=512MiB", "DRIFTWOOD_KEEP_RECORDS="+notes+","+likes)
	time.Sleep(time.Minute)
	w.requireFirstAnswer(notes, likes)
	w.requireMoved()
	w.bucket.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", func(r *http.Request) bool { return r.Method == http.MethodPut }))
	w.restart("--keep-records=" + notes)
	alice, feed := w.accounts[0], harness.Subscribe(t, w.nodes[0].URL, 0)
	for i := range 60 {
		alice.write(noisy(chance, likes, 0, 300_000), alice.put(notes, 9))
		time.Sleep(2 * time.Second)
		require.Equal(t, i+1, len(feed.History().Of(alice.DID, harness.Commit)))
	}
	w.requireSoon(notes)
	w.bucket.SetFault(nil)
	time.Sleep(3 * time.Minute)
	w.requireMoved()
	w.requireSoon(notes)
}
