//go:build regress

package beat

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

// Other tests of faults have too few events for a node to promise its batches, or for edges to share a block.
const busy = `
network: {hosts: 60, accounts: 600, largest_host: 30, replay_memory: 128MiB, replay_disk: 0}
load: {rate: 300, duration: 20s, record_bytes: 4500}
relay: {nodes: [{count: 3}], flags: [--directory-mirror, --plc-unlimited]}
consumers:
  - {name: whole, count: 3, compress: deflate}
  - {name: records, count: 3, records: true, compress: zstd}
expect: {worst_p99: 2s, replays: 0}`

// fault begins a trouble of the first node, and returns its end.
type fault func(t *testing.T, nodes []*harness.Node) (end func())

func pause(_ *testing.T, nodes []*harness.Node) func() { return nodes[0].Pause() }

func stallDisk(t *testing.T, nodes []*harness.Node) func() {
	nodes[0].Machine(t).SetDisk(kernel.Disk{Stalled: true})
	return func() { nodes[0].Machine(t).SetDisk(kernel.Disk{}) }
}

func links(link kernel.Link, peers int) fault {
	return func(t *testing.T, nodes []*harness.Node) func() {
		harness.SetLinks(t, link, harness.Addresses(nodes[0]), harness.Addresses(nodes[1:1+peers]...))
		return func() { harness.Mend(t) }
	}
}

const lasting = 10 * time.Second

type trouble struct {
	name         string
	fault        fault
	lasts, rests time.Duration
}

func TestABusyRelayOutlastsPauses(t *testing.T) {
	outlast(t, []trouble{
		{"pause", pause, 220 * ms, 30 * ms},
		{"pause", pause, 480 * ms, 20 * ms},
		{"pause", pause, 1200 * ms, 300 * ms},
		{"pause", pause, lasting, 0},
	})
}

func TestABusyRelayOutlastsAStalledDisk(t *testing.T) {
	outlast(t, []trouble{
		{"disk", stallDisk, 900 * ms, 100 * ms},
		{"disk", stallDisk, lasting, 0},
	})
}

func TestABusyRelayOutlastsCutsAndDelays(t *testing.T) {
	outlast(t, []trouble{
		{"cut", links(kernel.Link{Cut: true}, 2), 450 * ms, 50 * ms},
		{"cut", links(kernel.Link{Cut: true}, 2), 1200 * ms, 300 * ms},
		{"one cut", links(kernel.Link{Cut: true}, 1), lasting, 0},
		{"one slow", links(kernel.Link{Delay: 100 * ms}, 1), lasting, 0},
	})
}

func TestABusyRelayOutlastsNarrowLinks(t *testing.T) {
	outlast(t, []trouble{
		{"one narrow", links(kernel.Link{BytesPerSecond: 100_000}, 1), lasting, 0},
		{"narrow", links(kernel.Link{BytesPerSecond: 300_000}, 2), lasting, 0},
		{"MTU", links(kernel.Link{Largest: 1200}, 2), lasting, 0},
		{"one MTU", links(kernel.Link{Largest: 1200}, 1), lasting, 0},
	})
}

func outlast(t *testing.T, troubles []trouble) {
	for i, c := range troubles {
		follower := (i + int(harness.Seed())) % 2 // or else the leader
		t.Run(fmt.Sprint(c.name, " ", c.lasts), func(t *testing.T) {
			result := load.Run(t, busy, func(w *load.World) {
				time.Sleep(2 * time.Second)
				cluster, err := w.Nodes[0].Cluster(t.Context())
				require.NoError(t, err)
				first := follower + slices.IndexFunc(w.Nodes, func(n *harness.Node) bool { return n.ClusterAddr == cluster.Leader })
				w.Strike(c.name, false, func() {
					for began := time.Now(); time.Since(began) < lasting; time.Sleep(c.rests) {
						end := c.fault(t, slices.Concat(w.Nodes[first:], w.Nodes[:first]))
						time.Sleep(c.lasts)
						end()
					}
				})
			})
			t.Log("worst p99:", result.All.WorstP99, "and of small hosts:", result.Small.WorstP99)
		})
	}
}
