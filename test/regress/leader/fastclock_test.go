//go:build regress

package leader

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// withFastClock starts a lone node whose clock is so far ahead of its directory's and its host's, and relays one post.
func withFastClock(t *testing.T, ahead time.Duration) (relay *harness.Node, a *atptest.Account, home *harness.Host, settle func(*harness.Host) string) {
	t.Parallel()
	truth, up := func() time.Time { return time.Now().Add(-ahead) }, new(atomic.Bool)
	up.Store(true)
	directory := harness.NewDirectory(t)
	relay, a, home = harness.NewNode(t, shifted(t, directory.URL, truth, up)), atptest.NewAccount("author"), harness.NewHost(t)
	relay.KeepsMemory, a.Now = true, truth
	settle = func(host *harness.Host) string {
		url := strings.Replace(shifted(t, host.URL, truth, up), "127.0.0.1", "localhost", 1)
		directory.Publish(a.DID, a.Document(url))
		return strings.TrimPrefix(url, "http://")
	}
	relay.Start(t)
	harness.AwaitHealth(t, relay)
	relay.Do(t, "hosts", "add", settle(home))
	harness.Follow(t, relay.URL, 0).AwaitHead(t, a.DID, home.Send(t, a.Post().Frame(1), a.Export(0)).Head.CID)
	return relay, a, home, settle
}

func TestTheHostThatAnAccountMovesToIsAddedThoughTheLeadersClockIsFast(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"six days": 6 * 24 * time.Hour, "eight days": 8 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			relay, a, home, settle := withFastClock(t, ahead)
			fresh := harness.NewHost(t)
			settle(fresh)
			home.Send(t, a.IdentityFrame(2, ""), nil)
			harness.Follow(t, relay.URL, 0).AwaitHead(t, a.DID, fresh.Send(t, a.Post().Frame(1), a.Export(0)).Head.CID)
		})
	}
}
