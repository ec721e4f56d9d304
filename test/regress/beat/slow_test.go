//go:build regress

package beat

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

// slowThird gives three voters of five a disk, as in scenarios/slow-third.yaml, which judges the worst moment. Every commit then waits for one.
func slowThird(t *testing.T, disk kernel.Disk, meanwhile func(slow *harness.Node)) (p50 time.Duration) {
	result := load.Run(t, `
network: {hosts: 450, accounts: 2000, largest_host: 20}
load: {rate: 400, duration: 12s, frame_bytes: 1000}
relay:
  flags: [--plc-unlimited, --directory-mirror]
  nodes: [{count: 5}, {count: 4, roles: [ingest, store, edge]}]
expect: {p99: 3s, replays: 0}
`, func(w *load.World) {
		w.Strike("three slow disks", false, func() {
			for _, n := range w.Nodes[:3] {
				n.Machine(t).SetDisk(disk)
			}
			meanwhile(w.Nodes[1])
			time.Sleep(time.Until(w.End))
		})
	})
	t.Log("p50", result.All.P50, "p99", result.All.P99)
	return time.Duration(result.All.P50)
}

func TestProbesLeaveADemotedVotersSyncsToItsLog(t *testing.T) {
	require.Less(t, slowThird(t, kernel.Disk{SyncTime: 100 * ms, InTurn: true}, func(*harness.Node) {}), 250*ms)
}

var hostsConnected = regexp.MustCompile(`(?m)^driftwood_ingest_hosts_connected (\d+)$`)

func TestHostsMoveWithinOneSlowCommitOfTheVerdict(t *testing.T) {
	const sync = 400 * ms
	slowThird(t, kernel.Disk{SyncTime: sync}, func(slow *harness.Node) {
		var demoted time.Time
		for hosts, end := 1, time.Now().Add(8*time.Second); hosts > 0; time.Sleep(10 * ms) {
			require.True(t, time.Now().Before(end), "it keeps its hosts")
			hosts, _ = strconv.Atoi(hostsConnected.FindStringSubmatch(slow.Metrics(t))[1])
			if slow.HealthIs(t.Context(), 503, "degraded") != nil {
				demoted = time.Now()
			}
		}
		t.Log(time.Since(demoted))
		require.Less(t, time.Since(demoted), sync/3)
	})
}
