//go:build regress

package zones

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

// Its links have room for the feed, but would be filled by what it has missed.
func TestASpareEdgeThatWasPausedFetchesNoBacklog(t *testing.T) {
	const following = `driftwood_edge_feed_source{source="stores"} 1`
	load.Run(t, `
network: {hosts: 20, accounts: 200}
load: {rate: 40, duration: 30s, frame_bytes: 5000}
relay:
  flags: [--plc-unlimited]
  nodes: [{count: 1, roles: [sequencer, ingest]}, {count: 2, roles: [store]}, {count: 3, roles: [edge]}]
consumers: [{name: live, count: 2}]
expect: {worst_p99: 2s}
`, func(w *load.World) {
		s := site{t, w, rand.New(rand.NewPCG(harness.Seed(), 0))}
		spare, others := s.Nodes[5], harness.Addresses(s.Nodes[1:5]...)
		s.crowd(s.Nodes[3])
		harness.SetOneWay(t, kernel.Link{BytesPerSecond: 500_000}, others, harness.Addresses(spare))
		time.Sleep(2 * time.Second)
		assert.Contains(t, spare.Metrics(t), following)

		resume := spare.Pause()
		time.Sleep(15*time.Second + time.Duration(s.random.IntN(1000))*time.Millisecond)
		resume()
		time.Sleep(4 * time.Second)
		assert.Zero(t, s.logged("is demoted"))
		assert.NoError(t, spare.Health(t.Context()))
		assert.Contains(t, spare.Metrics(t), following)
		harness.SetOneWay(t, kernel.Link{}, others, harness.Addresses(spare))
	})
}
