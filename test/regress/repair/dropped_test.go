//go:build regress

package repair

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// dropFlood returns an account of which 20 commits have been dropped, and how often the host had been dialled by then.
func (w *world) dropFlood() (flood account, dials int) {
	flood = w.known("flood")
	w.relay.Do(w.t, "hosts", "ban", w.host.Name)
	w.host.awaitHangUp(w.t)
	flood.post(20)
	w.relay.Do(w.t, "hosts", "drop-backlog", w.host.Name, "--yes")
	w.host.change(func() { dials = w.host.dials })
	return flood, dials
}

func TestAPauseInAReplayRelaysNoDroppedBacklog(t *testing.T) {
	w := newWorld(t)
	flood, _ := w.dropFlood()
	w.host.change(func() { w.host.pausesAt = 10 })
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	time.Sleep(25 * time.Second)
	w.host.change(func() { w.host.pausesAt = 0 })
	w.known("later")
	flood.require("commit sync")
}

func TestASlowClockLosesNoCommitWithoutASurvey(t *testing.T) {
	w := newWorld(t)
	slow := w.account("slow")
	slow.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	flood, dials := w.dropFlood()
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	w.host.awaitDials(t, dials+2) // the survey has begun
	w.host.change(func() { w.host.cut = w.host.dials })
	w.host.awaitDials(t, dials+3)
	slow.post(3)
	slow.require(commits(3))
	flood.require("commit sync")
}

// newRelayWithOneSubscription has a host that refuses a second connection, so that no survey works.
func newRelayWithOneSubscription(t *testing.T) *world {
	w := newRelay(t)
	var open atomic.Int32
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		defer open.Add(-1)
		if open.Add(1) > 1 {
			out.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.host.honest(out, r)
	})
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	return w
}

func TestADroppedBacklogDoesNotCountAgainstTheRate(t *testing.T) {
	w := newRelayWithOneSubscription(t)
	flood, a := w.known("flood"), w.known("quiet")
	w.relay.Do(t, "hosts", "ban", w.host.Name)
	w.host.awaitHangUp(t)
	flood.post(300)
	w.relay.Do(t, "hosts", "limit", w.host.Name, "--rate", "1")
	w.relay.Do(t, "hosts", "drop-backlog", w.host.Name, "--yes")
	var dials int
	w.host.change(func() { dials = w.host.dials })
	w.relay.Do(t, "hosts", "unban", w.host.Name)
	w.host.awaitDials(t, dials+1)
	time.Sleep(2 * time.Second) // nothing shows when the position is saved
	w.restart(func() { a.post(1) })
	a.require(commits(2))
}

func TestAHostThatTakesOneSubscriptionLosesNothingNewAfterADrop(t *testing.T) {
	w := newRelayWithOneSubscription(t)
	a := w.known("quiet")
	w.relay.Do(t, "hosts", "drop-backlog", w.host.Name, "--yes")
	w.host.awaitDials(t, 2)
	time.Sleep(2 * time.Second) // nothing shows when the position is saved
	w.restart(func() { a.post(3) })
	a.require(commits(4))
}

// dropAndRestart leaves a quiet host that ignores cursors with a live connection and a survey. It returns the dials so far.
func dropAndRestart(t *testing.T) (a account, dials int) {
	w := newRelay(t)
	w.host.replace("subscribeRepos", func(out http.ResponseWriter, r *http.Request) {
		r.URL.RawQuery = ""
		w.host.honest(out, r)
	})
	require.NoError(t, w.relay.RequestCrawl(t.Context(), w.host.Name))
	w.host.awaitDials(t, 1)
	a = w.known("quiet")
	w.relay.Do(t, "hosts", "drop-backlog", w.host.Name, "--yes")
	w.host.awaitDials(t, 3) // the survey begins well after the position is saved
	w.restart(func() { w.host.change(func() { dials = w.host.dials }) })
	w.host.awaitDials(t, dials+2)
	return a, dials + 2
}

func TestAProbeThatIsCutLosesNoLiveCommitAfterADrop(t *testing.T) {
	a, dials := dropAndRestart(t)
	a.host.stream(a.write().Frame, a.write().Frame, a.write().Frame) // one that came after the probe's dial would end the probe
	a.host.awaitDials(t, dials+1)
	time.Sleep(2 * model.StreamLag) // a connection that is cut sooner may be one too many for its host
	a.host.change(func() { a.host.cutOnly = dials + 1 })
	a.host.awaitDials(t, dials+2)
	a.post(1)
	a.require(commits(5))
}

func TestAHostThatReplaysNothingLosesNoLiveCommitAfterADrop(t *testing.T) {
	a, dials := dropAndRestart(t)
	a.host.stream(a.write().Frame, a.write().Frame, a.write().Frame)
	a.host.awaitDials(t, dials+1)
	a.post(1)
	a.require(commits(5))
}
