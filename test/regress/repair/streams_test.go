//go:build regress

package repair

import (
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/test/harness"
)

func TestALateHostLosesNoCommit(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "2s")
	a := w.known("late")
	const count = 150
	for step := range count {
		w.host.change(func() { w.host.late = min(time.Duration(step)*time.Second, 25*time.Second) })
		a.post(1)
		time.Sleep(200 * time.Millisecond)
	}
	a.require(commits(1 + count))
}

func TestAGapOnALateHostCostsOnlyItsOwnCommit(t *testing.T) {
	w := newWorld(t)
	a := w.known("late")
	w.host.change(func() { w.host.late = 10 * time.Second })
	a.write()
	const count = 100
	for range count {
		a.post(1)
		time.Sleep(200 * time.Millisecond)
	}
	a.require("commit sync" + commits(count-1))
}

func TestAStalledStreamIsDialledAgain(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "2s")
	a := w.known("stalled")
	w.host.change(func() { w.host.stalled = w.host.dials })
	a.post(5)
	a.require(commits(6))
}

func TestCommitsOutOfOrderOutlastAStall(t *testing.T) {
	w := newWorld(t)
	a := w.known("swapped")
	first := a.write()
	a.post(1)
	w.host.change(func() { w.host.late = 8 * time.Second })
	w.host.stream(first.Frame)
	a.require(commits(3))
}

func TestAHostThatTakesOneSubscriptionIsRepaired(t *testing.T) {
	w := newRelayWithOneSubscription(t, "--sweep-interval", "2s")
	a := w.known("lost")
	a.write()
	w.host.awaitDials(t, 2) // once it has long refused a second
	a.require("commit sync")
}

// importHost returns once the host has been dialled.
func (w *world) importHost() {
	t := w.t
	list := filepath.Join(t.TempDir(), "hosts.txt")
	require.NoError(t, os.WriteFile(list, []byte(w.host.Name), 0o600))
	w.relay.Do(t, "hosts", "import", list)
	w.host.awaitDials(t, 1)
}

func TestAnImportedHostLosesNothingInARestart(t *testing.T) {
	w := newRelay(t)
	earlier, a := w.account("earlier"), w.account("quiet")
	earlier.Now = func() time.Time { return time.Now().Add(-48 * time.Hour) }
	a.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	earlier.post(1)
	w.importHost()
	time.Sleep(2 * time.Second) // nothing shows when the position is saved
	w.restart(func() { a.post(3) })
	a.require(commits(3))
	earlier.require("commit")
}

func TestAHostLosesNothingNewAfterItsBacklogIsDropped(t *testing.T) {
	w := newWorld(t)
	a := w.known("quiet")
	w.relay.Do(t, "hosts", "drop-backlog", w.host.Name, "--yes")
	w.restart(func() { a.post(3) })
	a.require(commits(4))
}

func TestAStatusThatTrailsIsNotAnnounced(t *testing.T) {
	w := newWorld(t)
	a, neighbour := w.known("returning"), w.known("neighbour")
	a.sendStatus("deactivated")
	a.require("commit inactive:deactivated")
	w.host.stream(a.statusFrame(""))
	time.Sleep(time.Second)
	a.setStatus("")
	for range 15 {
		neighbour.post(1)
		time.Sleep(time.Second)
	}
	a.post(1)
	a.require("commit inactive:deactivated active commit")
}

func TestAHeadThatTrailsDropsNoParkedCommit(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "0")
	a := w.known("trailing")
	old := `{"cid":"` + a.Head.Commit.String() + `","rev":"` + a.Head.Rev.String() + `"}`
	w.host.replace("getLatestCommit", func(out http.ResponseWriter, _ *http.Request) { _, _ = out.Write([]byte(old)) })
	a.write()
	a.post(3)
	a.require("commit sync commit commit")
}

func TestAnImportedHostLosesNothingInAStall(t *testing.T) {
	w := newRelay(t)
	earlier, a := w.account("earlier"), w.account("quiet")
	earlier.post(1)
	w.importHost()
	w.host.change(func() { w.host.stalled = 1 })
	time.Sleep(time.Second) // so that the commits are plainly later than the connection
	a.post(3)
	a.require(commits(3))
}

