//go:build regress

package directory

import (
	"testing"
	"time"

	"driftwood.example/driftwood/test/atptest"
)

// AC5. The relay has never heard of the account until its host sends a commit from its absence.
func TestAStrayCommitIsRefusedThoughItsAccountWasNeverLookedUp(t *testing.T) {
	for name, pause := range map[string]time.Duration{"while the feed's word is kept": time.Second, "three hours later": 3 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			w, a := newWorld(t, 1), atptest.NewAccount("returns")
			w.publish(a, w.home)
			time.Sleep(10 * time.Second)
			w.publish(a, w.other)
			time.Sleep(time.Second)
			stray := a.Fork().Post()
			time.Sleep(time.Second)
			w.publish(a, w.home)
			time.Sleep(pause)
			w.home.Send(t, stray.Frame(w.home.Sent().Last().Seq+1), a.Export(0))
			w.requireCommits(a.DID, w.post(a, w.home))
		})
	}
}
