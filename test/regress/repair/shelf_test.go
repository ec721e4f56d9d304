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

// replayNothingSoFar puts every event so far out of reach, and has the host take one subscription.
func (w *world) replayNothingSoFar() {
	w.host.change(func() {
		w.host.expired = len(w.host.log)
		w.host.log = append(w.host.log, make([]logged, 200_000)...)
	})
	w.host.replace("subscribeRepos", oneAtATime(func(out http.ResponseWriter, r *http.Request) { w.host.honest(out, r) }))
	w.known(fmt.Sprint("neighbour", time.Now()))
}

func TestCommitsThatAreConfirmedLateNeedNoHelpFromTheirHost(t *testing.T) {
	for name, c := range map[string]struct {
		accounts  int
		meanwhile func(*world)
	}{
		"after a minute": {3, func(*world) {}},
		"after a power cut": {crowded, func(w *world) {
			w.relay.CutPower(w.t)
			w.relay.Start(w.t, w.flags...)
			harness.AwaitHealth(w.t, w.relay)
			w.feed = harness.Subscribe(w.t, w.relay.URL, 0)
		}},
		"after hours": {3, func(w *world) {
			harness.Leap(w.t, 3*time.Hour, time.Minute, w.relay)
			w.feed = harness.Subscribe(w.t, w.relay.URL, 0)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newDefaultWorld(t)
			crowd := w.knownAccounts(c.accounts)
			for _, a := range crowd {
				a.RotateKey()
				a.post(2)
			}
			time.Sleep(time.Minute)
			w.replayNothingSoFar()
			c.meanwhile(w)
			for _, a := range crowd {
				w.directory.Publish(a.DID, a.Document(w.host.URL))
				a.post(1)
			}
			w.awaitHeads(crowd)
			history := w.feed.History()
			require.NoError(t, history.Check())
			kinds := map[string]int{}
			for _, e := range history {
				kinds[e.Type]++
			}
			require.Zero(t, kinds[harness.Sync])
			require.Equal(t, 4*len(crowd)+1, kinds[harness.Commit])
		})
	}
}

func TestAShelvedCommitIsVerifiedWhenItComesBack(t *testing.T) {
	w := newDefaultWorld(t)
	a := account{atptest.NewAccount("unknown at first"), w}
	a.post(1)
	forger := a.Fork()
	forger.RotateKeyP256()
	w.host.stream(forger.Post().Frame)
	time.Sleep(time.Minute)
	w.replayNothingSoFar()
	w.directory.Publish(a.DID, a.Document(w.host.URL))
	time.Sleep(3 * time.Minute)
	a.require("commit")
}
