//go:build regress

package repair

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// The relay takes the new stream for the old one, since it has the same notice at the cursor.
func TestAChainThatBeginsBehindAnUnseenResetGetsASync(t *testing.T) {
	w := newDefaultWorld(t)
	old, a := w.known("old"), w.account("new")
	w.fillTheOverlap(func() { w.host.stream(old.statusFrame("")) })
	time.Sleep(time.Minute) // for the first sweep
	w.restart(func() {
		w.host.change(func() { w.host.log = nil })
		a.post(1)
		for range 7 {
			w.host.stream(old.statusFrame(""))
		}
		a.post(2)
	})
	a.require("sync commit")
}

func TestANewAccountsSwappedFirstCommitsGoOutInOrder(t *testing.T) {
	w := newDefaultWorld(t)
	w.known("old")
	time.Sleep(time.Minute)
	a := w.account("new")
	first, second := a.write(), a.write()
	w.host.stream(second.Frame)
	time.Sleep(time.Second)
	w.host.stream(first.Frame)
	a.require(commits(2))
}

// The stream begins in the middle of every account's chain, and the accounts go on writing around the first sweep.
func TestANewRelaySendsNoSyncForWhatWasWrittenBeforeIt(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newRelay(t, "--plc-unlimited=false")
	w.directory.NoLogs.Store(false)
	accounts := make([]account, 300)
	for i := range accounts {
		a := w.account(fmt.Sprint("old", i))
		a.write()
		a.post(i % 3)
		accounts[i] = a
	}
	time.Sleep(time.Second)
	w.relay.Do(t, "hosts", "add", w.host.Name)
	for _, a := range accounts {
		a.post(1)
		time.Sleep(2 * time.Second)
	}
	w.awaitHeads(accounts)
	for _, e := range w.feed.History() {
		require.Equal(t, harness.Commit, e.Type)
	}
}

func TestAHostThatCallsTheOverlapOutdatedMayTakeAMinuteToReplay(t *testing.T) {
	w := newDefaultWorld(t)
	a := w.known("quiet")
	a.post(4)
	w.relay.AwaitCursor(t, w.host.URL, 5)
	time.Sleep(time.Minute)
	w.restart(func() {
		a.post(3)
		w.host.change(func() { w.host.expired = 5 })
		w.host.replace("subscribeRepos", w.host.replayLate)
	})
	testkit.OpenBug(t, "slow replay after expiry", a.misses(8, harness.Commit))
}

// replayLate sends what is logged after a minute, and at once the notice for a cursor that has expired.
func (h *host) replayLate(out http.ResponseWriter, r *http.Request) {
	conn, _, _, err := ws.UpgradeHTTP(r, out)
	if err != nil {
		return
	}
	defer conn.Close()
	var log []logged
	cursor, _ := strconv.Atoi(r.FormValue("cursor"))
	h.change(func() {
		if log = h.log[min(max(cursor, h.expired), len(h.log)):]; cursor < h.expired {
			_ = ws.WriteFrame(conn, ws.NewBinaryFrame(frame.Info("OutdatedCursor")))
		}
	})
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	defer cancel()
	go func() {
		if wait.Sleep(ctx, time.Minute) {
			for _, e := range log {
				_ = ws.WriteFrame(conn, ws.NewBinaryFrame(e.frame))
			}
		}
	}()
	_, _, _ = wsutil.ReadClientData(conn) // it answers pings until the relay hangs up
}
