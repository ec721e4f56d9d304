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

func TestAReaderThatIsOnlySlowTakesOverFromOneThatReachesNoStore(t *testing.T) {
	load.Run(t, `
network: {hosts: 30, accounts: 300}
load: {rate: 20, duration: 60s}
relay:
  nodes: [{count: 2, roles: [ingest, edge]}, {count: 1, roles: [sequencer]}, {count: 2, roles: [store]}]
consumers: [{name: live, count: 2}]
expect: {p99: 0s, worst_p99: 15s}
`, func(w *load.World) {
		s := site{t, w, rand.New(rand.NewPCG(harness.Seed(), 0))}
		slow, cut := s.Nodes[0], s.Nodes[1]
		time.Sleep(10 * time.Second)
		harness.SetLinks(t, kernel.Link{Delay: 75 * time.Millisecond}, harness.Addresses(slow), harness.Addresses(s.Nodes[1:]...))
		time.Sleep(15 * time.Second)
		harness.SetLinks(t, kernel.Link{Cut: true}, harness.Addresses(cut), harness.Addresses(s.Nodes[3:]...))
		time.Sleep(25 * time.Second)
		assert.Zero(t, s.hostsOf(cut))
		harness.Mend(t)
	})
}
