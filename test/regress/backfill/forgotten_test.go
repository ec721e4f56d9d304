//go:build regress

package backfill

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func refuse(answer http.ResponseWriter, _ *http.Request) { answer.WriteHeader(http.StatusBadGateway) }

// outage comes before the relay starts. Its result ends the host's streams and fails all its calls, or mends that.
func (w *world) outage() (set func(down bool)) {
	var end context.CancelFunc
	set = func(down bool) {
		for _, method := range []string{"subscribeRepos", "getRepo", "getRepoStatus", "getLatestCommit", "listRepos", "describeRepo"} {
			if w.on(method, nil); down {
				w.on(method, refuse)
			}
		}
		if down {
			end()
			return
		}
		var up context.Context
		up, end = context.WithCancel(w.t.Context())
		w.on("subscribeRepos", func(answer http.ResponseWriter, r *http.Request) {
			httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: w.host.Name}).ServeHTTP(answer, r.WithContext(up))
		})
	}
	set(false)
	return set
}

func (w *world) servesDeleted(a *account, key int) error {
	got := newApp()
	require.NoError(w.t, got.catchUp(w.t, w.nodes[0], commitsOf(notes)))
	name := remove(notes, key).Path
	_, lookup := a.get(w.nodes[0], name)
	if _, has := got.records()[a.DID+"/"+name]; has || lookup == nil {
		return fmt.Errorf("the deleted record: in a backfill %v, by lookup %v, lacking %+v", has, lookup == nil, w.lacking())
	}
	return nil
}

// The relay has seen the commit that deletes the record, and dropped it for the takedown.
func TestNoKeptRowComesBackAfterADroppedCommitAndAMove(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	for name, moves := range map[string]bool{"moves": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			w := newAnyWorld(t)
			alice := w.old(500, notes)
			w.keepAll()
			w.requireFirstAnswer()
			alice.write(alice.put(notes, 90))
			w.requireSoon()
			w.on("getRepo", refuse)
			alice.takeDownAndRestore(func() {
				alice.write(remove(notes, 0))
				time.Sleep(promised)
				if moves { // to a host that is down
					other := newAnyWorld(t)
					other.outage()(true)
					w.directory.Publish(alice.DID, alice.Document(other.hostURL))
					w.nodes[0].Do(t, "hosts", "add", other.hostURL[len("http://"):])
					alice.announce()
					time.Sleep(promised)
				}
			})
			time.Sleep(45 * time.Second)
			require.NoError(t, w.servesDeleted(alice, 0), w.nodes[0].Do(t, "explain", alice.DID))
		})
	}
}

// The host names a later head, gives no export, and then falls silent.
func TestNoKeptRowComesBackOnceTheHostHasNamedALaterHead(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	for _, then := range []string{"takedown", "sweep", "control"} {
		t.Run(then, func(t *testing.T) {
			w := newAnyWorld(t)
			down, alice := w.outage(), w.old(500, notes)
			w.start(1, "--keep-records=all", "--sweep-interval=1m")
			w.requireFirstAnswer()
			w.on("getRepo", refuse)
			alice.takeDownAndRestore(func() { alice.unseen(remove(notes, 0)) })
			time.Sleep(20 * time.Second)
			require.NoError(t, w.servesDeleted(alice, 0))
			t.Log(w.nodes[0].Do(t, "explain", alice.DID))
			if then == "sweep" { // only the list still answers
				w.on("getLatestCommit", refuse)
				w.on("getRepoStatus", refuse)
				time.Sleep(100 * time.Second)
			} else if down(true); then == "takedown" {
				alice.takeDownAndRestore(func() {})
			}
			time.Sleep(40 * time.Second)
			require.NoError(t, w.servesDeleted(alice, 0), w.nodes[0].Do(t, "explain", alice.DID))
		})
	}
}

// The host takes three seconds to fail each export, and the account writes once in two for the first half minute.
func TestAnAccountThatWritesDuringItsRecallGetsItsRecordsBack(t *testing.T) {
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	for _, name := range []string{"pause", "broken", "pause-control", "broken-control"} {
		t.Run(name, func(t *testing.T) {
			w := newAnyWorld(t)
			var alice *account
			if name[0] == 'b' {
				alice = w.breakOffAnEntry("--keep-records=all")
			} else {
				alice = w.old(60, notes)
				w.keepAll()
				w.requireFirstAnswer()
				alice.write(alice.put(likes, 1))
				w.requireSoon()
			}
			w.on("getRepo", func(answer http.ResponseWriter, r *http.Request) { time.Sleep(3 * time.Second); refuse(answer, r) })
			if name[0] == 'p' {
				alice.pause()
			}
			for i := range 15 {
				if len(name) <= len("broken") {
					alice.write(alice.put(likes, 10+i))
				}
				time.Sleep(2 * time.Second)
			}
			if time.Sleep(time.Minute); harness.Simulated() {
				time.Sleep(20 * time.Minute)
			}
			require.NoError(t, w.compare(w.nodes[0], notes), "lacking %+v", w.lacking())
			require.NoError(t, alice.compareLookups(w.nodes[0], notes, 5))
		})
	}
}
