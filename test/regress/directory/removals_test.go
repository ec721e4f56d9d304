//go:build regress

package directory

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

// movedLongAfterItsCreation returns an account that has posted at home, and that consumers know to have moved.
func (w *world) movedLongAfterItsCreation() (*atptest.Account, harness.Event) {
	harness.NeedsSimulation(w.t)
	a := atptest.NewAccount("moves")
	w.publish(a, w.home)
	first := w.post(a, w.home)
	w.requireCommits(a.DID, first)
	harness.Leap(w.t, 3*time.Hour, time.Hour, w.nodes...)
	w.publish(atptest.NewAccount("earlier"), w.home)
	time.Sleep(10 * time.Second)
	w.other.Send(w.t, a.SyncFrame(1), a.Export(0))
	w.publish(a, w.other)
	harness.Follow(w.t, w.nodes[0].URL, 0).Await(w.t, "the move", func(h harness.History) bool { return len(h.Of(a.DID, harness.Identity)) > 0 })
	return a, first
}

func (w *world) redirects(did string, to *harness.Host) bool {
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	answer, err := client.Get(w.nodes[0].URL + "/xrpc/com.atproto.sync.getRepo?did=" + did)
	require.NoError(w.t, err)
	defer answer.Body.Close()
	return strings.HasPrefix(answer.Header.Get("Location"), to.URL+"/")
}

func TestAnOperationThatTheDirectoryHasRemovedIsUndone(t *testing.T) {
	for _, after := range []time.Duration{10 * time.Second, 130 * time.Minute} {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			w := newWorld(t, 1)
			a, first := w.movedLongAfterItsCreation()
			w.publish(atptest.NewAccount("later"), w.home)
			time.Sleep(after)
			w.editLastOf(a, func(op *operation) { op.removed = true })
			stray := a.Fork()
			second := w.post(a, w.home)
			w.requireCommits(a.DID, first, second)
			w.nodes[0].AwaitCursor(t, w.other.URL, w.post(stray, w.other).Seq)
			w.requireCommits(a.DID, first, second, w.post(a, w.home))
		})
	}
}

func TestAnOperationThatOnlyCachesLackStands(t *testing.T) {
	w := newWorld(t, 1)
	a, first := w.movedLongAfterItsCreation()
	w.editLastOf(a, func(op *operation) { op.uncached = true })
	w.post(a.Fork(), w.home)
	time.Sleep(3 * time.Minute)
	require.True(t, w.redirects(a.DID, w.other))
	w.requireCommits(a.DID, first)
}

func TestGetRepoFollowsNoMoveThatTheDirectoryHasLost(t *testing.T) {
	w := newWorld(t, 1)
	a, _ := w.movedLongAfterItsCreation()
	w.loseLastOperation()
	w.publish(atptest.NewAccount("later"), w.home)
	time.Sleep(10 * time.Second)
	require.True(t, w.redirects(a.DID, w.home))
}

func TestARemovedOperationIsUndoneThoughTheNamedHostIsSilent(t *testing.T) {
	w := newWorld(t, 1)
	a, _ := w.movedLongAfterItsCreation()
	w.publish(atptest.NewAccount("later"), w.home)
	time.Sleep(10 * time.Second)
	w.editLastOf(a, func(op *operation) { op.removed = true })
	time.Sleep(3 * time.Minute)
	require.True(t, w.redirects(a.DID, w.home))
}

func TestAnOperationThatIsRemovedDuringARestartIsUndone(t *testing.T) {
	w := newWorld(t, 1)
	a, first := w.movedLongAfterItsCreation()
	w.publish(atptest.NewAccount("later"), w.home)
	time.Sleep(3 * time.Minute) // for the first recheck
	require.True(t, w.redirects(a.DID, w.other))
	w.nodes[0].Stop(t)
	w.editLastOf(a, func(op *operation) { op.removed = true })
	w.nodes[0].Start(t)
	time.Sleep(3 * time.Minute)
	w.nodes[0].AwaitCursor(t, w.other.URL, w.post(a.Fork(), w.other).Seq)
	require.True(t, w.redirects(a.DID, w.home))
	w.requireCommits(a.DID, first)
}

func TestARemovedMoveIsUndoneByASweepOfTheHostThatIsNamedAgain(t *testing.T) {
	w := newWorld(t, 1)
	lister := harness.NewLister(t)
	w.home = lister.Host
	require.NoError(t, w.nodes[0].RequestCrawl(t.Context(), w.home.Name))
	a, _ := w.movedLongAfterItsCreation()
	lister.Omit(t, a.SyncFrame(1), a.Export(0))
	w.publish(atptest.NewAccount("later"), w.home)
	time.Sleep(10 * time.Second)
	w.editLastOf(a, func(op *operation) { op.removed = true })
	harness.Leap(t, 2*time.Hour, 2*time.Hour, w.nodes...)
	time.Sleep(3 * time.Minute)
	require.True(t, w.redirects(a.DID, w.home))
}

func TestARemovedMoveToAHostThatLacksTheAccountIsUndone(t *testing.T) {
	harness.NeedsSimulation(t)
	w, a := newWorld(t, 1), atptest.NewAccount("moves")
	w.publish(a, w.home)
	w.requireCommits(a.DID, w.post(a, w.home))
	w.publish(a, w.other)
	w.publish(atptest.NewAccount("later"), w.home)
	time.Sleep(30 * time.Second)
	require.True(t, w.redirects(a.DID, w.other))
	w.editLastOf(a, func(op *operation) { op.removed = true })
	time.Sleep(3 * time.Minute)
	require.True(t, w.redirects(a.DID, w.home))
}
