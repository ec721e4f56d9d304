//go:build regress

package repair

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/test/harness"
)

// cutReplays ends every connection that would have to replay a seq for which cuts is true.
func (h *host) cutReplays(cuts func(seq int) bool) {
	h.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		cursor, _ := strconv.Atoi(r.FormValue("cursor"))
		var log []logged
		h.change(func() { log = h.log })
		last := cursor
		for last < len(log) && !cuts(last+1) {
			last++
		}
		if last >= len(log) {
			h.honest(out, r)
			return
		}
		conn, _, _, err := ws.UpgradeHTTP(r, out)
		if err != nil {
			return
		}
		defer conn.Close()
		for _, e := range log[cursor:last] {
			_ = ws.WriteFrame(conn, ws.NewBinaryFrame(e.frame))
		}
	})
}

func TestOneEventThatCannotBeReplayedCostsOnlyItself(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t)
	a, b := w.known("broken"), w.known("neighbour")
	w.relay.AwaitCursor(t, w.host.URL, 2)
	w.restart(func() {
		a.post(1)
		w.host.cutReplays(func(seq int) bool { return seq == 3 })
	})
	for range 12 {
		b.post(1)
		time.Sleep(10 * time.Second)
	}
	b.require(commits(13))
	a.require("commit sync")
}

func TestAHostThatCanSendOnlyLiveEventsForAWhileLosesNothing(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, "--sweep-interval", "0")
	a := w.known("author")
	time.Sleep(time.Minute) // for the first sweep
	w.restart(func() {
		a.post(1)
		w.host.cutReplays(func(int) bool { return true })
	})
	for range 100 {
		a.post(1)
		time.Sleep(3 * time.Second)
	}
	w.host.replace("subscribeRepos", nil)
	a.require(commits(102))
}
