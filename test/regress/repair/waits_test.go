//go:build regress

package repair

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// requireWithin is require for a story that must be over after a time.
func (a account) requireWithin(limit time.Duration, story string) {
	a.t.Helper()
	for end := time.Now().Add(limit); len(a.feed.History().Of(a.DID)) < len(strings.Fields(story)); time.Sleep(time.Second) {
		require.True(a.t, time.Now().Before(end), "%q has not come in %v: %v", story, limit, a.feed.History().Of(a.DID))
	}
	a.require(story)
}

// site serves a did:web's document, which names a host. With none it gives 502.
type site struct{ names atomic.Pointer[host] }

func (w *world) webAccount(name string) (account, *site) {
	a, s := account{atptest.NewAccount(name), w}, new(site)
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, _ *http.Request) {
		if h := s.names.Load(); h != nil {
			_, _ = out.Write(a.Document(h.URL))
		} else {
			out.WriteHeader(http.StatusBadGateway)
		}
	}))
	w.t.Cleanup(server.Close)
	a.DID = strings.Replace(server.URL, "http://127.0.0.1:", "did:web:localhost%3A", 1)
	s.names.Store(w.host)
	a.post(1)
	return a, s
}

func TestAHeadThatDoesNotVerifyIsToldAsDesynchronized(t *testing.T) {
	for name, spoil := range map[string]func(account){
		"an old key": func(a account) {
			a.write()
			a.RotateKey()
			a.directory.Publish(a.DID, a.Document(a.host.URL))
		},
		"a rev in the future": func(a account) {
			early := account{a.Fork(), a.world}
			early.Now = func() time.Time { return time.Now().Add(time.Hour) }
			early.write()
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newWorld(t, "--sweep-interval", "10s").known("behind")
			spoil(a)
			a.requireWithin(140*time.Second, "commit "+strings.Repeat("identity ", strings.Count(name, "key"))+"active:desynchronized")
		})
	}
}

// seemingLate returns an account whose two old commits have come with a pause between them.
func (w *world) seemingLate() account {
	a := w.account("old")
	for _, age := range []time.Duration{4 * time.Hour, 3 * time.Hour} {
		a.Now = func() time.Time { return time.Now().Add(-age) }
		a.post(1)
		time.Sleep(3 * time.Second)
	}
	a.Now = time.Now
	return a
}

func TestAWaitForAStreamThatSeemsLateIsToldAsDesynchronized(t *testing.T) {
	for name, lose := range map[string]func(account){"a commit": func(a account) { a.write() }, "a status": func(a account) { a.setStatus("deactivated") }} {
		t.Run(name, func(t *testing.T) {
			a := newWorld(t, "--sweep-interval", "10s").seemingLate()
			a.account("neighbour").write()
			lose(a)
			a.requireWithin(140*time.Second, "commit commit active:desynchronized")
		})
	}
}

func TestOneBrokenAccountHidesNoOtherBehindAStreamThatIsDown(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "10s")
	broken, a := w.known("one"), w.known("other")
	if a.DID < broken.DID {
		broken, a = a, broken
	}
	w.host.replace("getRepoStatus", func(out http.ResponseWriter, r *http.Request) {
		if r.FormValue("did") == broken.DID {
			out.WriteHeader(http.StatusInternalServerError)
		} else {
			w.host.honest(out, r)
		}
	})
	w.host.replace("subscribeRepos", answer(http.StatusBadGateway, ""))
	w.host.change(func() { w.host.cut = w.host.dials })
	a.write()
	a.requireWithin(2*time.Minute, "commit active:desynchronized")
}

func TestAGapIsMendedInTwoMinutesThoughEveryCallFails(t *testing.T) {
	for name, retryAfter := range map[string]string{"plainly": "", "asking for a pause": "600"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "--sweep-interval", "10s")
			a := w.known("gap")
			for _, method := range []string{"getRepoStatus", "getLatestCommit", "listRepos", "getRepo", "getBlocks"} {
				w.host.replace(method, func(out http.ResponseWriter, _ *http.Request) {
					out.Header().Set("Retry-After", retryAfter)
					out.WriteHeader(http.StatusServiceUnavailable)
				})
			}
			a.write()
			a.post(3)
			a.requireWithin(2*time.Minute, "commit sync commit commit")
		})
	}
}

