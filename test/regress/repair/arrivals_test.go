//go:build regress

package repair

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// The relay finds the new host only through the move, and reads it from its beginning.
func TestWhatANewHostWroteBeforeAMoveDoesNotGoOut(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"by a right clock": 0, "by a fast one": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("tries twice")
			firstTry := account{a.Fork(), f.world}
			firstTry.Now = func() time.Time { return time.Now().Add(ahead) }
			f.other.stream(firstTry.Post().Frame, firstTry.statusFrame("deleted"))
			time.Sleep(40 * time.Second)
			f.move(a, f.other)
			time.Sleep(time.Minute)
			a.postAt(f.other)
			a.require("commit identity commit")
			a.requireOnlyCommits(2)
		})
	}
}

func TestADeletionJustAfterAMoveGoesOutOnceItsHostLacksTheAccount(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("leaves for good")
	f.move(a, f.other)
	a.require("commit identity")
	f.other.replace("getRepoStatus", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error":"RepoNotFound"}`, http.StatusBadRequest)
	})
	f.other.stream(a.statusFrame("deleted"))
	a.require("commit identity inactive:deleted")
}

func TestAStatusWaitsForTheCommitsOfAStreamThatIsDown(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "10s")
	a := w.known("pauses")
	w.host.replace("subscribeRepos", answer(http.StatusBadGateway, ""))
	w.host.change(func() { w.host.cut = w.host.dials })
	w.host.awaitHangUp(t)
	a.post(3)
	a.sendStatus("deactivated")
	time.Sleep(3 * time.Minute)
	a.require("commit active:desynchronized")
	w.host.replace("subscribeRepos", nil)
	a.requireOnlyCommits(4)
	w.feed.Await(t, "the status", func(h harness.History) bool { return h.Of(a.DID).Last().Status == "deactivated" })
}

// The host's head cannot be followed back through commits that are set aside.
func TestACommitInDoubtOutlastsALossOfItsDocument(t *testing.T) {
	w, other := newWorld(t), newHost(t)
	a := w.known("moves")
	other.replace("getRepoStatus", answer(http.StatusBadGateway, ""))
	w.directory.Publish(a.DID, a.Document(other.URL))
	require.NoError(t, w.relay.RequestCrawl(t.Context(), other.Name))
	a.postAt(other)
	time.Sleep(3 * time.Second)
	w.directory.Publish(a.DID, fmt.Appendf(nil, `{"id":%q}`, a.DID))
	a.postAt(other)
	other.replace("getRepoStatus", nil)
	time.Sleep(2 * time.Minute)
	w.directory.Publish(a.DID, a.Document(other.URL))
	a.requireOnlyCommits(3)
}

// Only the host could tell it from the deletion of a first try, so consumers are not told to purge the account.
func TestADeletionJustAfterAnUnannouncedMoveIsToldThoughItsHostGoes(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("leaves for good")
	f.move(a, f.other)
	a.require("commit identity")
	f.other.replace("getRepoStatus", answer(http.StatusBadGateway, ""))
	f.other.stream(a.statusFrame("deleted"))
	time.Sleep(3 * time.Minute)
	a.require("commit identity inactive:")
}

func TestAnAccountThatWasHiddenGetsItsHostsStatusOnceThatAnswers(t *testing.T) {
	for _, c := range []struct{ streamed, present, then string }{
		{"deleted", "deleted", "inactive:deleted"},
		{"deactivated", "deactivated", "inactive:deactivated"},
		{"deleted", "", "active sync"}, // that of a first try
	} {
		t.Run(c.then, func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("is hidden")
			f.move(a, f.other)
			a.require("commit identity")
			f.other.replace("getRepoStatus", answer(http.StatusBadGateway, ""))
			f.other.calls.Omit(t, a.statusFrame(c.present)(1), nil)
			f.other.stream(a.statusFrame(c.streamed))
			a.awaitPatiently("commit identity inactive:")
			f.other.replace("getRepoStatus", nil)
			a.awaitPatiently("commit identity inactive: " + c.then)
		})
	}
}

func TestAWithheldDeletionHidesNoAccountThatHasWrittenSince(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("tries twice")
	f.move(a, f.other)
	a.require("commit identity")
	for _, method := range []string{"getRepoStatus", "getRepo"} {
		f.other.replace(method, answer(http.StatusBadGateway, ""))
	}
	f.other.stream(a.statusFrame("deleted"))
	a.postAt(f.other)
	time.Sleep(3 * time.Minute)
	a.require("commit identity active:desynchronized")
}

// The export has the records of the valid ones, as it would have a stray's that the user wrote at both hosts.
func TestASyncStandsInForValidCommitsAndStraysBeforeABreak(t *testing.T) {
	for name, then := range map[string]func(account){
		"a #sync": func(a account) { a.host.stream(a.SyncFrame) },
		"a gap":   func(a account) { a.post(1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("returns")
			f.restart(func() {
				a.post(2)
				f.move(a, f.other)
				stray := a.Fork()
				f.host.stream(stray.Commit(stray.NewPosts(2)...).Frame, stray.Post().Frame)
				time.Sleep(time.Second)
				f.move(a, f.host)
				a.write()
				then(a)
			})
			f.feed.AwaitHead(t, a.DID, a.Head.Commit.String())
			a.require("commit identity sync")
		})
	}
}

