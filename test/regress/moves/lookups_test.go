//go:build regress

package moves

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// With no change feed, only the audit log shows that an account was away while its host wrote. That host's stream is late.
func TestARoundTripBetweenTwoLookupsLetsNoStrayOut(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t)
	w.noFeed = true
	accounts := w.accounts(30, past{})
	w.writeBacklog(accounts, 1)
	w.start()
	w.addHost()
	w.requireAsSent(time.Minute, accounts...)
	for _, a := range accounts {
		w.publish(a, otherHost, 0)
		stray := a.Fork().Post()
		time.Sleep(10 * time.Millisecond)
		w.publish(a, w.host.URL, 0)
		w.host.send(t, a, stray.Frame)
		w.host.send(t, a, func(seq int64) []byte { return a.AccountFrame(seq, false, "deactivated") })
		a.setStatus("")
		a.post()
	}
	time.Sleep(time.Minute)
	for _, a := range accounts {
		isIdentity := func(word string) bool { return strings.HasPrefix(word, harness.Identity) }
		require.Equal(t, a.sent, slices.DeleteFunc(a.story(), isIdentity))
	}
}