func TestABusyHostIsImportedFromItsNextEvent(t *testing.T) {
	w := newRelay(t)
	earlier, a := w.account("earlier"), w.account("busy")
	earlier.post(1)
	w.importHost()
	a.post(1)
	w.relay.AwaitCursor(t, w.host.URL, 2)
	w.restart(func() { a.post(2) })
	a.require(commits(3))
	require.Empty(t, w.feed.History().Of(earlier.DID, harness.Commit))
}

func TestADroppedBacklogGoesByNoClock(t *testing.T) {
	w := newWorld(t)
	flood, slow := w.known("flood"), w.account("slow")
	flood.Now = func() time.Time { return time.Now().Add(time.Minute) }
	slow.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	w.relay.Do(t, "hosts", "ban", w.host.Name)
	flood.post(20)
	require.Contains(t, w.relay.Do(t, "hosts", "drop-backlog", w.host.Name, "--yes"), "through seq 21")
	w.restart(func() { slow.post(3) })
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	slow.require(commits(3))
	flood.require("commit sync")
}

func TestAQuietHostsLagOutlastsARestart(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "2s")
	a := w.account("quiet")
	a.Now = func() time.Time { return time.Now().Add(-time.Minute) }
	a.post(1)
	a.require("commit")
	w.host.change(func() { w.host.late = 13 * time.Second })
	a.post(1)
	a.require(commits(2))
	time.Sleep(6 * time.Second) // nothing shows when the lag is stored
	w.restart(func() { a.post(1) })
	a.require(commits(3))
}

// The host's clock is fast, and it takes one subscription at a time.
func TestAResetIsSeenAtAHostWhoseLastEventHadExpired(t *testing.T) {
	w := newRelay(t)
	var reset atomic.Bool
	subscribe := oneAtATime(w.host.honest)
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		if r.FormValue("cursor") != "1" || reset.Load() {
			subscribe(out, r)
		} else if conn, _, _, err := ws.UpgradeHTTP(r, out); err == nil {
			defer conn.Close()
			_ = ws.WriteFrame(conn, ws.NewBinaryFrame(event.InfoFrame("OutdatedCursor", "")))
		}
	})
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	a := w.known("quiet")
	a.post(1)
	a.require(commits(2))
	w.relay.AwaitCursor(t, w.host.URL, 2)
	var dials int
	w.restart(func() { w.host.change(func() { dials = w.host.dials }) })
	w.host.awaitDials(t, dials+1)

	// The new stream has overtaken the cursor by the time that the relay connects.
	w.host.change(func() { w.host.stalled, w.host.log = w.host.dials, nil })
	a.Now = func() time.Time { return time.Now().Add(time.Minute) }
	a.post(3)
	reset.Store(true)
	w.host.change(func() { w.host.cut = w.host.stalled })
	a.require(commits(5))
}

func TestAResetIsSeenAtAHostThatTakesTheOldCursorInSilence(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "0")
	a := w.known("quiet")
	a.post(4)
	a.require(commits(5))
	w.host.change(func() { w.host.neverFuture, w.host.stalled, w.host.log = true, w.host.dials, nil })
	a.post(2)
	w.host.change(func() { w.host.cut = w.host.stalled })
	a.require(commits(7))
}

func TestAWorkingStreamIsKeptWhileItsHostRefusesAnother(t *testing.T) {
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			w := newWorld(t)
			gapped, neighbour := w.known("gapped"), w.known("neighbour")
			var refused atomic.Int32
			w.host.replace("subscribeRepos", func(out http.ResponseWriter, _ *http.Request) {
				refused.Add(1)
				out.WriteHeader(status)
			})
			gapped.write()
			gapped.post(1)
			require.Eventually(t, func() bool { return refused.Load() >= 2 }, harness.Patience, 10*time.Millisecond)
			neighbour.post(1)
			neighbour.require(commits(2))
			w.host.replace("subscribeRepos", nil)
			gapped.require("commit sync")
		})
	}
}
