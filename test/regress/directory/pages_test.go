//go:build regress

package directory

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// newRoomyWorld has a relay within the public limit, whose directory has served a long page. It has no stream.
func newRoomyWorld(t *testing.T, flags ...string) *world {
	harness.NeedsSimulation(t)
	w := newWorld(t, 1)
	w.register("earlier", 500)
	w.nodes[0].Stop(t)
	w.nodes[0].Start(t, append(flags, "--plc-unlimited=false")...)
	harness.AwaitHealth(t, w.nodes[0])
	return w
}

func (w *world) register(name string, accounts int) (all []*atptest.Account) {
	for i := range accounts {
		all = append(all, atptest.NewAccount(fmt.Sprint(name, i)))
		w.publish(all[i], w.home)
	}
	return all
}

func TestWithOnePollAnOldHostIsRefusedAtEveryMomentBetweenPolls(t *testing.T) {
	w := newRoomyWorld(t)
	for i, a := range w.register("moves", 12) {
		first := w.post(a, w.home)
		w.requireCommits(a.DID, first)
		time.Sleep(time.Duration(i) * 70 * time.Millisecond)
		w.register(fmt.Sprint("others", i), 5*i)
		w.publish(a, w.other)
		w.nodes[0].AwaitCursor(t, w.home.URL, w.post(a.Fork(), w.home).Seq)
		w.requireCommits(a.DID, first, w.post(a, w.other))
	}
}

// This is the one case in which the assumption under P3 fails.
func TestAnAccountThatMovedBehindAShrinkingPageIsResyncedAndTheNextIsNotMissed(t *testing.T) {
	for name, streams := range map[string]bool{"only its new host's calls show its head": false, "its new host streams a commit": true} {
		t.Run(name, func(t *testing.T) {
			w := newRoomyWorld(t)
			n, accounts := w.nodes[0], w.register("moves", 2)
			missed, next := accounts[0], accounts[1]
			first, passed := w.post(next, w.home), w.post(atptest.NewAccount("stranger"), w.other).Seq
			w.requireCommits(next.DID, first)
			last := w.post(missed, w.home)
			w.requireCommits(missed.DID, last)

			w.pageLength.Store(5)
			w.register("burst", 20)
			w.publish(missed, w.other)
			w.awaitHead(missed, w.post(missed.Fork(), w.home))
			if streams {
				last = w.post(missed, w.other)
			} else {
				missed.Post()
				last = w.other.Send(t, missed.SyncFrame(passed), missed.Export(0))
			}
			for writer, began := w.register("writer", 1)[0], time.Now(); time.Since(began) < 10*time.Second; time.Sleep(200 * time.Millisecond) {
				w.post(writer, w.home)
			}
			require.Contains(t, n.Output(), "has begun to cut its pages short")
			harness.Await(t, func() error { return n.HealthIs(t.Context(), http.StatusOK, "has cut a page short") })

			w.register("second burst", 20)
			w.publish(next, w.other)
			n.AwaitCursor(t, w.home.URL, w.post(next.Fork(), w.home).Seq)
			w.requireCommits(next.DID, first, w.post(next, w.other))

			feed := harness.Follow(t, n.URL, 0)
			time.Sleep(time.Minute)
			told := feed.History().Of(missed.DID, harness.Commit, harness.Sync).Last()
			require.Equal(t, []any{harness.Sync, last.Head.CID}, []any{told.Type, told.Head.CID})
		})
	}
}
