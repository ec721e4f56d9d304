//go:build regress

package repair

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestTheOnlySubscriptionOfAHostThatReplaysNothingIsKept(t *testing.T) {
	w := newRelay(t)
	w.host.replace("subscribeRepos", oneAtATime(func(out http.ResponseWriter, r *http.Request) {
		r.URL.RawQuery, r.Form = "", nil
		w.host.honest(out, r)
	}))
	w.relay.Do(t, "hosts", "add", w.host.Name)
	w.host.awaitDials(t, 1)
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

// missesAResetBehindAWrongDate has one commit dated ahead before a silent reset during a restart.
func (w *world) missesAResetBehindAWrongDate(first func()) error {
	a, ahead := w.known("author"), w.account("ahead")
	first()
	ahead.Now = func() time.Time { return time.Now().Add(4 * time.Minute) }
	ahead.post(1)
	a.post(8)
	a.require(commits(9))
	var last int64
	w.host.change(func() { last = int64(len(w.host.log)) })
	w.relay.AwaitCursor(w.t, w.host.URL, last)
	w.restart(func() { w.host.change(func() { w.host.neverFuture, w.host.log = true, nil }) })
	a.post(3)
	return a.misses(12, harness.Commit)
}

func TestACommitThatWasDatedAheadHidesNoResetDuringARestart(t *testing.T) {
	require.NoError(t, newWorld(t).missesAResetBehindAWrongDate(func() {}))
}

func TestACommitThatWasDatedAheadHidesNoResetAfterADroppedBacklog(t *testing.T) {
	w := newWorld(t)
	drop := func() {
		w.relay.Do(t, "hosts", "ban", w.host.Name)
		w.host.awaitHangUp(t)
		w.account("spam").post(1)
		w.relay.Do(t, "hosts", "drop-backlog", "--yes", w.host.Name)
		w.relay.Do(t, "hosts", "unban", w.host.Name)
	}
	testkit.OpenBug(t, "known/04", w.missesAResetBehindAWrongDate(drop))
}

func TestAHostThatRefusesCursorZeroIsReadThoughItAsksASecondSubscriptionToWait(t *testing.T) {
	w := newRelay(t)
	w.refuseOldCursors(30_000, frame.Error("OutdatedCursor"))
	var lone http.HandlerFunc
	w.host.change(func() { w.host.neverFuture, lone = true, oneAtATime(w.host.replaced[".subscribeRepos"]) })
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		out.Header().Set("Retry-After", "30")
		lone(out, r)
	})
	a := w.account("new")
	a.post(3)
	w.relay.Do(t, "hosts", "add", w.host.Name)
	testkit.OpenBug(t, "chains/11", a.misses(3, harness.Commit))
}
