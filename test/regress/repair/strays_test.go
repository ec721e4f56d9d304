//go:build regress

package repair

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func (a account) postAt(h *host) {
	commit := a.Post()
	h.calls.Omit(a.t, commit.Frame(1), a.Export(0))
	h.stream(commit.Frame)
}

// requireOnlyCommits waits for the account's head, and demands that so many commits and no #sync have led to it.
func (a account) requireOnlyCommits(count int) {
	a.t.Helper()
	require.Eventually(a.t, func() bool { return a.feed.History().Head(a.DID).CID == a.Head.Commit.String() }, 3*time.Minute, 100*time.Millisecond)
	require.Empty(a.t, a.feed.History().Of(a.DID, harness.Sync))
	require.Len(a.t, a.feed.History().Of(a.DID, harness.Commit), count)
}

func TestAStrayCommitStaysOutIfItsHostNamesNoHead(t *testing.T) {
	for name, c := range map[string]struct {
		status int
		story  string
	}{
		"it answers":      {0, "commit identity identity"},
		"its calls fail":  {http.StatusBadGateway, "commit identity identity active:desynchronized"},
		"it has no calls": {http.StatusNotFound, "commit identity active:desynchronized identity"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("returns")
			f.keepBusy()
			f.move(a, f.other)
			a.require("commit identity")
			f.host.stream(a.Fork().Post().Frame)
			time.Sleep(time.Second)
			var methods []string
			if c.status != 0 {
				methods = []string{"getRepoStatus", "getLatestCommit", "listRepos", "getRepo", "getBlocks"}
			}
			for _, method := range methods {
				f.host.replace(method, answer(c.status, ""))
			}
			f.move(a, f.host)
			time.Sleep(150 * time.Second)
			a.require(c.story)
			for _, method := range methods {
				f.host.replace(method, nil)
			}
			a.sendStatus("")
			a.post(1)
			a.requireOnlyCommits(2)
		})
	}
}

func TestAStrayCommitNeverGoesOutAfterAReturnByWayOfSeveralHosts(t *testing.T) {
	for name, c := range map[string]struct {
		further  int
		readLate bool
	}{"one": {}, "two": {further: 1}, "two, and it is read late": {1, true}, "six, and it is read late": {5, true}} {
		t.Run(name, func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("travels")
			f.move(a, f.other)
			there := a.write()
			f.other.calls.Omit(t, there.Frame(1), a.Export(0))
			f.other.stream(there.Frame)
			a.requireOnlyCommits(2)
			stray := a.Fork().Post()
			if !c.readLate {
				f.host.stream(stray.Frame)
			}
			for range c.further {
				next := newHost(t)
				next.calls.Omit(t, there.Frame(1), a.Export(0))
				f.move(a, next)
				time.Sleep(3 * time.Second)
			}
			time.Sleep(45 * time.Second)
			f.move(a, f.host)
			if time.Sleep(3 * time.Second); c.readLate {
				f.host.stream(stray.Frame)
			}
			time.Sleep(3 * time.Second)
			a.post(1)
			a.requireOnlyCommits(3)
		})
	}
}

// The new host has since imported the repository afresh.
func TestWhatANewHostWroteAndDroppedLongBeforeAMoveNeverGoesOut(t *testing.T) {
	for wrote, before := range map[string]time.Duration{"nothing": time.Minute, "a commit": time.Minute, "a #sync": time.Minute, "a recent commit": 10 * time.Second} {
		t.Run(wrote, func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("moves")
			require.NoError(t, f.relay.RequestCrawl(t.Context(), f.other.Name))
			fork := a.Fork()
			switch stray := fork.Post(); wrote {
			case "a commit", "a recent commit":
				f.other.stream(stray.Frame)
			case "a #sync":
				f.other.stream(fork.SyncFrame)
			}
			time.Sleep(before)
			f.move(a, f.other)
			time.Sleep(5 * time.Second)
			a.postAt(f.other)
			a.requireOnlyCommits(2)
		})
	}
}

func TestCommitsThatWereSetAsideOutlastAHostThatRefusesNewConnections(t *testing.T) {
	for _, refuses := range []time.Duration{0, 45 * time.Second} {
		t.Run(refuses.String(), func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("moves")
			require.NoError(t, f.relay.RequestCrawl(t.Context(), f.other.Name))
			for range 3 {
				a.postAt(f.other)
			}
			time.Sleep(45 * time.Second)
			f.other.replace("subscribeRepos", answer(http.StatusTooManyRequests, ""))
			f.move(a, f.other)
			a.postAt(f.other)
			time.Sleep(refuses)
			f.other.replace("subscribeRepos", nil)
			a.requireOnlyCommits(5)
		})
	}
}

func TestAHostWhoseStreamIsDownIsAnnouncedThoughItsCommitsWereSetAside(t *testing.T) {
	for name, setAside := range map[string]bool{"none were": false, "some were": true} {
		t.Run(name, func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("moves")
			require.NoError(t, f.relay.RequestCrawl(t.Context(), f.other.Name))
			if setAside {
				a.postAt(f.other)
			}
			time.Sleep(45 * time.Second)
			f.other.replace("subscribeRepos", answer(http.StatusBadGateway, ""))
			f.other.change(func() { f.other.cut = f.other.dials })
			f.other.awaitHangUp(t)
			a.postAt(f.other) // only the stream can bring this one
			f.move(a, f.other)
			a.awaitPatiently("commit identity active:desynchronized")
			f.other.replace("subscribeRepos", nil)
			if setAside {
				a.awaitPatiently("commit identity active:desynchronized commit commit active")
			} else {
				a.awaitPatiently("commit identity active:desynchronized commit active")
			}
		})
	}
}

func TestWhatAFormerHostSaidDuringAnAbsenceDoesNotGoOut(t *testing.T) {
	for name, before := range map[string]time.Duration{"long before the return": time.Minute, "just before it": 10 * time.Second, "and it is read late": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFollowed(t, "--sweep-interval", "0")
			a := f.settled("returns")
			f.move(a, f.other)
			if time.Sleep(time.Second); before > 0 {
				f.host.stream(a.Fork().Post().Frame) // so that ingest knows of the move
				time.Sleep(time.Second)
				f.host.stream(a.statusFrame("deactivated"))
			}
			time.Sleep(max(before, 10*time.Second))
			f.move(a, f.host)
			if time.Sleep(10 * time.Second); before == 0 {
				f.host.stream(a.statusFrame("deactivated"))
			}
			time.Sleep(time.Minute)
			a.require("commit identity identity")
		})
	}
}

func TestFirstCommitsGoOutThoughTheHostHasNoCallsIfNothingShowsAMove(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t)
	for _, method := range []string{"getRepoStatus", "getLatestCommit", "listRepos", "getRepo", "getBlocks"} {
		w.host.replace(method, answer(http.StatusNotFound, ""))
	}
	a := w.account("new")
	a.post(2)
	a.requireWithin(2*time.Second, commits(2))
}
