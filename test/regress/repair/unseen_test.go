//go:build regress

package repair

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// misses is an error unless consumers have so many of the account's events of a type, after a repair's time.
func (a account) misses(count int, kind string) error {
	time.Sleep(150 * time.Second)
	if got := len(a.feed.History().Of(a.DID, kind)); got != count {
		return fmt.Errorf("%d of %d %s events have come", got, count, kind)
	}
	return nil
}

func TestASilentResetDuringARestartIsSeenWhereRevsAreCounters(t *testing.T) {
	w := newWorld(t)
	a := w.account("counts")
	a.Now = func() time.Time { return time.Unix(1, 0) }
	post := func(count int) {
		for range count {
			commit := a.write()
			commit.Message.Time = time.Now().UTC().Format("2006-01-02T15:04:05.000Z")
			w.host.stream(commit.Frame)
		}
	}
	post(10)
	a.require(commits(10))
	time.Sleep(time.Minute)
	w.restart(func() { w.host.change(func() { w.host.neverFuture, w.host.log = true, nil }) })
	post(3)
	require.NoError(t, a.misses(13, harness.Commit))
}

func TestAResetWithNoEventAtTheCursorIsSeenOverOneSubscription(t *testing.T) {
	a := newRelayWithOneSubscription(t).goBackPastTheCursor()
	require.NoError(t, a.misses(4, harness.Commit))
}

func TestAPauseInAnOldBacklogPutsNoSyncOff(t *testing.T) {
	a := newWorld(t, "--sweep-interval", "10s").seemingLate()
	a.write()
	testkit.OpenBug(t, "chains/06", a.misses(1, harness.Sync))
}

func TestAHostThatRefusesCursorZeroIsReadThoughItCallsNoCursorFuture(t *testing.T) {
	w := newRelay(t)
	w.host.change(func() { w.host.neverFuture = true })
	w.refuseOldCursors(30_000, frame.Error("OutdatedCursor"))
	a := w.account("new")
	a.post(3)
	w.relay.Do(t, "hosts", "add", w.host.Name)
	require.NoError(t, a.misses(3, harness.Commit))
}

func TestASilentResetIsSeenOverOneSubscription(t *testing.T) {
	w := newRelayWithOneSubscription(t, "--sweep-interval", "10s")
	a := w.known("author")
	a.post(9)
	a.require(commits(10))
	w.relay.AwaitCursor(t, w.host.URL, 10)
	w.restart(func() { w.host.change(func() { w.host.neverFuture, w.host.log = true, nil }) })
	a.post(3)
	require.NoError(t, a.misses(13, harness.Commit))
}

func TestAHostThatRefusesCursorZeroAndCallsNoneFutureIsReadOverOneSubscription(t *testing.T) {
	w := newRelay(t)
	w.refuseOldCursors(30_000, frame.Error("OutdatedCursor"))
	w.host.change(func() {
		w.host.neverFuture, w.host.replaced[".subscribeRepos"] = true, oneAtATime(w.host.replaced[".subscribeRepos"])
	})
	a := w.account("new")
	a.post(3)
	w.relay.Do(t, "hosts", "add", w.host.Name)
	require.NoError(t, a.misses(3, harness.Commit))
}

func TestAResetWithNoEventAtTheCursorIsSeenOverOneBusySubscription(t *testing.T) {
	w := newRelayWithOneSubscription(t)
	a := w.goBackPastTheCursor()
	w.keepBusy()
	testkit.OpenBug(t, "t-core/10", a.misses(4, harness.Commit))
}

func erased(int64) []byte { return frame.Info("Erased") }

