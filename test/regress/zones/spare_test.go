//go:build regress

package zones

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
	"driftwood.example/driftwood/test/testkit"
)

// runSpare has an unused edge beside a crowded one. Narrow sets the speed of its ways from the stores and edges.
func runSpare(t *testing.T, story func(s site, spare *harness.Node, narrow func(speed int))) {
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
		narrow := func(speed int) {
			harness.SetOneWay(t, kernel.Link{BytesPerSecond: speed}, harness.Addresses(s.Nodes[1:5]...), harness.Addresses(s.Nodes[5]))
		}
		s.crowd(s.Nodes[3])
		story(s, s.Nodes[5], narrow)
		narrow(0)
	})
}

// Its links have room for the feed, but would be filled by what it has missed.
func TestASpareEdgeThatWasPausedFetchesNoBacklog(t *testing.T) {
	const following = `driftwood_edge_feed_source{source="stores"} 1`
	runSpare(t, func(s site, spare *harness.Node, narrow func(int)) {
		narrow(500_000)
		time.Sleep(2 * time.Second)
		assert.Contains(t, spare.Metrics(t), following)

		resume := spare.Pause()
		time.Sleep(15*time.Second + time.Duration(s.random.IntN(1000))*time.Millisecond)
		resume()
		time.Sleep(4 * time.Second)
		assert.Zero(t, s.logged("is demoted"))
		assert.NoError(t, spare.Health(t.Context()))
		assert.Contains(t, spare.Metrics(t), following)
	})
}

// The bug is open, since a spare takes the whole feed.
func TestAnUnusedEdgeOnNarrowLinksIsNotDemoted(t *testing.T) {
	var broken error
	runSpare(t, func(s site, spare *harness.Node, narrow func(int)) {
		narrow(50_000)
		time.Sleep(8 * time.Second)
		if s.logged(`is demoted" addr=`+spare.ClusterAddr) > 0 {
			broken = errors.New("it has filled its links for nobody, and is demoted")
		}
	})
	testkit.OpenBug(t, "unused edge", broken)
}

// The bug is open: an edge is ready while it has yet to fetch what a consumer that moves to it has missed.
func TestAnEdgeThatHasJustStartedServesAConsumerThatMovesAsAWarmOneDoes(t *testing.T) {
	const prompt = 700 * time.Millisecond // what a failover leaves of the 2 s
	var broken error
	runSpare(t, func(s site, spare *harness.Node, narrow func(int)) {
		head := func() int64 { return s.await("a leader", func(wire.Cluster) bool { return true }).Head }
		catchUp := func(meanwhile func()) time.Duration {
			cursor := head()
			time.Sleep(3 * time.Second)
			meanwhile()
			missed, began := head(), time.Now()
			harness.Subscribe(t, spare.URL, cursor).Await(t, "the head", func(h harness.History) bool { return len(h) > 0 && h.Last().Seq >= missed })
			return time.Since(began)
		}
		time.Sleep(2 * time.Second)
		narrow(300_000)
		assert.Less(t, catchUp(func() {}), prompt)
		if cold := catchUp(func() { spare.Kill(); spare.Start(t); harness.AwaitHealth(t, spare) }); cold > prompt {
			broken = fmt.Errorf("it took %v", cold)
		}
	})
	testkit.OpenBug(t, "cold edge", broken)
}
