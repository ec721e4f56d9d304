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
	testkit.OpenBug(t, "pause in an old backlog", a.misses(1, harness.Sync))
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
	require.NoError(t, a.misses(4, harness.Commit))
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
		"whose overlap is slow":     {slowBelow: old},
		"that opens late":           {upgrade: 4 * time.Second},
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

func TestAGapIsMendedAfterAResetThatFollowsAnUnrepeatedEvent(t *testing.T) {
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
		require.NoError(t, reset(t).account("new").postsUnseen(0))
	})
}

// newRelayAtAStrictHost has one that refuses cursor 0, calls none future, and asks a second subscription to wait.
func newRelayAtAStrictHost(t *testing.T, retryAfter string) *world {
	w := newRelay(t)
	w.refuseOldCursors(30_000, frame.Error("OutdatedCursor"))
	var strict http.HandlerFunc
	w.host.change(func() { w.host.neverFuture, strict = true, w.host.replaced[".subscribeRepos"] })
	lone := oneAtATime(strict)
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		out.Header().Set("Retry-After", retryAfter)
		lone(out, r)
	})
	return w
}

func TestAHostThatRefusesCursorZeroIsReadThoughItAsksASecondSubscriptionToWait(t *testing.T) {
	read := func(t *testing.T, seconds string) error {
		w := newRelayAtAStrictHost(t, seconds)
		a := w.account("new")
		a.post(3)
		w.relay.Do(t, "hosts", "add", w.host.Name)
		return a.misses(3, harness.Commit)
	}
	t.Run("a second", func(t *testing.T) { require.NoError(t, read(t, "1")) })
	t.Run("30 s", func(t *testing.T) { require.NoError(t, read(t, "30")) })
}

func TestALongRetryAfterLetsNoEventExpireUnread(t *testing.T) {
	require.Equal(t, 150, readAShortWindow(t, 0))
}

// The host's first refusal costs its pause of 30 s, and with the search that is a little longer than it keeps an event.
func TestAHostThatIsSlowToLetGoIsReadBeforeMuchOfItsWindowExpires(t *testing.T) {
	require.GreaterOrEqual(t, readAShortWindow(t, 300*time.Millisecond), 138)
}

// readAShortWindow returns how many of 150 commits come from a host that refuses cursor 0, calls none future, takes one
// subscription, and keeps its events for 30 s.
func readAShortWindow(t *testing.T, letsGo time.Duration) int {
	harness.NeedsSimulation(t)
	const first, kept, count = 30_000, 30, 150
	w := newRelay(t)
	var expired atomic.Int64
	expired.Store(first)
	w.host.change(func() { w.host.log, w.host.expired, w.host.neverFuture = make([]logged, first), first, true })
	lone := oneAtATime(func(out http.ResponseWriter, r *http.Request) {
		cursor, err := strconv.ParseInt(r.FormValue("cursor"), 10, 64)
		if err == nil && cursor < expired.Load() {
			hangUpAfter(frame.Error("OutdatedCursor"))(out, r)
		} else {
			w.host.honest(out, r)
			time.Sleep(letsGo)
		}
	})
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		out.Header().Set("Retry-After", "30")
		lone(out, r)
	})
	a := w.account("busy")
	w.relay.Do(t, "hosts", "add", w.host.Name)
	for i := range count {
		a.post(1)
		expired.Store(first + int64(max(0, i-kept)))
		time.Sleep(time.Second)
	}
	time.Sleep(10 * time.Second)
	history := w.feed.History()
	require.NoError(t, history.Check())
	require.Equal(t, a.Head.Commit.String(), history.Head(a.DID).CID)
	return len(history.Of(a.DID, harness.Commit))
}

// A new account writes twice below the old cursor, and once above it.
func TestANewAccountLosesNoCommitBelowTheCursor(t *testing.T) {
	for name, start := range map[string]func(*testing.T, ...string) *world{
		"one subscription": newRelayWithOneSubscription, "any number": newWorld,
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.known("author")
			w.known("other").post(3)
			w.relay.AwaitCursor(t, w.host.URL, 5)
			time.Sleep(time.Minute) // for the first sweep
			a := w.account("new")
			w.host.change(func() { w.host.stalled, w.host.log = w.host.dials, w.host.log[:2] })
			a.post(2)
			w.host.stream(erased)
			a.post(1)
			w.host.change(func() { w.host.cut = w.host.stalled })
			w.keepBusy()
			a.require(commits(3))
		})
	}
}

