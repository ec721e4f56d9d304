//go:build regress

package zones

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

// runTarget has the shape of scenarios/machines/target.yaml, with a consumer on each of the nine nodes.
func runTarget(t *testing.T, rate int, length, worst time.Duration, story func(site)) {
	result := load.Run(t, fmt.Sprintf(`
network: {hosts: 90, accounts: 900}
load: {rate: %d, duration: %s}
relay:
  flags: [--plc-unlimited]
  nodes: [{count: 9, zones: [a, b, c]}]
consumers: [{name: live, count: 9}]
expect: {worst_p99: %s}
`, rate, length, worst), func(w *load.World) {
		s := site{t, w, rand.New(rand.NewPCG(harness.Seed(), 0))}
		s.mend()
		story(s)
	})
	t.Log("worst p99:", result.All.WorstP99, "and of small hosts:", result.Small.WorstP99)
}

func (s site) leader() *harness.Node {
	status := s.await("a leader", func(wire.Cluster) bool { return true })
	return s.Nodes[slices.IndexFunc(s.Nodes, func(n *harness.Node) bool { return n.ClusterAddr == status.Leader })]
}

func (s site) logged(text string) (count int) {
	for _, n := range s.Nodes {
		count += strings.Count(n.Output(), text)
	}
	return count
}

// starve is what a host that withholds CPU does to a machine: it runs in fits, and takes in less than the feed.
func (s site) starve(n *harness.Node, length time.Duration) {
	s.Strike("a machine is starved", false, func() {
		others := slices.DeleteFunc(slices.Clone(s.Nodes), func(other *harness.Node) bool { return other == n })
		harness.SetOneWay(s.T, kernel.Link{BytesPerSecond: 50_000}, harness.Addresses(others...), harness.Addresses(n))
		for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			resume := n.Pause()
			time.Sleep(200 * time.Millisecond)
			resume()
		}
	})
}

func TestAStarvedMachineGivesUpItsConsumersInTime(t *testing.T) {
	runTarget(t, 100, 15*time.Second, 2*time.Second, func(s site) {
		victim := s.nodes(s.other(s.leaders()))[s.random.IntN(3)]
		s.starve(victim, 10*time.Second)
		assert.Contains(t, victim.Output(), "closing all consumers")
		assert.Equal(t, 1, s.logged("closing all consumers"))
	})
}

// The first voter that is back does not hear the second, and so raises the term.
func TestALeaderKeepsItsLeadWhenAZonesVotersReturnOneByOne(t *testing.T) {
	runTarget(t, 50, 30*time.Second, 2*time.Second, func(s site) {
		leader, leaders := s.leader(), s.leaders()
		votes := map[string]int{}
		s.await("five voters", func(c wire.Cluster) bool {
			clear(votes)
			for _, n := range c.Nodes {
				if n.Voter {
					votes[n.Zone]++
				}
			}
			return votes["a"]*votes["b"]*votes["c"] == 4
		})
		zone := names[slices.IndexFunc(names, func(zone string) bool { return zone != leaders && votes[zone] == 2 })]
		silences := s.logged("the leader is silent")
		s.strike("returns node by node", zone, func() {
			for _, n := range s.nodes(zone) {
				n.CutPower(t)
			}
			for _, n := range s.nodes(zone) {
				time.Sleep(3 * time.Second)
				n.Start(t)
			}
			harness.AwaitHealth(t, s.Nodes...)
		})
		assert.Same(t, leader, s.leader())
		assert.Contains(t, leader.Output(), "msg=leading term=100")
		assert.Equal(t, silences, s.logged("the leader is silent"))
	})
}

func TestANodeWithAStalledDiskKeepsItsConsumers(t *testing.T) {
	runTarget(t, 100, 12*time.Second, 2*time.Second, func(s site) {
		victim := s.Nodes[s.random.IntN(9)].Machine(t)
		s.Strike("a disk stalls", false, func() {
			victim.SetDisk(kernel.Disk{Stalled: true})
			time.Sleep(4 * time.Second)
			victim.SetDisk(kernel.Disk{})
		})
		assert.Positive(t, s.logged("its disk syncs slowly"))
		assert.Zero(t, s.logged("closing all consumers"))
	})
}
