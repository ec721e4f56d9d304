//go:build regress

package repair

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/test/harness"
)

func TestAHostThatIsSlowToLetGoAndAsksForPausesIsRead(t *testing.T) {
	harness.NeedsSimulation(t)
	for _, retryAfter := range []string{"1", "2"} {
		t.Run(retryAfter, func(t *testing.T) {
			w := newRelay(t)
			w.refuseOldCursors(30_000, frame.Error("OutdatedCursor"))
			var strict http.HandlerFunc
			w.host.change(func() { w.host.neverFuture, strict = true, w.host.replaced[".subscribeRepos"] })
			lone := oneAtATime(func(out http.ResponseWriter, r *http.Request) {
				began := time.Now()
				if strict(out, r); time.Since(began) > 100*time.Millisecond { // and so no refusal of its own
					time.Sleep(300 * time.Millisecond)
				}
			})
			w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
				out.Header().Set("Retry-After", retryAfter)
				lone(out, r)
			})
			a := w.account("new")
			a.post(3)
			w.relay.Do(t, "hosts", "add", w.host.Name)
			require.NoError(t, a.misses(3, harness.Commit))
		})
	}
}

func TestEndlessLookBacksPutNoResyncOffForGood(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newRelay(t)
	var open atomic.Int32
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		defer open.Add(-1)
		if open.Add(1) > 1 && r.FormValue("cursor") == "0" {
			ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
			defer cancel()
			<-ctx.Done()
			return
		}
		r.URL.RawQuery, r.Form = "", nil // it replays nothing
		w.host.honest(out, r)
	})
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	w.host.awaitDials(t, 1)
	a := w.known("gap")
	w.keepBusy()
	for round := range 20 {
		w.host.change(func() { w.host.cut = w.host.dials })
		time.Sleep(5 * time.Second)
		if round == 2 {
			a.write()
			a.post(1)
		}
		time.Sleep(5 * time.Second)
	}
	require.Len(t, a.feed.History().Of(a.DID, harness.Sync), 1)
}
