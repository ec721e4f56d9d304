//go:build regress

package directory

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
)

// Each node sweeps hosts whose accounts are all unknown, and could look 200 a second up.
func TestAClustersSweepsKeepToItsRateOfLookupsAndGiveWayToEvents(t *testing.T) {
	result := load.Run(t, `
network: {hosts: 30, accounts: 30000, largest_host: 1500, repo_records: 10, directory_ops: 5, directory_round_trip: 100ms}
load: {rate: 20, duration: 40s, frame_bytes: 1000}
relay:
  nodes: [{count: 3}]
  flags: [--plc-lookup-rate=60]
expect: {p99: 1300ms, replays: 0}
`, func(*load.World) {})
	require.InDelta(t, 600, result.Network.MostLookups, 20)
}

func TestHealthWarnsSteadilyWhileEventsWaitLongForLookups(t *testing.T) {
	load.Run(t, `
network: {hosts: 10, accounts: 600, largest_host: 100, repo_records: 10}
load: {rate: 100, duration: 6s, frame_bytes: 1000, new_accounts: true, other_events: 0}
relay:
  nodes: [{count: 1}]
  flags: [--plc-lookup-rate=10]
expect: {p99: 0s, replays: 0, settle: 2m}
`, func(w *load.World) {
		const warning = "events have waited over 10s for the directory"
		n := w.Nodes[0]
		time.Sleep(13 * time.Second)
		for range 160 {
			assert.NoError(t, n.HealthIs(t.Context(), http.StatusOK, warning))
			time.Sleep(250 * time.Millisecond)
		}
		time.Sleep(30 * time.Second)
		require.Error(t, n.HealthIs(t.Context(), http.StatusOK, warning))
		harness.AwaitHealth(t, n)
	})
}

func TestOneHostsNewAccountsDoNotHoldUpAnothersWhileLookupsWait(t *testing.T) {
	harness.NeedsSimulation(t)
	const perHost = 300
	accounts := make([]*atptest.Account, perHost)
	for i := range accounts {
		accounts[i] = atptest.NewAccount(fmt.Sprint("elder", i))
	}
	w, lone := newWorld(t, 1, accounts...), atptest.NewAccount("lone")
	w.nodes[0].Stop(t)
	w.nodes[0].Start(t, "--plc-lookup-rate=10")
	w.publish(lone.Fork(), w.other)
	w.publish(lone, w.other) // so its audit log is read
	time.Sleep(5 * time.Second)
	for _, a := range accounts {
		w.post(a, w.home)
	}
	time.Sleep(2 * time.Second)
	began := time.Now()
	w.awaitHead(lone, w.post(lone, w.other))
	require.Less(t, time.Since(began), 2*time.Second)
	require.Less(t, w.lookups.Load(), int64(perHost/2), "the others still wait")
}
