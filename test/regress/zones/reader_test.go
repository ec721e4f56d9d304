//go:build regress

package zones

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

// crowd gives a node so many idle consumers that links which are under a second late do not cost it them.
func (s site) crowd(n *harness.Node) {
	for range 520 {
		conn, _, _, err := ws.Dial(s.Context(), "ws://"+n.Listen+"/xrpc/com.atproto.sync.subscribeRepos?wantedDids=did:web:quiet.example.com")
		require.NoError(s, err)
		s.Cleanup(func() { conn.Close() })
		go func() {
			for err == nil {
				_, _, err = wsutil.ReadServerData(conn)
			}
		}()
	}
}

func (s site) hostsOf(n *harness.Node) int {
	nodes := s.await("a leader", func(wire.Cluster) bool { return true }).Nodes
	return nodes[slices.IndexFunc(nodes, func(other wire.Node) bool { return other.Addr == n.ClusterAddr })].Hosts
}

// Computing takes no time here, so a way to the stores that grows narrower stands in for a lack of cores.
func TestACrowdedReaderThatFallsBehindGivesUpHostsAndKeepsItsConsumers(t *testing.T) {
	const shedding = "is demoted"
	load.Run(t, `
network: {hosts: 60, accounts: 600, largest_host: 15}
load: {rate: 90, duration: 45s, frame_bytes: 5000, zipf: 0.1}
relay:
  flags: [--plc-unlimited]
  nodes: [{count: 3, roles: [ingest, edge]}, {count: 1, roles: [sequencer]}, {count: 2, roles: [store]}]
consumers: [{name: live, count: 3}]
expect: {worst_p99: 2s}
`, func(w *load.World) {
		s := site{t, w, rand.New(rand.NewPCG(harness.Seed(), 0))}
		victim, stores := s.Nodes[s.random.IntN(3)], harness.Addresses(s.Nodes[4:]...)
		time.Sleep(12 * time.Second) // for the hosts' loads to be known
		s.crowd(victim)
		time.Sleep(2 * time.Second)
		before := s.hostsOf(victim)
		assert.Zero(t, s.logged(shedding))

		for speed := 150_000; s.logged(shedding) == 0 && time.Now().Before(s.End); speed -= speed / 25 {
			harness.SetOneWay(t, kernel.Link{BytesPerSecond: speed}, harness.Addresses(victim), stores)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Until(s.End))
		assert.Less(t, s.hostsOf(victim), before)
		assert.Positive(t, s.logged(shedding))
		assert.Equal(t, s.logged(shedding), s.logged(shedding+`" addr=`+victim.ClusterAddr), "the others have room")
		assert.Zero(t, s.logged("closing all consumers"))
	})
}

// Together their links carry the load, and neither does alone.
func TestHostsDoNotGoBackAndForthBetweenReadersWithNoRoom(t *testing.T) {
	var demotions int
	result := load.Run(t, `
network: {hosts: 60, accounts: 600, largest_host: 15}
load: {rate: 30, duration: 60s, frame_bytes: 5000, zipf: 0.1}
relay:
  flags: [--plc-unlimited]
  nodes: [{count: 2, roles: [ingest, edge]}, {count: 1, roles: [sequencer]}, {count: 2, roles: [store]}]
consumers: [{name: live, count: 2}]
expect: {worst_p99: 2m, p99: 2m}
`, func(w *load.World) {
		s := site{t, w, rand.New(rand.NewPCG(harness.Seed(), 0))}
		readers, stores := s.Nodes[:2], harness.Addresses(s.Nodes[3:]...)
		time.Sleep(12 * time.Second)
		s.crowd(readers[0])
		s.crowd(readers[1])
		narrow := func(speed int, nodes ...*harness.Node) {
			harness.SetOneWay(t, kernel.Link{BytesPerSecond: speed}, harness.Addresses(nodes...), stores)
		}
		narrow(100_000, readers...)
		narrow(5_000, readers[0])
		time.Sleep(3 * time.Second)
		narrow(100_000, readers[0])
		time.Sleep(time.Until(s.End))
		narrow(0, readers...)
		demotions = s.logged("is demoted")
	})
	assert.LessOrEqual(t, demotions, 1, "one fault of 3 s has cost a p99 of %v", result.All.WorstP99)
}