func TestAResetIsSeenThoughItsWholeOverlapIsErased(t *testing.T) {
	t.Run("any number of subscriptions", func(t *testing.T) { newWorld(t).resetBehindAHole().require(commits(3)) })
	t.Run("one subscription", func(t *testing.T) {
		testkit.OpenBug(t, "unseen stream reset", newRelayWithOneSubscription(t).resetBehindAHole().misses(3, harness.Commit))
	})
}

func TestAResetIsSeenThoughItHasTheSameNoticeAtTheCursor(t *testing.T) {
	w := newWorld(t)
	old, a := w.known("old"), w.account("new")
	w.fillTheOverlap(func() { w.host.stream(old.statusFrame("")) })
	w.restart(func() {
		w.host.change(func() { w.host.log = nil })
		a.post(1)
		for range 7 {
			w.host.stream(old.statusFrame(""))
		}
		a.post(1)
	})
	testkit.OpenBug(t, "unseen stream reset", a.misses(2, harness.Commit))
}

// fillTheOverlap has the seqs 2 to 8 sent, each in a batch of its own, so that no mark lies before the overlap.
func (w *world) fillTheOverlap(send func()) {
	for seq := int64(2); seq <= 8; seq++ {
		send()
		w.relay.AwaitCursor(w.t, w.host.URL, seq)
	}
}

// resetBehindAHole returns a new account with two commits before the overlap, which is erased, and one after it.
func (w *world) resetBehindAHole() account {
	other := w.known("other")
	w.fillTheOverlap(func() { other.post(1) })
	a := w.account("new")
	w.restart(func() {
		w.host.change(func() { w.host.log = nil })
		a.post(2)
		w.host.change(func() { w.host.log = append(w.host.log, make([]logged, 6)...) })
		a.post(1)
	})
	return a
}

func TestAStrictHostThatIsSlowToLetGoIsReadThoughItsOverlapHasExpired(t *testing.T) {
	w := newWorld(t)
	a := w.known("author")
	a.post(9)
	w.relay.AwaitCursor(t, w.host.URL, 10)
	w.restart(func() {
		a.post(1)
		w.host.replace("subscribeRepos", slowToLetGo(300*time.Millisecond, func(out http.ResponseWriter, r *http.Request) {
			if cursor, _ := strconv.Atoi(r.FormValue("cursor")); cursor < 10 {
				hangUpAfter(frame.Error("OutdatedCursor"))(out, r)
			} else {
				w.host.honest(out, r)
			}
		}, answer(http.StatusServiceUnavailable, "")))
	})
	a.require(commits(11))
}

func TestAHostThatIsSlowToBeginAReplayLosesNoCommit(t *testing.T) {
	for name, kept := range map[string]int{"in the same stream": 10, "in a new one": 0} {
		t.Run(name, func(t *testing.T) {
			harness.NeedsSimulation(t)
			w := newWorld(t, "--sweep-interval", "2s")
			a := w.known("author")
			a.post(9)
			w.relay.AwaitCursor(t, w.host.URL, 10)
			w.restart(func() {
				w.host.change(func() { w.host.log = w.host.log[:kept] })
				a.post(3)
				w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
					var dial int
					w.host.change(func() { dial, w.host.stalled = w.host.dials+1, w.host.dials+1 })
					begin := time.AfterFunc(45*time.Second, func() { w.host.change(func() { w.host.stalled = min(w.host.stalled, dial-1) }) })
					defer begin.Stop()
					w.host.honest(out, r)
				})
			})
			require.NoError(t, a.misses(13, harness.Commit))
		})
	}
}

func TestAShortNewStreamIsSeenBelowADroppedBacklog(t *testing.T) {
	w := newRelay(t)
	w.host.change(func() { w.host.log = make([]logged, 1000) })
	w.relay.Do(t, "hosts", "add", w.host.Name)
	w.flood()
	w.mustDrop("1021")
	w.resetSilently()
	a := w.account("new")
	a.post(3)
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	a.require(commits(3))
}

func TestNeitherASilenceNorAnErasureBringsADroppedBacklogBack(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "0")
	w.known("first")
	w.relay.Do(t, "hosts", "ban", w.host.Name)
	w.host.awaitHangUp(t)
	spam := w.account("spam")
	for range 20 {
		w.host.stream(spam.Post().Frame)
	}
	w.mustDrop("21")
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	w.known("deleted").post(4)
	w.relay.AwaitCursor(t, w.host.URL, 26)
	w.restart(func() { w.host.change(func() { clear(w.host.log[20:]) }) })
	time.Sleep(3 * time.Minute)
	w.known("later")
	require.Empty(t, w.feed.History().Of(spam.DID))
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
	require.NoError(t, a.misses(4, harness.Commit))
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
