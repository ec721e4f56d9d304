//go:build regress

package backfill

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/testkit"
)

// loseStream leaves the host's calls as they are.
func (w *world) loseStream(down func(bool)) {
	down(true)
	for _, method := range []string{"getRepoStatus", "getLatestCommit"} {
		w.on(method, nil)
	}
}

func TestAHostWithNoStreamIsAskedBeforeKeptRowsComeBack(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	for name, restarts := range map[string]bool{"it has just lost it": false, "the relay has restarted since": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAnyWorld(t)
			down, writer, quiet, unchanged := w.outage(), w.old(300, notes), w.old(300, notes), w.old(300, notes)
			w.keepAll()
			w.requireFirstAnswer()
			writer.write(writer.put(notes, 900))
			w.requireSoon()
			w.loseStream(down)
			if restarts {
				w.nodes[0].Stop(t)
				w.nodes[0].Start(t)
			}
			for _, a := range []*account{writer, quiet} {
				a.takeDownAndRestore(func() { a.unseen(remove(notes, 0)) })
			}
			unchanged.takeDownAndRestore(func() {})
			time.Sleep(65 * time.Second)
			require.NoError(t, w.servesDeleted(writer, 0))
			require.NoError(t, w.servesDeleted(quiet, 0))
			require.NoError(t, unchanged.compareLookups(w.nodes[0], notes, 100))

			down(false)
			down(true)
			time.Sleep(2 * time.Minute)
			require.NoError(t, w.servesDeleted(writer, 0), "its answer is forgotten")
			require.NoError(t, w.servesDeleted(quiet, 0), "its answer is forgotten")
		})
	}
}

func TestAPauseThatEndsAsTheStreamBreaksBringsNoDeletedRecordBack(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	w := newAnyWorld(t)
	down, alice := w.outage(), w.old(300, notes)
	w.keepAll()
	w.requireFirstAnswer()
	for _, method := range []string{"getRepo", "getRepoStatus", "getLatestCommit"} {
		w.on(method, refuse)
	}
	alice.deleteWhilePaused()
	time.Sleep(time.Second)
	w.loseStream(down)
	time.Sleep(65 * time.Second)
	require.NoError(t, w.servesDeleted(alice, 0))
}

func TestARecordThatIsDeletedUnseenStaysAwayThoughItsHostIsGone(t *testing.T) {
	w := withDefaults(t)
	down, alice := w.outage(), w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	down(true)
	alice.takeDownAndRestore(func() { alice.unseen(remove(notes, 0)) })
	time.Sleep(65 * time.Second)
	testkit.OpenBug(t, "deleted while paused", w.servesDeleted(alice, 0))
}

// The host is down, and its proxy answers every request in one of the usual ways.
func TestTakedownsAreUndoneHoweverADownHostFails(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	for name, c := range map[string]struct {
		accounts int
		proxy    http.HandlerFunc
	}{
		"502 at once": {60, refuse},
		"503 with Retry-After": {1, func(answer http.ResponseWriter, _ *http.Request) {
			answer.Header().Set("Retry-After", "3600")
			answer.WriteHeader(http.StatusServiceUnavailable)
		}},
		"nothing": {200, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }},
		"504 after 15 s": {60, func(answer http.ResponseWriter, _ *http.Request) {
			time.Sleep(15 * time.Second)
			answer.WriteHeader(http.StatusGatewayTimeout)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAnyWorld(t)
			down := w.outage()
			for range c.accounts {
				w.old(3, notes)
			}
			w.keepAll()
			w.requireFirstAnswer()
			down(true)
			for _, method := range []string{"subscribeRepos", "getRepo", "getRepoStatus", "getLatestCommit", "listRepos", "describeRepo"} {
				w.on(method, c.proxy)
			}
			for _, a := range w.accounts {
				a.takeDownAndRestore(func() {})
			}
			began := time.Now()
			for time.Sleep(promised); w.compare(w.nodes[0]) != nil && time.Since(began) < 3*time.Minute; {
				time.Sleep(time.Second)
			}
			require.NoError(t, w.compare(w.nodes[0]))
			require.Less(t, time.Since(began), 90*time.Second)
		})
	}
}

// Only the stream is down. The calls about one account hang, and all others are answered at once.
func TestCallsThatHangForOneAccountBringNoOthersDeletedRecordBack(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	for name, loses := range map[string]bool{"they hang": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAnyWorld(t)
			down, other, alice := w.outage(), w.old(3, notes), w.old(3, notes)
			w.keepAll()
			w.requireFirstAnswer()
			w.loseStream(down)
			var lost atomic.Bool
			for _, method := range []string{"getRepoStatus", "getLatestCommit"} {
				w.on(method, func(answer http.ResponseWriter, r *http.Request) {
					if loses && r.FormValue("did") == other.DID {
						<-r.Context().Done()
						lost.Store(true)
						return
					}
					httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: w.host.Name}).ServeHTTP(answer, r)
				})
			}
			other.takeDownAndRestore(func() {})
			require.Eventually(t, func() bool { return lost.Load() || !loses }, 2*time.Minute, 100*time.Millisecond)
			alice.takeDownAndRestore(func() { alice.unseen(remove(notes, 0)) })
			time.Sleep(2 * time.Minute)
			require.NoError(t, w.servesDeleted(alice, 0))
		})
	}
}

func TestAHostThatLimitsItsCallsIsAskedLaterBeforeKeptRowsComeBack(t *testing.T) {
	w := withDefaults(t)
	down, alice, unchanged := w.outage(), w.old(3, notes), w.old(3, notes)
	w.keepAll()
	w.requireFirstAnswer()
	w.loseStream(down)
	for _, method := range []string{"getRepoStatus", "getLatestCommit"} {
		w.on(method, func(answer http.ResponseWriter, _ *http.Request) {
			answer.Header().Set("Retry-After", "100")
			answer.WriteHeader(http.StatusTooManyRequests)
		})
	}
	alice.takeDownAndRestore(func() { alice.unseen(remove(notes, 0)) })
	unchanged.takeDownAndRestore(func() {})
	time.Sleep(time.Minute)
	w.loseStream(func(bool) {})
	time.Sleep(3 * time.Minute)
	require.NoError(t, w.servesDeleted(alice, 0))
	require.NoError(t, unchanged.compareLookups(w.nodes[0], notes, 100))
}
