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
	w := newRelay(t, "--sweep-interval", "2s")
	var open atomic.Int32
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		defer open.Add(-1)
		if open.Add(1) > 1 {
			out.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.host.honest(out, r)
	})
	w.relay.Do(t, "hosts", "add", w.host.Name)
	a := w.known("lost")
	a.write()
	a.require("commit sync")
}

func TestAnImportedHostLosesNothingInARestart(t *testing.T) {
	w := newRelay(t)
	earlier, a := w.account("earlier"), w.account("quiet")
	earlier.Now = func() time.Time { return time.Now().Add(-48 * time.Hour) }
	a.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	earlier.post(1)
	list := filepath.Join(t.TempDir(), "hosts.txt")
	require.NoError(t, os.WriteFile(list, []byte(w.host.Name), 0o600))
	w.relay.Do(t, "hosts", "import", list)
	w.host.awaitDials(t, 1)
	time.Sleep(2 * time.Second) // nothing shows when the position is saved
	w.restart(func() { a.post(3) })
	a.require(commits(3))
	require.Empty(t, w.feed.History().Of(earlier.DID))
}

func TestAHostLosesNothingNewAfterItsBacklogIsDropped(t *testing.T) {
	w := newWorld(t)
	a := w.known("quiet")
	w.relay.Do(t, "hosts", "drop-backlog", w.host.Name, "--yes")
	w.host.awaitDials(t, 2)
	time.Sleep(2 * time.Second)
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
	list := filepath.Join(t.TempDir(), "hosts.txt")
	require.NoError(t, os.WriteFile(list, []byte(w.host.Name), 0o600))
	w.relay.Do(t, "hosts", "import", list)
	w.host.awaitDials(t, 1)
	w.host.change(func() { w.host.stalled = 1 })
	time.Sleep(time.Second) // so that the commits are plainly later than the connection
	a.post(3)
	a.require(commits(3))
	require.Empty(t, w.feed.History().Of(earlier.DID))
}

func TestADroppedBacklogGoesByNoClock(t *testing.T) {
	w := newWorld(t)
	flood, slow := w.known("flood"), w.account("slow")
	flood.Now = func() time.Time { return time.Now().Add(time.Minute) }
	slow.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	w.relay.Do(t, "hosts", "ban", w.host.Name)
	flood.post(20)
	w.relay.Do(t, "hosts", "drop-backlog", w.host.Name, "--yes")
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	w.relay.AwaitCursor(t, w.host.URL, 21)
	w.restart(func() { slow.post(3) })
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

func TestAResetIsSeenAtAHostWhoseLastEventHadExpired(t *testing.T) {
	w := newRelay(t)
	var reset atomic.Bool
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		if r.FormValue("cursor") != "1" || reset.Load() {
			w.host.honest(out, r)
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
	a.post(3)
	reset.Store(true)
	w.host.change(func() { w.host.cut = w.host.stalled })
	a.require(commits(5))
}
