//go:build regress

// Package zones tests the loss of a whole zone, on virtual time and with the default settings.
package zones

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

func TestMain(m *testing.M) { harness.Main(m) }

var names = []string{"a", "b", "c"}

// site is a relay in three equal zones.
type site struct {
	*testing.T
	*load.World
	random *rand.Rand
}

// run requires every promise, and a worst p99 of 2 s, of a relay with so many nodes in each zone.
func run(t *testing.T, each int, bucket bool, length time.Duration, story func(site)) {
	runWith(t, fmt.Sprintf("{count: %d, zones: [a, b, c]}", 3*each), 3*each, bucket, length, story)
}

func runWith(t *testing.T, groups string, nodes int, bucket bool, length time.Duration, story func(site)) {
	runAt(t, 20, groups, nodes, bucket, length, story)
}

func runAt(t *testing.T, rate int, groups string, nodes int, bucket bool, length time.Duration, story func(site)) {
	result := load.Run(t, fmt.Sprintf(`
network: {hosts: 30, accounts: 300}
load: {rate: %d, duration: %s}
relay:
  bucket: %t
  flags: [--rewrite-after=5s]
  nodes: [%s]
consumers:
  - {name: live, count: %d}
  - {name: records, records: true}
  - {name: late, count: 3, join: 30s, cursor: 0}
misbehaviour:
  - {kind: chain, variant: gap, count: 20, at: 2s, over: 60s}
expect: {worst_p99: 2s}
`, rate, length, bucket, groups, nodes), func(w *load.World) {
		s := site{t, w, rand.New(rand.NewPCG(harness.Seed(), 0))}
		s.mend()
		time.Sleep(12 * time.Second) // for segments
		story(s)
		require.True(t, time.Now().Before(w.End), "the load ended before the faults did")
		s.awaitSpread()
	})
	t.Log("worst p99:", result.All.WorstP99, "and of small hosts:", result.Small.WorstP99)
}

// nodes are dealt out in turn, so that the next edge that a consumer tries is in another zone, as P4 asks.
func (s site) nodes(zone string) (nodes []*harness.Node) {
	for i := slices.Index(names, zone); i < len(s.Nodes); i += len(names) {
		nodes = append(nodes, s.Nodes[i])
	}
	return nodes
}

func (s site) setLinks(zone string, link kernel.Link) {
	others := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *harness.Node) bool { return slices.Contains(s.nodes(zone), n) })
	harness.SetLinks(s.T, link, harness.Addresses(s.nodes(zone)...), harness.Addresses(others...))
}

func (s site) mend() {
	for _, zone := range names {
		s.setLinks(zone, kernel.Link{Delay: time.Millisecond})
	}
}

func (s site) await(what string, met func(wire.Cluster) bool) (status wire.Cluster) {
	s.Helper()
	harness.Await(s.T, func() error {
		output, err := s.Nodes[s.random.IntN(len(s.Nodes))].Try(s.T, "cluster", "status", "--json")
		if err != nil {
			return err
		}
		status = wire.Cluster{}
		require.NoError(s, json.Unmarshal([]byte(output), &status))
		if !met(status) {
			return fmt.Errorf("still waiting for %s: %s", what, output)
		}
		return nil
	})
	return status
}

func (s site) leaders() string {
	status := s.await("a leader", func(wire.Cluster) bool { return true })
	return status.Nodes[slices.IndexFunc(status.Nodes, func(n wire.Node) bool { return n.Up && n.Addr == status.Leader })].Zone
}

func (s site) other(than string) string {
	return names[(slices.Index(names, than)+1+s.random.IntN(2))%len(names)]
}

// awaitSpread waits until each zone has one copy of everything, and at most two votes.
func (s site) awaitSpread() {
	s.await("copies and votes to spread", func(c wire.Cluster) bool {
		copies, votes := map[string]int{}, map[string]int{}
		for _, n := range c.Nodes {
			if copies[n.Zone] += n.Extents; n.Voter {
				votes[n.Zone]++
			}
		}
		return len(c.Nodes) == len(s.Nodes) && c.UnderReplicated == 0 &&
			!slices.ContainsFunc(names, func(zone string) bool { return copies[zone] != c.Extents || votes[zone] == 0 || votes[zone] > 2 })
	})
}

// strike begins the moment the status allows it.
func (s site) strike(what, zone string, fault func()) {
	s.await("the loss of "+zone+" to be survivable", func(c wire.Cluster) bool {
		return slices.ContainsFunc(c.Zones, func(z wire.Zone) bool { return z.Name == zone && z.Survivable })
	})
	s.Strike("zone "+zone+" "+what, false, fault)
}

func (s site) cutPower(zone string, away time.Duration, erase bool) {
	s.strike(fmt.Sprint("loses power, and its disks: ", erase), zone, func() {
		for _, n := range s.nodes(zone) {
			n.CutPower(s.T)
		}
		time.Sleep(away)
		for _, n := range s.nodes(zone) {
			if erase {
				require.NoError(s, os.RemoveAll(n.Data))
			}
			n.Start(s.T)
		}
	})
}

