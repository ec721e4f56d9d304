//go:build regress

package repair

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// followed is a world whose directory has a change feed, and a second host.
type followed struct {
	*world
	other           *host
	down, noLookups atomic.Bool

	mu    sync.Mutex
	ops   []string
	moved time.Time // the date of the last
}

func newFollowed(t *testing.T, flags ...string) *followed {
	t.Parallel()
	f := &followed{world: &world{t: t, directory: harness.NewDirectory(t), host: newHost(t), flags: flags}, other: newHost(t)}
	f.directory.NoLogs.Store(true)
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	f.relay = harness.StartRelay(t, server.URL, 1, flags...)[0]
	f.feed = harness.Subscribe(t, f.relay.URL, 0)
	require.NoError(t, f.relay.RequestCrawl(t.Context(), f.host.Name))
	return f
}

func (f *followed) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch after, _ := strconv.Atoi(r.FormValue("after")); {
	case f.down.Load(), f.noLookups.Load() && strings.HasPrefix(r.URL.Path, "/did:"):
		w.WriteHeader(http.StatusServiceUnavailable)
	case r.URL.Path == "/export":
		fmt.Fprint(w, strings.Join(f.ops[min(after, len(f.ops)):], "\n"))
	default:
		http.Redirect(w, r, f.directory.URL+r.URL.Path, http.StatusTemporaryRedirect)
	}
}

func (f *followed) move(a account, to *host) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.directory.Publish(a.DID, a.Document(to.URL))
	f.moved = time.Now()
	f.ops = append(f.ops, fmt.Sprintf(`{"seq":%d,"did":%q,"createdAt":%q,"operation":{"type":"create","signingKey":%q,"service":%q}}`,
		len(f.ops)+1, a.DID, f.moved.Format(time.RFC3339Nano), a.Key, to.URL))
}

// settled returns an account whose first commit has been relayed, and which is also at that commit on the other host.
func (f *followed) settled(name string) account {
	f.move(f.account("first operation"), f.host)
	a := f.account(name)
	first := a.write()
	f.other.calls.Omit(f.t, first.Frame(1), a.Export(0))
	f.host.stream(first.Frame)
	a.require("commit")
	return a
}

func TestAStrayCommitThatIsReadAfterTheMoveBackNeverGoesOut(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("returns")
	f.move(a, f.other)
	stray := a.Fork().Post()
	a.require("commit identity")
	f.move(a, f.host)
	a.require("commit identity identity")
	f.host.stream(stray.Frame)
	f.relay.AwaitCursor(t, f.host.URL, 2)
	a.post(1)
	a.require("commit identity identity commit")
	require.Equal(t, a.Head.Rev.String(), f.feed.History().Of(a.DID).Last().Rev)
}

func TestAStrayCommitNeverGoesOutIfBothMovesAreReadAtOnce(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("returns")
	f.restart(func() {
		f.move(a, f.other)
		f.host.stream(a.Fork().Post().Frame)
		time.Sleep(2 * time.Millisecond) // the directory's times are in milliseconds
		f.move(a, f.host)
		a.post(1)
	})
	a.require("commit identity commit")
	require.Equal(t, a.Head.Rev.String(), f.feed.History().Of(a.DID).Last().Rev)
}

func TestCommitsFromAfterAReturnOutlastAnOutageAndADeactivation(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("returns")
	f.move(a, f.other)
	a.require("commit identity")
	f.restart(func() {
		f.move(a, f.host)
		time.Sleep(time.Millisecond) // on virtual time they would bear the return's own
		a.sendStatus("")
		a.post(5)
		a.sendStatus("deactivated")
	})
	a.require("commit identity active identity inactive:deactivated")
	a.sendStatus("")
	a.require("commit identity active identity inactive:deactivated active" + commits(5))
}

