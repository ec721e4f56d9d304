//go:build regress

package backfill

import (
	"math/rand/v2"
	"net/http"
	"strings"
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

// The records take over a quarter of the store, and the bucket takes a file in 15 s.
func TestBackfillsGoOnWhileTheRecordsMoveToANewBucket(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	for range 50 {
		w.old(1, likes).longAgo(noisy(chance, notes, 0, 300_000), noisy(chance, notes, 1, 300_000), noisy(chance, notes, 2, 300_000))
	}
	flags := []string{"--keep-records=all", "--max-disk=160MB", "--max-kept=1GB", "--memory=512MiB"}
	w.start(1, flags...)
	w.requireFirstAnswer(likes)
	w.bucket = fakebucket.Start(t)
	line := make(chan struct{}, 1)
	w.bucket.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, ".records") && r.ContentLength > 1<<20 {
			line <- struct{}{}
			time.Sleep(15 * time.Second)
			<-line
		}
		return false
	})
	w.nodes[0].Env = append(w.nodes[0].Env, fakebucket.Env(w.bucket.URL)...)
	w.restart(append(flags, "--archive=s3://"+fakebucket.Name+"/relay")...)
	alice := w.accounts[0]
	for i := range 30 {
		alice.write(alice.put(likes, i))
		w.requireSoon(likes)
	}
	w.requireMoved()
}