func (s site) spoilLinks(zone string, link kernel.Link) {
	s.strike(fmt.Sprintf("has links that are %+v", link), zone, func() {
		s.setLinks(zone, link)
		time.Sleep(10 * time.Second)
		s.mend()
	})
}

// loseTwoZones keeps the first away for longer than --repair-after.
func loseTwoZones(s site) {
	first := s.leaders()
	s.cutPower(first, 40*time.Second, true)
	second := s.other(first)
	s.cutPower(second, 5*time.Second, true)
	s.cutPower(s.other(second), 5*time.Second, false)
	s.cutPower(s.leaders(), time.Second, true)
}

func spoilZones(s site) {
	faults := []func(string){
		func(zone string) { s.spoilLinks(zone, kernel.Link{Cut: true}) },
		func(zone string) { s.spoilLinks(zone, kernel.Link{Delay: 200 * time.Millisecond}) },
		func(zone string) {
			s.strike("has slow disks", zone, func() {
				for _, disk := range []kernel.Disk{{SyncTime: 300 * time.Millisecond}, {}} {
					s.setDisks(zone, disk)
					time.Sleep(5 * time.Second)
				}
			})
		},
	}
	for _, i := range s.random.Perm(len(faults)) {
		faults[i](s.leaders())
		harness.AwaitHealth(s.T, s.Nodes...)
	}
}

const losing, spoiling = 100 * time.Second, 100 * time.Second

func TestThreeNodesLoseZones(t *testing.T)            { run(t, 1, false, losing, loseTwoZones) }
func TestSixNodesLoseZones(t *testing.T)              { run(t, 2, false, losing, loseTwoZones) }
func TestNineNodesLoseZones(t *testing.T)             { run(t, 3, false, losing, loseTwoZones) }
func TestThreeNodesWithABucketLoseZones(t *testing.T) { run(t, 1, true, losing, loseTwoZones) }
func TestSixNodesWithABucketLoseZones(t *testing.T)   { run(t, 2, true, losing, loseTwoZones) }
func TestNineNodesWithABucketLoseZones(t *testing.T)  { run(t, 3, true, losing, loseTwoZones) }
func TestZonesOfOneNodeAreCutOffOrSlow(t *testing.T)  { run(t, 1, false, spoiling, spoilZones) }
func TestZonesOfTwoAreCutOffOrSlow(t *testing.T)      { run(t, 2, true, spoiling, spoilZones) }
func TestZonesOfThreeAreCutOffOrSlow(t *testing.T)    { run(t, 3, false, spoiling, spoilZones) }

func TestAClusterTakesLabelsByARollingRestart(t *testing.T) {
	runWith(t, "{count: 6}", 6, false, 70*time.Second, func(s site) {
		for _, zone := range names {
			for _, n := range s.nodes(zone) {
				s.Strike("a restart with a label", false, func() {
					n.Stop(t)
					n.Flags = append(n.Flags, "--zone="+zone)
					n.Start(t)
					harness.AwaitHealth(t, s.Nodes...)
				})
			}
		}
		s.cutPower("a", time.Second, true)
		s.cutPower("b", time.Second, true)
	})
}

func TestAZoneThatIsAwayKeepsThePlacesOfItsCopies(t *testing.T) {
	run(t, 2, false, 100*time.Second, func(s site) {
		before := s.await("segments", func(c wire.Cluster) bool { return c.Window.Segments > 1 })
		s.strike("is away", "c", func() {
			s.setLinks("c", kernel.Link{Cut: true})
			time.Sleep(70 * time.Second)
			s.await("the old segments to stay at two copies, and the status to warn", func(c wire.Cluster) bool {
				return c.UnderReplicated >= before.Window.Segments && !c.Zones[0].Survivable && !c.Zones[1].Survivable && c.Zones[2].Survivable
			})
			s.mend()
		})
	})
}

// F4.
func TestAFarEdgeServesWhileItsRouteGrows(t *testing.T) {
	load.Run(t, `
network: {hosts: 10, accounts: 100}
load: {rate: 20, duration: 40s}
relay:
  nodes: [{count: 3, zones: [a, b, c]}, {roles: [edge], zones: [far]}]
consumers: [{name: live, count: 4}]
expect: {worst_p99: 2s}
`, func(w *load.World) {
		for _, roundTrip := range []time.Duration{30 * time.Millisecond, 80 * time.Millisecond, 200 * time.Millisecond} {
			harness.SetLinks(t, kernel.Link{Delay: roundTrip / 2}, harness.Addresses(w.Nodes[3]), harness.Addresses(w.Nodes[:3]...))
			for range 20 {
				time.Sleep(500 * time.Millisecond)
				require.NoError(t, w.Nodes[3].Health(t.Context()), "at %v", roundTrip)
			}
		}
	})
}
