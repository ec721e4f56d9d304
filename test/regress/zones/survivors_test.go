//go:build regress

package zones

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
	"driftwood.example/driftwood/test/testkit"
)

// survivors are the six nodes that the loss of the leader's zone leaves. The consumers of that zone go to the heirs.
type survivors struct {
	site
	lost          string
	heirs, others []*harness.Node
}

func runSurvivors(t *testing.T, consumers int, worst time.Duration, story func(survivors)) (worstP99 time.Duration) {
	result := load.Run(t, fmt.Sprintf(`
network: {hosts: 90, accounts: 900}
load: {rate: 100, duration: 25s}
relay:
  flags: [--plc-unlimited]
  nodes: [{count: 9, zones: [a, b, c]}]
consumers: [{name: live, count: %d}]
expect: {worst_p99: %[2]s, p99: %[2]s}
`, consumers, worst), func(w *load.World) {
		s := site{t, w, rand.New(rand.NewPCG(harness.Seed(), 0))}
		s.mend()
		s.await("five voters", func(c wire.Cluster) bool {
			return len(slices.DeleteFunc(c.Nodes, func(n wire.Node) bool { return !n.Voter })) == 5
		})
		lost := slices.Index(names, s.leaders())
		s.strike("is cut off, and its survivors are slow", names[lost], func() {
			story(survivors{s, names[lost], s.nodes(names[(lost+1)%3]), s.nodes(names[(lost+2)%3])})
			s.mend()
		})
	})
	t.Log("worst p99:", result.All.WorstP99)
	return time.Duration(result.All.WorstP99)
}

func (s survivors) cut() { s.setLinks(s.lost, kernel.Link{Cut: true}) }

func (s survivors) all() []*harness.Node { return slices.Concat(s.heirs, s.others) }

// heirWithNoVote cannot become the leader.
func (s survivors) heirWithNoVote() *harness.Node {
	nodes := s.await("a leader", func(wire.Cluster) bool { return true }).Nodes
	return s.heirs[slices.IndexFunc(s.heirs, func(n *harness.Node) bool {
		return slices.ContainsFunc(nodes, func(m wire.Node) bool { return m.Addr == n.ClusterAddr && !m.Voter })
	})]
}

// inFits stops each node for so long, again and again, and lets it run for 50 ms between.
func inFits(length time.Duration, stops map[*harness.Node]time.Duration) {
	var nodes sync.WaitGroup
	for n, stop := range stops {
		nodes.Go(func() {
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				resume := n.Pause()
				time.Sleep(stop)
				resume()
			}
		})
	}
	nodes.Wait()
}

func TestACrowdDoesNotExcuseASurvivorThatFallsFarBehind(t *testing.T) {
	runSurvivors(t, 9, 3*time.Second, func(s survivors) {
		victim := s.heirWithNoVote()
		s.crowd(victim)
		s.cut()
		time.Sleep(2 * time.Second)
		others := slices.DeleteFunc(s.all(), func(n *harness.Node) bool { return n == victim })
		harness.SetOneWay(t, kernel.Link{BytesPerSecond: 50_000}, harness.Addresses(others...), harness.Addresses(victim))
		inFits(15*time.Second, map[*harness.Node]time.Duration{victim: 200 * time.Millisecond})
		assert.Contains(t, victim.Output(), "closing all consumers")
		assert.Equal(t, 3+1, s.logged("closing all consumers"))
	})
}

// C3. With twice the link of the test above, the feed often keeps up.
func TestACrowdDoesNotExcuseAStoreWithANarrowLink(t *testing.T) {
	const demoted, closing, promptly, limit = `is demoted" addr=`, "closing all consumers", 1500 * time.Millisecond, 3 * time.Second
	var broken error
	demand := func(holds bool, otherwise string) {
		if !holds {
			broken = errors.Join(broken, errors.New(otherwise))
		}
	}
	worst := runSurvivors(t, 9, 10*time.Second, func(s survivors) {
		victim := s.heirWithNoVote()
		s.crowd(victim)
		s.cut()
		time.Sleep(2 * time.Second)
		others := slices.DeleteFunc(s.all(), func(n *harness.Node) bool { return n == victim })
		harness.SetOneWay(t, kernel.Link{BytesPerSecond: 100_000}, harness.Addresses(others...), harness.Addresses(victim))
		stops := map[*harness.Node]time.Duration{victim: 200 * time.Millisecond}
		inFits(promptly, stops)
		demand(s.logged(demoted+victim.ClusterAddr) > 0, "it stays a store")
		inFits(15*time.Second-promptly, stops)
		for _, n := range others {
			demand(s.logged(demoted+n.ClusterAddr) == 0 && !strings.Contains(n.Output(), closing), "a sound node loses its work")
		}
	})
	demand(worst <= limit, "the feed is late")
	assert.NoError(t, broken)
}

