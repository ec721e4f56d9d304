//go:build regress

package repair

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/test/harness"
)

// This file stages hosts that a second connection cannot simply ask.

// outdating calls every cursor below a seq outdated, and sends nothing more on that connection.
func outdating(below int, subscribe http.HandlerFunc) http.HandlerFunc {
	return func(out http.ResponseWriter, r *http.Request) {
		if cursor, err := strconv.Atoi(r.FormValue("cursor")); err != nil || cursor >= below {
			subscribe(out, r)
		} else if conn, _, _, err := ws.UpgradeHTTP(r, out); err == nil {
			defer conn.Close()
			_ = ws.WriteFrame(conn, ws.NewBinaryFrame(event.InfoFrame("OutdatedCursor", "")))
			_, _, _ = wsutil.ReadClientData(conn) // it answers pings until the relay hangs up
		}
	}
}

func TestAHostThatTakesOneSubscriptionIsRepairedInTwoMinutes(t *testing.T) {
	const sweep = 2 * time.Second
	for name, habit := range map[string]func(*host) http.HandlerFunc{
		"and repeats its last event": func(h *host) http.HandlerFunc { return h.honest },
		"and has erased its last event": func(h *host) http.HandlerFunc {
			h.change(func() { h.expired = 1 })
			return h.honest
		},
		"and calls its last event outdated": func(h *host) http.HandlerFunc { return outdating(1, h.honest) },
		"and is slow to notice a hang-up": func(h *host) http.HandlerFunc {
			return func(out http.ResponseWriter, r *http.Request) {
				outdating(1, h.honest)(out, r)
				time.Sleep(time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			harness.NeedsSimulation(t)
			w := newRelayWithOneSubscription(t, "--sweep-interval", sweep.String())
			a := w.known("lost")
			w.host.replace("subscribeRepos", oneAtATime(habit(w.host)))
			w.host.change(func() { w.host.cut = w.host.dials })
			a.write()
			began := time.Now()
			require.Eventually(t, func() bool { return len(w.feed.History().Of(a.DID)) > 1 }, 2*harness.Patience, 100*time.Millisecond)
			a.require("commit sync")
			require.Less(t, time.Since(began), sweep+2*time.Minute)
		})
	}
}

// The second connection seems to have opened, so the first is closed for it.
func TestAHostThatHangsUpOnASecondSubscriptionIsRepaired(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "2s")
	a := w.known("lost")
	var open atomic.Int32
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		defer open.Add(-1)
		if open.Add(1) == 1 {
			outdating(1, w.host.honest)(out, r)
		} else if conn, _, _, err := ws.UpgradeHTTP(r, out); err == nil {
			conn.Close()
		}
	})
	w.host.change(func() { w.host.cut = w.host.dials })
	a.write()
	a.require("commit sync")
}
