//go:build regress

package zones

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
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

func TestAnUnusedEdgeOnNarrowLinksIsNotDemoted(t *testing.T) {
	for _, speed := range []int{50_000, 20_000} {
		t.Run(fmt.Sprint(speed), func(t *testing.T) {
			runSpare(t, func(s site, spare *harness.Node, narrow func(int)) {
				narrow(speed)
				time.Sleep(20 * time.Second)
				assert.Zero(t, s.logged(`is demoted" addr=`+spare.ClusterAddr), "it has filled its links for nobody")
			})
		})
	}
}

// The consumer has missed the 3 s before the edge was ready.
func TestAnEdgeThatHasJustStartedServesAConsumerThatMovesAsAWarmOneDoes(t *testing.T) {
	const prompt = 700 * time.Millisecond // what a failover leaves of the 2 s
	const step, missedSteps = 100 * time.Millisecond, 30
	runSpare(t, func(s site, spare *harness.Node, narrow func(int)) {
		head := func() int64 { return s.await("a leader", func(wire.Cluster) bool { return true }).Head }
		catchUp := func(meanwhile func()) time.Duration {
			heads := []int64{head()}
			pass := func() { time.Sleep(step); heads = append(heads, head()) }
			for range missedSteps {
				pass()
			}
			for meanwhile(); spare.Health(t.Context()) != nil; pass() {
				require.Less(t, len(heads), missedSteps+120, "it is not ready after 12 s")
			}
			missed, began := head(), time.Now()
			harness.Subscribe(t, spare.URL, heads[len(heads)-1-missedSteps]).Await(t, "the head", func(h harness.History) bool { return len(h) > 0 && h.Last().Seq >= missed })
			return time.Since(began)
		}
		time.Sleep(2 * time.Second)
		narrow(300_000)
		assert.Less(t, catchUp(func() {}), prompt)
		assert.Less(t, catchUp(func() { spare.Kill(); spare.Start(t) }), prompt)
	})
}

func TestNoEdgeWaitsToBeWarmWhileMostAreCold(t *testing.T) {
	runSpare(t, func(s site, spare *harness.Node, _ func(int)) {
		time.Sleep(10 * time.Second)
		spare.Kill()
		spare.Start(t)
		harness.Await(t, func() error { return spare.HealthIs(t.Context(), http.StatusServiceUnavailable, "gathering") })
		s.Nodes[4].Kill()
		s.Nodes[4].Start(t)
		time.Sleep(2 * time.Second)
		assert.Error(t, spare.Health(t.Context()), "one of its two peers is warm")
		resume := s.Nodes[3].Pause()
		defer resume()
		time.Sleep(600 * time.Millisecond)
		assert.NoError(t, spare.Health(t.Context()))
		assert.NoError(t, s.Nodes[4].Health(t.Context()))
	})
}