func TestSurvivorsKeepTheirConsumersThroughASlowElection(t *testing.T) {
	runSurvivors(t, 9, 3*time.Second, func(s survivors) {
		stops := map[*harness.Node]time.Duration{}
		for _, n := range s.all() {
			n.Machine(t).SetDisk(kernel.Disk{SyncTime: 150 * time.Millisecond})
			stops[n] = time.Duration(s.random.IntN(150)) * time.Millisecond
		}
		stops[s.all()[s.random.IntN(6)]] = 250 * time.Millisecond
		s.cut()
		inFits(2*time.Second, stops)
		for _, n := range s.all() {
			n.Machine(t).SetDisk(kernel.Disk{})
		}
		assert.Equal(t, 3, s.logged(`cause="the node is cut off`))
	})
}

func TestAnEdgeThatHearsOnlyFollowersClosesItsConsumers(t *testing.T) {
	load.Run(t, `
network: {hosts: 20, accounts: 200}
load: {rate: 50, duration: 15s}
relay:
  flags: [--plc-unlimited]
  nodes: [{count: 3, roles: [sequencer, store, ingest]}, {count: 3, roles: [edge]}]
consumers: [{name: live, count: 3}]
expect: {worst_p99: 2s}
`, func(w *load.World) {
		s := site{t, w, rand.New(rand.NewPCG(harness.Seed(), 0))}
		leader := s.await("three voters", func(c wire.Cluster) bool {
			return len(slices.DeleteFunc(slices.Clone(c.Nodes), func(n wire.Node) bool { return !n.Voter })) == 3
		}).Leader
		victim, lost := s.Nodes[3], append(harness.Addresses(s.Nodes[4:]...), leader)
		harness.SetLinks(t, kernel.Link{Cut: true}, harness.Addresses(victim), lost)
		time.Sleep(1500 * time.Millisecond)
		assert.Contains(t, victim.Output(), "closing all consumers")
		time.Sleep(3 * time.Second)
		harness.SetLinks(t, kernel.Link{}, harness.Addresses(victim), lost)
	})
}

// Computing takes no time here, so narrow links to the consumers stand in for a lack of cores.
func TestSurvivorsSendConsumersOnlyToThoseThatAreQuicker(t *testing.T) {
	const shedding = "closing consumers"
	runSurvivors(t, 36, 10*time.Second, func(s survivors) {
		narrow := func(nodes []*harness.Node, speed int) {
			for _, n := range nodes {
				n.SetClientLinks(t, kernel.Link{BytesPerSecond: speed})
			}
		}
		s.cut()
		time.Sleep(2 * time.Second)
		narrow(s.others, 250_000)
		time.Sleep(time.Second)
		narrow(s.heirs, 300_000)
		time.Sleep(8 * time.Second)
		assert.Zero(t, s.logged(shedding))
		narrow(s.others, 0)
		time.Sleep(4 * time.Second)
		assert.Positive(t, s.logged(shedding))
		narrow(s.heirs, 0)
	})
}

// The bug is open for consumers that try every edge of a zone without power, since each costs them a timeout.
func TestConsumersThatTryEveryEdgeOfALostZoneAreOnTime(t *testing.T) {
	result := load.Run(t, `
network: {hosts: 30, accounts: 300}
load: {rate: 20, duration: 20s}
relay:
  nodes: [{count: 3, zones: [a, b, c]}, {count: 5, zones: [c], roles: [edge]}]
consumers: [{name: live, count: 8}]
expect: {worst_p99: 20s, p99: 20s}
`, func(w *load.World) {
		time.Sleep(8 * time.Second)
		for _, n := range w.Nodes[2:] {
			n.CutPower(t)
		}
		time.Sleep(6 * time.Second)
		for _, n := range w.Nodes[2:] {
			n.Start(t)
		}
	})
	var broken error
	if worst := time.Duration(result.All.WorstP99); worst > 2*time.Second {
		broken = fmt.Errorf("the p99 is %v", worst)
	}
	testkit.OpenBug(t, "retries in a dead zone", broken)
}
