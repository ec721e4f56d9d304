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

// Neither link carries the load alone, and the narrow one does not carry half.
func TestAReaderWithANarrowLinkGetsWhatItCanCarry(t *testing.T) {
	load.Run(t, `
network: {hosts: 60, accounts: 600, largest_host: 15}
load: {rate: 100, duration: 60s, frame_bytes: 5000, zipf: 0.1}
relay:
  flags: [--plc-unlimited]
  nodes: [{count: 2, roles: [ingest, edge]}, {count: 1, roles: [sequencer]}, {count: 2, roles: [store]}]
consumers: [{name: live, count: 2}]
expect: {worst_p99: 2s}
`, func(w *load.World) {
		s := site{t, w, rand.New(rand.NewPCG(harness.Seed(), 0))}
		narrow, wide, stores := s.Nodes[0], s.Nodes[1], harness.Addresses(s.Nodes[3:]...)
		time.Sleep(12 * time.Second) // for the hosts' loads to be known
		harness.SetOneWay(t, kernel.Link{BytesPerSecond: 170_000}, harness.Addresses(narrow), stores)
		harness.SetOneWay(t, kernel.Link{BytesPerSecond: 350_000}, harness.Addresses(wide), stores)
		time.Sleep(time.Until(s.End))
		assert.Less(t, s.hostsOf(narrow), s.hostsOf(wide))
		assert.Positive(t, s.hostsOf(narrow))
		assert.Zero(t, s.logged("is demoted"))
		harness.Mend(t)
	})
}
