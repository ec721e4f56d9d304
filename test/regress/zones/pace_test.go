//go:build regress

package zones

import (
	"testing"

	"driftwood.example/driftwood/test/harness/load"
)

// The host sends nearly twice its assured pace, and two clients of five read half as fast.
func TestAFewSlowClientsDoNotMakeABusyHostLateForEveryone(t *testing.T) {
	result := load.Run(t, `
network: {hosts: 5, accounts: 20000, largest_host: 19000, repo_records: 5}
load: {rate: 1400, record_bytes: 40000, duration: 12s, one_host: true}
relay: {flags: [--plc-unlimited]}
consumers:
  - {name: live, count: 3}
  - {name: slow, count: 2, read_rate: 30MB}
expect: {worst_p99: 2s, replays: 0}
`, func(*load.World) {})
	t.Log("worst p99:", result.All.WorstP99)
}