// AC2. Until the account is active again, the relay gets the same in both.
func TestCommitsFromTheMillisecondOfAReturnWaitForTheirHostsWord(t *testing.T) {
	for name, kept := range map[string]int{"valid": 5, "stray": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFollowed(t)
			a := f.settled("returns")
			f.move(a, f.other)
			a.require("commit identity")
			f.restart(func() {
				f.move(a, f.host)
				a.Now = func() time.Time { return f.moved.Truncate(time.Millisecond) }
				a.post(kept)
				stray := a.Fork()
				for range 5 - kept {
					f.host.stream(stray.Post().Frame)
				}
				a.Now = time.Now
				a.sendStatus("deactivated")
			})
			a.require("commit identity identity inactive:deactivated")
			a.sendStatus("")
			time.Sleep(time.Minute)
			a.require("commit identity identity inactive:deactivated active" + commits(kept))
			a.post(1)
			a.require("commit identity identity inactive:deactivated active" + commits(kept+1))
		})
	}
}

func TestConsumersHearThatAnOldHostWasRelayedInAnOutage(t *testing.T) {
	f := newFollowed(t, "--directory-outage=flow")
	a := f.settled("moves")
	there := a.Fork()
	f.down.Store(true)
	f.move(a, f.other)
	a.post(1)
	a.require(commits(2))
	f.down.Store(false)
	a.require(commits(2) + "identity active:desynchronized")
	next := there.Post()
	f.other.calls.Omit(t, next.Frame(1), there.Export(0))
	f.other.stream(next.Frame)
	a.require(commits(2) + "identity active:desynchronized sync active")
}

// X3. After the restart the relay has no frame of them.
func TestCommitsFromLongBeforeAMoveAreReadAgain(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("moves")
	require.NoError(t, f.relay.RequestCrawl(t.Context(), f.other.Name))
	post := func() {
		commit := a.Post()
		f.other.calls.Omit(t, commit.Frame(1), a.Export(0))
		f.other.stream(commit.Frame)
	}
	for range 3 {
		post()
	}
	f.relay.AwaitCursor(t, f.other.URL, 3)
	f.restart(func() {})
	f.move(a, f.other)
	post()
	a.require("commit identity" + commits(4))
}

// K24.
func TestACommitFromJustBeforeAnAccountLeftGoesOutAfterItsReturn(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("returns")
	late := a.write()
	f.move(a, f.other)
	a.require("commit identity")
	f.host.stream(late.Frame)
	f.relay.AwaitCursor(t, f.host.URL, 2)
	f.restart(func() { f.move(a, f.host) })
	a.require("commit identity identity commit")
}

func TestAStrayCommitThatWasSetAsideNeverGoesOut(t *testing.T) {
	f := newFollowed(t)
	a := f.settled("returns")
	f.move(a, f.other)
	a.require("commit identity")
	f.host.stream(a.Fork().Post().Frame, a.statusFrame("deleted"))
	f.relay.AwaitCursor(t, f.host.URL, 3)
	f.restart(func() { f.move(a, f.host) })
	a.require("commit identity identity")
	a.post(1)
	a.require("commit identity identity commit")
	require.Equal(t, a.Head.Rev.String(), f.feed.History().Of(a.DID).Last().Rev)
}

// Seed 13009404. Nothing of the account was read, so the relay has no identity for it when its new host lists it.
func TestAnUnreadAccountThatWroteBeforeItsNewHostWasAddedIsListed(t *testing.T) {
	f := newFollowed(t)
	f.settled("known")
	a := f.account("unread")
	a.write()
	f.move(a, f.other)
	f.other.calls.Omit(t, a.Post().Frame(1), a.Export(0))
	time.Sleep(2 * time.Second)
	require.NoError(t, f.relay.RequestCrawl(t.Context(), f.other.Name))
	require.Eventually(t, func() bool { return f.relay.ListRepos(t)[a.DID].Rev == a.Head.Rev.String() }, harness.Patience, time.Second)
	next := a.Post()
	f.other.calls.Omit(t, next.Frame(1), a.Export(0))
	f.other.stream(next.Frame)
	a.require("commit")
}