// goBackAfter has a host go back to a backup with so many events, and write past the cursor, at which it has none. It returns an account with four commits.
func (w *world) goBackAfter(old int, then func()) account {
	early := w.account("early")
	for range old - 1 {
		w.host.stream(func(seq int64) []byte { return early.AccountFrame(seq, true, "") })
	}
	a := w.known("author")
	w.known("other").post(3)
	w.relay.AwaitCursor(w.t, w.host.URL, int64(old+4))
	then()
	w.host.change(func() { w.host.stalled, w.host.log = w.host.dials, w.host.log[:old+1] })
	a.post(2)
	w.host.stream(erased)
	a.post(1)
	w.host.change(func() { w.host.cut = w.host.stalled })
	return a
}

func TestAResetIsSeenOverOneBusySubscriptionThatHasReplayed(t *testing.T) {
	for name, refuse := range map[string]http.HandlerFunc{
		"503":            answer(http.StatusServiceUnavailable, ""),
		"429":            answer(http.StatusTooManyRequests, ""),
		"an error frame": hangUpAfter(frame.Error("TooManyConnections")),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a := w.goBackAfter(1, func() {
				w.restart(func() {
					w.host.awaitHangUp(t)
					w.host.replace("subscribeRepos", slowToLetGo(300*time.Millisecond, w.host.honest, refuse))
				})
				w.host.awaitDials(t, 2)
				time.Sleep(time.Minute) // in which it repeats its last event
			})
			w.keepBusy()
			require.NoError(t, a.misses(4, harness.Commit))
		})
	}
}

// slowToLetGo takes one subscription, and notices its end late.
func slowToLetGo(late time.Duration, subscribe, refuse http.HandlerFunc) http.HandlerFunc {
	var taken atomic.Bool
	return func(out http.ResponseWriter, r *http.Request) {
		if taken.Swap(true) {
			refuse(out, r)
			return
		}
		subscribe(out, r)
		time.AfterFunc(late, func() { taken.Store(false) })
	}
}

func TestNoSyncOvertakesTheReadingOfANewStream(t *testing.T) {
	const old = 1500
	for name, c := range map[string]struct {
		slowBelow int
		outdated  bool
		upgrade   time.Duration
	}{
		"that is slow":              {slowBelow: 1},
		"that begins with a notice": {slowBelow: 1, outdated: true},
		"or a slow glance":          {slowBelow: old},
		"or a late glance":          {upgrade: 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a := w.goBackAfter(old, func() {
				time.Sleep(time.Minute) // so that the host is not new
				w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
					time.Sleep(c.upgrade)
					if cursor, _ := strconv.Atoi(r.FormValue("cursor")); cursor < c.slowBelow {
						w.host.trickle(out, r, cursor, c.outdated)
					} else {
						w.host.honest(out, r)
					}
				})
			})
			w.keepBusy()
			require.NoError(t, a.misses(4, harness.Commit))
		})
	}
}

func TestAGapIsMendedAfterAResetThatFollowsAnOwedGlance(t *testing.T) {
	w := newRelayWithOneSubscription(t)
	w.host.change(func() { w.host.log = append(w.host.log, make([]logged, 100_000)...) })
	a := w.known("gap")
	w.host.change(func() { w.host.expired, w.host.cut = len(w.host.log), w.host.dials })
	w.host.awaitDials(t, 2)
	a.post(1)
	a.require(commits(2))
	w.host.change(func() { w.host.stalled = w.host.dials })
	a.post(1)
	time.Sleep(2 * model.StreamPatience)
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	require.NoError(t, a.misses(3, harness.Commit))

	w.host.change(func() { w.host.log, w.host.expired, w.host.cut = nil, 0, w.host.dials })
	a.write()
	w.keepBusy()
	a.post(2)
	a.require(commits(3) + "sync commit")
}

