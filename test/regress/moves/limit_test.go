//go:build regress

package moves

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

var crowd = flag.Int("crowd", 2000, "accounts that have just moved to a host with a rate limit")

func TestACrowdsChecksKeepWithinItsHostsRateLimit(t *testing.T) {
	harness.NeedsSimulation(t)
	const waits = "active desynchronized"
	w := newWorld(t)
	movers, leaver := w.accounts(*crowd, past{moved: time.Hour}), w.account("leaver", past{moved: time.Hour})
	w.host.hold(leaver)
	w.start()
	w.addHost()
	for _, a := range movers {
		a.post()
	}
	lookedUp := time.Duration(*crowd) * 10 * time.Millisecond
	time.Sleep(lookedUp + 10*time.Second)
	leaver.setStatus("takendown")
	w.requireAsSent(time.Minute, leaver)

	time.Sleep(2 * time.Minute)
	for _, a := range movers {
		require.NotEmpty(t, a.story(), "consumers have neither its commit nor a notice")
	}
	time.Sleep(limitWindow * time.Duration(*crowd/1200))
	for _, a := range movers {
		require.Contains(t, [][]string{a.sent, {waits, a.sent[0], "active "}}, a.story())
	}
	_, denied := w.host.counts()
	require.Zero(t, denied)
}