func TestChecksThatWaitForSitesHoldUpNoOther(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "10s")
	victim, sites := w.known("victim"), map[account]*site{}
	w.keepBusy()
	for i := range 300 {
		a, s := w.webAccount(fmt.Sprint("web", i))
		sites[a] = s
	}
	for a, s := range sites {
		a.require("commit")
		s.names.Store(nil)
		a.post(1)
	}
	time.Sleep(30 * time.Second)
	victim.write()
	victim.post(2)
	victim.requireWithin(2*time.Minute, "commit sync commit")
}

func TestManyLostStatusesShareOneWait(t *testing.T) {
	const count = 1300
	w := newWorld(t)
	var listed []string
	for i := range count {
		a := w.account(fmt.Sprint("leaves", i))
		w.host.stream(a.Post().Frame)
		listed = append(listed, fmt.Sprintf(`{"did":%q,"head":%q,"rev":%q,"active":false,"status":"deactivated"}`, a.DID, a.Head.Commit, a.Head.Rev))
	}
	w.feed.Await(t, "the commits", func(h harness.History) bool { return len(h) == count })
	w.host.replace("listRepos", answer(http.StatusOK, `{"repos":[`+strings.Join(listed, ",")+"]}"))
	w.host.replace("getRepoStatus", answer(http.StatusBadRequest, `{"error":"RepoDeactivated"}`))
	w.host.change(func() { w.host.log, w.host.cut = nil, w.host.dials })
	require.Eventually(t, func() bool { return len(w.feed.History()) == 2*count }, 2*time.Minute, time.Second)
}

func TestAHostIsSweptAtFirstWithNoRegularSweeps(t *testing.T) {
	w := newRelay(t, "--sweep-interval", "0")
	a := w.account("silent")
	a.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	a.write()
	w.relay.Do(t, "hosts", "add", w.host.Name)
	require.Eventually(t, func() bool { return len(w.relay.ListRepos(t)) == 1 }, harness.Patience, time.Second)
}

func TestAWebAccountIsSeenToLeaveADeadHost(t *testing.T) {
	for name, c := range map[string]struct {
		known  bool
		within time.Duration
	}{"for a known one": {true, 30 * time.Second}, "for an unknown one": {false, 2 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			w, other := newWorld(t, "--sweep-interval", "10s"), newHost(t)
			a, s := w.webAccount("moves")
			if a.require("commit"); c.known {
				w.relay.Do(t, "hosts", "add", other.Name)
			}
			for _, method := range []string{"subscribeRepos", "getRepoStatus", "getLatestCommit", "listRepos"} {
				w.host.replace(method, answer(http.StatusBadGateway, ""))
			}
			w.host.change(func() { w.host.cut = w.host.dials })
			other.calls.Omit(t, a.SyncFrame(1), a.Export(0))
			s.names.Store(other)
			a.requireWithin(c.within, "commit identity")
		})
	}
}

func TestRestartsPutNoRepairOff(t *testing.T) {
	w := newWorld(t, "--sweep-interval", "10s")
	a := w.known("lost")
	a.write()
	for range 4 {
		time.Sleep(25 * time.Second)
		w.restart(func() {})
	}
	a.requireWithin(20*time.Second, "commit sync")
}

func TestWithNoChangeFeedAnotherHostsListShowsAMove(t *testing.T) {
	w, other := newWorld(t, "--sweep-interval", "10s"), newHost(t)
	w.relay.Do(t, "hosts", "add", other.Name)
	a := w.known("moves")
	a.sendStatus("deactivated")
	a.require("commit inactive:deactivated")
	w.directory.Publish(a.DID, a.Document(other.URL))
	other.calls.Omit(t, a.Post().Frame(1), a.Export(0))
	a.require("commit inactive:deactivated identity active sync")
}

func TestAWebAccountEndsThoughItsSiteIsGone(t *testing.T) {
	for status, story := range map[string]string{"deleted": "commit inactive:", "takendown": "commit inactive:takendown", "deactivated": "commit active:desynchronized"} {
		t.Run(status, func(t *testing.T) {
			w := newWorld(t, "--sweep-interval", "10s")
			w.known("neighbour")
			a, s := w.webAccount("ends")
			a.require("commit")
			s.names.Store(nil)
			a.sendStatus(status)
			time.Sleep(150 * time.Second)
			a.requireWithin(0, story)
		})
	}
}