// trickle sends the log as it stands, at 50 events a second, and hangs up.
func (h *host) trickle(out http.ResponseWriter, r *http.Request, cursor int, outdated bool) {
	conn, _, _, err := ws.UpgradeHTTP(r, out)
	if err != nil {
		return
	}
	defer conn.Close()
	if outdated {
		err = ws.WriteFrame(conn, ws.NewBinaryFrame(frame.Info("OutdatedCursor")))
	}
	var log []logged
	h.change(func() { log = h.log })
	for i := cursor; i < len(log) && err == nil; i++ {
		time.Sleep(20 * time.Millisecond)
		err = ws.WriteFrame(conn, ws.NewBinaryFrame(log[i].frame))
	}
}

func TestAGapEndsNoSubscriptionOfAHostThatReplaysNothing(t *testing.T) {
	w := newRelayThatReplaysNothing(t)
	a := w.known("gap")
	w.relay.AwaitCursor(t, w.host.URL, 1)
	w.restart(func() { w.host.awaitHangUp(t) })
	w.host.awaitDials(t, 2)
	w.keepBusy()
	a.write()
	a.post(1)
	a.require("commit sync")
	time.Sleep(150 * time.Second)
	w.host.change(func() { require.Equal(t, 2, w.host.dials) })
}

func newRelayThatReplaysNothing(t *testing.T) *world {
	w := newRelay(t)
	w.host.replace("subscribeRepos", oneAtATime(func(out http.ResponseWriter, r *http.Request) {
		r.URL.RawQuery, r.Form = "", nil
		w.host.honest(out, r)
	}))
	w.relay.Do(t, "hosts", "add", w.host.Name)
	w.host.awaitDials(t, 1)
	return w
}

func TestTheOnlySubscriptionOfAHostThatReplaysNothingIsKept(t *testing.T) {
	w := newRelayThatReplaysNothing(t)
	a := w.account("slow clock")
	a.Now = func() time.Time { return time.Now().Add(-time.Minute) }
	a.post(1)
	w.relay.AwaitCursor(t, w.host.URL, 1)
	w.restart(func() { w.host.awaitHangUp(t) })
	w.host.awaitDials(t, 2)
	for range 100 {
		a.post(1)
		time.Sleep(100 * time.Millisecond)
	}
	a.require(commits(101))
}

// resetBehindAWrongDate has one commit dated ahead before a silent reset during a restart. It returns an account with nine commits.
func (w *world) resetBehindAWrongDate() account {
	a := w.readPastAWrongDate()
	w.restart(w.resetSilently)
	return a
}

func (w *world) resetSilently() {
	w.host.change(func() { w.host.neverFuture, w.host.log, w.host.cut = true, nil, w.host.dials })
}

func (w *world) readPastAWrongDate() account {
	a, ahead := w.known("author"), w.account("ahead")
	ahead.Now = func() time.Time { return time.Now().Add(4 * time.Minute) }
	ahead.post(1)
	a.post(8)
	a.require(commits(9))
	var last int64
	w.host.change(func() { last = int64(len(w.host.log)) })
	w.relay.AwaitCursor(w.t, w.host.URL, last)
	return a
}

func (a account) postsUnseen(before int) error {
	a.post(3)
	return a.misses(before+3, harness.Commit)
}

func TestACommitThatWasDatedAheadHidesNoResetDuringARestart(t *testing.T) {
	t.Run("a known account writes", func(t *testing.T) {
		require.NoError(t, newWorld(t).resetBehindAWrongDate().postsUnseen(9))
	})
	t.Run("a new account writes", func(t *testing.T) {
		require.NoError(t, newWorld(t).resetBehindAWrongDate().account("new").postsUnseen(0))
	})
}

func TestACommitThatWasDatedAheadHidesNoResetAfterADroppedBacklog(t *testing.T) {
	reset := func(t *testing.T) account {
		w := newWorld(t)
		w.flood()
		w.mustDrop("21")
		w.relay.Do(t, "hosts", "unban", w.host.Name)
		return w.resetBehindAWrongDate()
	}
	t.Run("a known account writes", func(t *testing.T) { require.NoError(t, reset(t).postsUnseen(9)) })
	t.Run("a new account writes", func(t *testing.T) {
		testkit.OpenBug(t, "known/04", reset(t).account("new").postsUnseen(0))
	})
}