// The strays create a record and delete it, and so end at the tree of the commit before them.
func TestTheCommitsAfterABreakGoOutAndThoseBeforeItDoNot(t *testing.T) {
	for _, announced := range []bool{false, true} {
		t.Run(fmt.Sprint("announced: ", announced), func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("returns")
			f.restart(func() {
				a.post(6)
				f.move(a, f.other)
				stray := a.Fork()
				post := stray.NewPosts(2)[1]
				f.host.stream(stray.Commit(post).Frame, stray.Commit(atptest.Write{Path: post.Path}).Frame)
				time.Sleep(time.Second)
				f.move(a, f.host)
				if announced {
					a.sendStatus("")
				}
				a.write()
				a.post(3)
			})
			history := f.feed.AwaitHead(t, a.DID, a.Head.Commit.String())
			require.Len(t, history.Of(a.DID, harness.Sync), 1)
			require.Len(t, history.Of(a.DID, harness.Commit), 1+2)
		})
	}
}

func TestASyncStandsInForACommitBeforeAGapAfterAMove(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("moves")
	f.restart(func() {
		time.Sleep(10 * time.Second)
		f.move(a, f.other)
		a.Now = func() time.Time { return time.Now().Add(-3 * time.Second) }
		a.postAt(f.other)
		a.Post()
		a.postAt(f.other)
	})
	f.feed.AwaitHead(t, a.DID, a.Head.Commit.String())
	a.require("commit identity sync")
}

func TestCommitsBehindAGapOutlastARestartAndWhatWouldStrandThem(t *testing.T) {
	for name, then := range map[string]func(*followed, account){
		"a deactivation": func(_ *followed, a account) { a.sendStatus("deactivated") },
		"a move":         func(f *followed, a account) { f.move(a, f.other) },
		"a new key":      func(f *followed, a account) { a.RotateKey(); f.move(a, f.host) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("has a gap")
			f.host.replace("getRepo", answer(http.StatusServiceUnavailable, ""))
			a.write()
			a.post(6)
			time.Sleep(5 * time.Second)
			a.require("commit")
			f.restart(func() { then(f, a) })
			f.feed.Await(t, "the parked commits", func(h harness.History) bool { return len(h.Of(a.DID, harness.Commit)) == 1+5 })
		})
	}
}

func TestAStatusAfterARestartFollowsTheParkedCommitsThoughItsHostsCallsFail(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("has a gap")
	f.host.replace("getRepo", answer(http.StatusBadGateway, ""))
	a.write()
	a.post(3)
	time.Sleep(5 * time.Second)
	a.require("commit")
	f.restart(func() {
		f.host.replace("getRepoStatus", answer(http.StatusBadGateway, ""))
		a.sendStatus("deleted")
	})
	a.require("commit sync commit commit inactive:deleted")
}

func TestAFirstTrysDeletionLeavesTheNewHostItsHour(t *testing.T) {
	// One that is read after the move looks like a later deletion by a slow clock, so it hides the account.
	for readBefore, story := range map[bool]string{true: "commit identity", false: "commit identity inactive:"} {
		t.Run(story, func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("tries twice")
			if readBefore {
				require.NoError(t, f.relay.RequestCrawl(t.Context(), f.other.Name))
			}
			f.other.stream(a.statusFrame("deleted"))
			f.other.replace("getRepoStatus", answer(http.StatusBadRequest, `{"error":"RepoNotFound"}`))
			time.Sleep(15 * time.Second)
			f.move(a, f.other)
			time.Sleep(3 * time.Minute)
			a.require(story)
		})
	}
}

func TestAGapAfterAMoveWaitsOnlyOnceForAnExportThatFails(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("returns")
	f.host.replace("getRepo", answer(http.StatusServiceUnavailable, ""))
	f.restart(func() {
		f.move(a, f.other)
		f.move(a, f.host)
		a.post(1)
		a.write()
		a.post(2)
	})
	a.awaitPatiently("commit identity sync commit")
}

func TestAGapAfterAMoveWaitsOnlyOnceForASlowExport(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("returns")
	f.host.replace("getRepo", func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(40 * time.Second)
		f.host.honest(w, r)
	})
	f.restart(func() {
		f.move(a, f.other)
		f.move(a, f.host)
		time.Sleep(time.Second)
		a.post(1)
		a.write()
		a.post(2)
	})
	time.Sleep(2 * time.Minute)
	require.NotEmpty(t, f.feed.History().Of(a.DID, harness.Sync), "the gap is not mended after two minutes")
}

// The check cannot end, since the head has a former key's signature.
func TestAWithheldPauseHidesNoAccountThatItsHostCallsActive(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("returns")
	f.other.calls.Omit(t, a.Post().Frame(1), a.Export(0))
	a.RotateKey()
	f.move(a, f.other)
	a.require("commit identity")
	f.other.stream(a.statusFrame("deactivated"))
	time.Sleep(5 * time.Minute)
	a.require("commit identity active:desynchronized")
}
