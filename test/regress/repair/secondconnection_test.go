//go:build regress

package repair

import (
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/test/harness"
)

// newRelayAtASlowHost has one that refuses cursor 0, takes one subscription, and needs 300 ms to let go of it.
func newRelayAtASlowHost(t *testing.T, retryAfter string) *world {
	harness.NeedsSimulation(t)
	w := newRelay(t)
	w.refuseOldCursors(30_000, frame.Error("OutdatedCursor"))
	var strict http.HandlerFunc
	w.host.change(func() { w.host.neverFuture, strict = true, w.host.replaced[".subscribeRepos"] })
	lone := oneAtATime(func(out http.ResponseWriter, r *http.Request) {
		strict(out, r)
		if cursor, err := strconv.Atoi(r.FormValue("cursor")); err != nil || cursor >= 30_000 { // its own refusals end at once
			time.Sleep(300 * time.Millisecond)
		}
	})
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		if retryAfter != "" {
			out.Header().Set("Retry-After", retryAfter)
		}
		lone(out, r)
	})
	return w
}

func TestAHostThatIsSlowToLetGoAndAsksForPausesIsRead(t *testing.T) {
	for _, retryAfter := range []string{"1", "2"} {
		t.Run(retryAfter, func(t *testing.T) {
			w := newRelayAtASlowHost(t, retryAfter)
			a := w.account("new")
			a.post(3)
			w.relay.Do(t, "hosts", "add", w.host.Name)
			require.NoError(t, a.misses(3, harness.Commit))
		})
	}
}

func TestAHostThatIsSlowToLetGoAndAsksForNoPauseIsRead(t *testing.T) {
	w := newRelayAtASlowHost(t, "")
	w.relay.Do(t, "hosts", "add", w.host.Name)
	a := w.account("new")
	for range 600 {
		a.post(1)
		time.Sleep(200 * time.Millisecond)
	}
	a.require(commits(600))
}

func TestAHostThatReplaysNothingAndKeepsHangingUpIsResynced(t *testing.T) {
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
