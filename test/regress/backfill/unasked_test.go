//go:build regress

package backfill

import (
	"net/http"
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

func TestAHostWhoseCallsHangDelaysKeptRowsOnlyOnce(t *testing.T) {
	w := withDefaults(t)
	down := w.outage()
	var all []*account
	for range 60 {
		all = append(all, w.old(3, notes))
	}
	w.keepAll()
	w.requireFirstAnswer()
	down(true)
	for _, method := range []string{"getRepoStatus", "getLatestCommit"} {
		w.on(method, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	}
	for _, verb := range []string{"takedown", "restore"} {
		for _, a := range all {
			w.nodes[0].Do(t, "accounts", verb, a.DID)
		}
	}
	time.Sleep(90 * time.Second)
	require.NoError(t, w.compare(w.nodes[0]))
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