// newRelayAtAStrictHost has one that refuses cursor 0, calls none future, and asks a second subscription to wait. Live says that the last one it took has no cursor.
func newRelayAtAStrictHost(t *testing.T, retryAfter string, live *atomic.Bool) *world {
	w := newRelay(t)
	w.refuseOldCursors(30_000, frame.Error("OutdatedCursor"))
	var strict http.HandlerFunc
	w.host.change(func() { w.host.neverFuture, strict = true, w.host.replaced[".subscribeRepos"] })
	lone := oneAtATime(func(out http.ResponseWriter, r *http.Request) {
		live.Store(r.URL.RawQuery == "")
		strict(out, r)
	})
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		out.Header().Set("Retry-After", retryAfter)
		lone(out, r)
	})
	return w
}

func TestAHostThatRefusesCursorZeroIsReadThoughItAsksASecondSubscriptionToWait(t *testing.T) {
	read := func(t *testing.T, seconds string) error {
		w := newRelayAtAStrictHost(t, seconds, new(atomic.Bool))
		a := w.account("new")
		a.post(3)
		w.relay.Do(t, "hosts", "add", w.host.Name)
		return a.misses(3, harness.Commit)
	}
	t.Run("a second", func(t *testing.T) { require.NoError(t, read(t, "1")) })
	t.Run("30 s", func(t *testing.T) { testkit.OpenBug(t, "chains/11", read(t, "30")) })
}

func TestALongRetryAfterLeavesNoLiveConnectionUnread(t *testing.T) {
	harness.NeedsSimulation(t)
	var live atomic.Bool
	w := newRelayAtAStrictHost(t, "30", &live)
	w.relay.Do(t, "hosts", "add", w.host.Name)
	require.Eventually(t, func() (open bool) {
		w.host.change(func() { open = live.Load() && w.host.open == 1 })
		return open
	}, 10*harness.Patience, 100*time.Millisecond)
	began := time.Now()
	w.known("live")
	require.Less(t, time.Since(began), 10*time.Second)
}

func TestNoSyncOvertakesTheReadingOfANewStreamAfterARestart(t *testing.T) {
	const old = 6000
	w := newWorld(t)
	var reading atomic.Bool
	a := w.goBackAfter(old, func() {
		w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
			if cursor, _ := strconv.Atoi(r.FormValue("cursor")); cursor < old/2 {
				reading.Store(true)
				w.host.trickle(out, r, cursor, false)
			} else {
				w.host.honest(out, r)
			}
		})
	})
	require.Eventually(t, reading.Load, harness.Patience, 100*time.Millisecond)
	w.restart(func() {})
	testkit.OpenBug(t, "a restart in a new stream", a.misses(4, harness.Commit))
}

func TestACommitThatWasDatedAheadHidesNoResetFromItsReader(t *testing.T) {
	w := newWorld(t)
	w.readPastAWrongDate()
	time.Sleep(time.Second) // dates have whole milliseconds
	w.resetSilently()
	require.NoError(t, w.account("new").postsUnseen(0))
}

func TestAHostThatRefusesCursorZeroIsReadThoughItIsSlowToLetGo(t *testing.T) {
	for _, late := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(late.String(), func(t *testing.T) {
			w := newRelay(t)
			w.refuseOldCursors(30_000, frame.Error("OutdatedCursor"))
			w.host.change(func() {
				w.host.neverFuture = true
				w.host.replaced[".subscribeRepos"] = slowToLetGo(late, w.host.replaced[".subscribeRepos"], answer(http.StatusServiceUnavailable, ""))
			})
			a := w.account("new")
			a.post(3)
			w.relay.Do(t, "hosts", "add", w.host.Name)
			require.NoError(t, a.misses(3, harness.Commit))
		})
	}
}
