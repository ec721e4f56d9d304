//go:build regress

package moves

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// The directory's host and key stay as they are, so only this event tells consumers to look the account up again.
func TestANewHandleIsToldAfterAMoveToAHostWithASlowClock(t *testing.T) {
	for _, slow := range []time.Duration{0, time.Minute} {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			w := newWorld(t)
			a := w.account("alice", past{})
			w.start()
			w.addHost()
			a.post()
			w.requireAsSent(time.Minute, a)

			w.host, w.ago = newHost(t), slow
			w.addHost()
			w.publish(a, w.host.URL, 0)
			time.Sleep(10 * time.Second)
			told := func() int { return len(w.feed.History().Of(a.DID, harness.Identity)) }
			require.Equal(t, 1, told(), "the move")

			a.setHandle("renamed.test")
			time.Sleep(20 * time.Second)
			require.Equal(t, 2, told(), a.story())
		})
	}
}
