//go:build regress

package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

// This is scenarios/migrations.yaml in small, with the directory at a distance.
func TestAWaveOfUnannouncedMovesHoldsUpNoFeedWithinThePublicLimit(t *testing.T) {
	var end time.Time
	load.Run(t, `
network: {hosts: 20, accounts: 1500, largest_host: 200, repo_records: 10}
load: {rate: 50, duration: 20s, frame_bytes: 1000}
relay:
  nodes: [{count: 1}]
misbehaviour: [{kind: migrate, variant: unannounced_same_key, count: 600, at: 5s, over: 12s}]
expect: {worst_p99: 2s, replays: 0}
`, func(w *load.World) {
		harness.SetLinks(t, kernel.Link{Delay: 20 * time.Millisecond}, harness.Addresses(w.Nodes...), []string{w.Directory})
		end = w.End
	})
	t.Log(time.Since(end))
	require.Less(t, time.Since(end), 2*time.Minute)
}
