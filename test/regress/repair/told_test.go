//go:build regress

package repair

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAHostsSyncKeepsTheCommitsBehindAGap(t *testing.T) {
	w := newWorld(t)
	a := w.known("gap")
	a.write()
	a.post(5)
	a.write()
	w.host.stream(a.SyncFrame)
	a.require("commit sync" + commits(4) + "sync")
}

func TestAFastClockHidesNoStrayCommit(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("returns")
	f.move(a, f.other)
	fork := a.Fork()
	fork.Now = func() time.Time { return time.Now().Add(2 * time.Minute) }
	stray := fork.Post()
	a.require("commit identity")
	f.move(a, f.host)
	a.require("commit identity identity")
	f.host.stream(stray.Frame)
	f.relay.AwaitCursor(t, f.host.URL, 2)
	a.post(1)
	a.require("commit identity identity commit")
	require.Equal(t, a.Head.Rev.String(), f.feed.History().Of(a.DID).Last().Rev)
}

func TestCommitsFromBeforeADepartureOutlastTheReturn(t *testing.T) {
	for name, then := range map[string]func(account){
		"and a #sync":        func(a account) { a.host.stream(a.SyncFrame) },
		"and a deactivation": func(a account) { a.sendStatus("deactivated"); a.sendStatus("") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("returns")
			f.restart(func() {
				a.post(3)
				for _, to := range []*host{f.other, f.host} {
					time.Sleep(50 * time.Millisecond)
					f.move(a, to)
				}
				then(a)
			})
			history := f.feed.AwaitHead(t, a.DID, a.Head.Commit.String())
			require.Len(t, history.Of(a.DID, harness.Commit), 4)
		})
	}
}

// awaitPatiently is require for what may take the two minutes that repair is promised.
func (a account) awaitPatiently(story string) {
	a.t.Helper()
	arrived := func() bool { return len(a.feed.History().Of(a.DID)) >= len(strings.Fields(story)) }
	require.Eventually(a.t, arrived, 2*time.Minute+harness.Patience/3, 100*time.Millisecond, story)
	a.require(story)
}

func TestAGapIsMendedHoweverTheCallsFail(t *testing.T) {
	page := answer(http.StatusOK, "<html>")
	t.Run("a proxy answers every call with a page", func(t *testing.T) {
		w := newWorld(t)
		a := w.known("gap")
		w.keepBusy()
		for _, method := range []string{"getRepoStatus", "getLatestCommit", "listRepos", "getRepo", "getBlocks"} {
			w.host.replace(method, page)
		}
		a.write()
		a.post(3)
		a.awaitPatiently("commit sync commit commit")
	})
	for name, after := range map[string]int{"every export lacks a block": 3, "and the lost commit is the last": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "--sweep-interval", "2s")
			a := w.known("gap")
			w.keepBusy()
			w.host.change(func() { // so that the host is never seen whole
				a.write()
				blocks := a.Blocks(0)
				w.host.replaced[".getRepo"] = answer(http.StatusOK, string(atptest.CAR(a.Head.Commit, blocks[1:]...)))
			})
			if a.post(after); after > 0 {
				w.host.replace("getRepo", answer(http.StatusOK, string(atptest.CAR(a.Head.Commit, a.Blocks(0)[1:]...))))
			}
			w.host.replace("getBlocks", answer(http.StatusOK, string(atptest.CAR(a.Head.Commit, a.CommitBlock))))
			a.awaitPatiently("commit sync" + commits(max(after-1, 0)))
		})
	}
}

func TestAHalfDeletedAccountStaysDeleted(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "2s")
	a := w.known("deleted")
	w.keepBusy()
	for _, method := range []string{"getRepoStatus", "getLatestCommit"} {
		w.host.replace(method, answer(http.StatusBadRequest, `{"error":"NotFound"}`))
	}
	w.host.stream(a.statusFrame("deleted"))
	time.Sleep(2 * time.Minute) // twice the time for which a list must stand
	a.require("commit inactive:deleted")
}

func TestALostTakedownIsFoundInTheListAlone(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "5s")
	a := w.known("down")
	w.keepBusy()
	w.host.replace("getRepoStatus", http.NotFound)
	w.host.replace("getLatestCommit", answer(http.StatusOK, fmt.Sprintf(`{"cid":%q,"rev":%q}`, a.Head.Commit, a.Head.Rev)))
	a.setStatus("takendown")
	time.Sleep(30 * time.Second)
	a.require("commit") // the list may be cached
	a.awaitPatiently("commit inactive:takendown")
}

func TestAHostWhoseStreamIsDownIsAnnouncedAndLosesNothing(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "5s")
	a := w.known("offline")
	w.host.replace("subscribeRepos", answer(http.StatusBadGateway, ""))
	w.host.change(func() { w.host.cut = w.host.dials })
	w.host.awaitHangUp(t)
	a.post(3)
	a.awaitPatiently("commit active:desynchronized")
	w.host.replace("subscribeRepos", nil)
	a.awaitPatiently("commit active:desynchronized" + commits(3) + "active")
}

func TestAGapIsMendedWhileItsHostSendsOnlyNotices(t *testing.T) {
	w := newWorld(t)
	a, other := w.known("gap"), w.account("renamed")
	a.write()
	a.post(2)
	for deadline := time.Now().Add(2 * time.Minute); len(a.feed.History().Of(a.DID)) < 3; time.Sleep(time.Second) {
		require.Less(t, time.Now(), deadline)
		w.host.stream(func(seq int64) []byte { return other.IdentityFrame(seq, "") })
	}
	a.require("commit sync commit")
}

func TestANewReaderOfAQuietHostWaitsOnceForItsLostCommit(t *testing.T) {
	w := newWorld(t)
	a := w.known("quiet")
	a.post(1)
	a.require(commits(2))
	time.Sleep(5 * time.Second) // for the first sweep
	w.restart(func() {
		a.post(1)
		w.host.change(func() { w.host.expired, w.host.saysOutdated = 3, true })
	})
	began := time.Now()
	a.require("commit commit sync")
	t.Log("waited", time.Since(began))
	if harness.Simulated() {
		require.Less(t, time.Since(began), 40*time.Second)
	}
}

func TestAResetIsComparedAgainAfterARestartIfTheDirectoryGaveNoAnswer(t *testing.T) {
	for name, down := range map[string]bool{"it answered": false, "it did not": true} {
		t.Run(name, func(t *testing.T) {
			f := newFollowed(t, "--sweep-interval", "0")
			known := f.settled("known")
			known.post(2)
			known.require(commits(3))
			a := f.account("new")
			a.write()
			f.noLookups.Store(down)
			f.host.change(func() { f.host.log, f.host.cut = nil, f.host.dials })
			time.Sleep(2 * time.Minute)
			f.restart(func() { f.noLookups.Store(false) })
			a.awaitPatiently("sync")
		})
	}
}
