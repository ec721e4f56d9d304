//go:build regress

package zones

import (
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// oneFault is long enough for the gaps that every run has.
const oneFault = 63 * time.Second

func (s site) addresses(zone string) []string { return harness.Addresses(s.nodes(zone)...) }

func (s site) setDisks(zone string, disk kernel.Disk) {
	for _, n := range s.nodes(zone) {
		n.Machine(s.T).SetDisk(disk)
	}
}

// total adds up a counter of the stores.
func (s site) total(counter string) (sum float64) {
	line := regexp.MustCompile(`(?m)^driftwood_store_` + counter + `_bytes_total (.*)$`)
	for _, n := range s.Nodes {
		value, err := strconv.ParseFloat(line.FindStringSubmatch(n.Metrics(s.T))[1], 64)
		require.NoError(s, err)
		sum += value
	}
	return sum
}

func TestAZoneWhoseDisksHangSetsOffNoCopy(t *testing.T) {
	run(t, 2, false, 100*time.Second, func(s site) {
		before := s.await("segments", func(c wire.Cluster) bool { return c.Window.Segments > 1 })
		s.strike("has disks that hang", "c", func() {
			s.setDisks("c", kernel.Disk{Stalled: true})
			time.Sleep(50 * time.Second)
			status := s.await("an answer", func(wire.Cluster) bool { return true })
			require.GreaterOrEqual(t, status.UnderReplicated, before.Window.Segments, "the old segments stay at two copies")
			s.setDisks("c", kernel.Disk{})
		})
	})
}

func TestAVoterThatGetsNoEntriesDoesNotCountAsLeft(t *testing.T) {
	run(t, 1, false, oneFault, func(s site) {
		leaders := s.leaders()
		behind := s.other(leaders)
		s.strike("passes only small packets", behind, func() {
			harness.SetOneWay(t, kernel.Link{Largest: 1400}, s.addresses(leaders), s.addresses(behind))
			time.Sleep(10 * time.Second)
			status := s.await("an answer", func(wire.Cluster) bool { return true })
			require.Contains(t, status.Zones[slices.Index(names, leaders)].Risks, "1 of 3 voters would be left")
			s.mend()
		})
	})
}

func TestEachZoneMakesItsOwnCopyOfASegment(t *testing.T) {
	run(t, 2, false, oneFault, func(s site) {
		s.await("segments", func(c wire.Cluster) bool { return c.Window.Segments > 5 })
		require.Less(t, s.total("repaired"), s.total("rewritten")/2, "it would be twice as much")
	})
}

// P4 allows more for a node whose hosts are quiet, so these are not.
func TestTheLeadersZoneLosesSomeOfItsWays(t *testing.T) {
	runAt(t, 80, "{count: 6, zones: [a, b, c]}", 6, false, 80*time.Second, func(s site) {
		cut := kernel.Link{Cut: true}
		faults := []struct {
			what  string
			begin func(zone string)
		}{
			{"loses the outside", func(zone string) { harness.SetLinks(t, cut, s.addresses(zone), append(s.Hosts, s.Directory)) }},
			{"loses one other zone", func(zone string) { harness.SetLinks(t, cut, s.addresses(zone), s.addresses(s.other(zone))) }},
			{"hears the others but is not heard", func(zone string) {
				for _, other := range slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == zone }) {
					harness.SetOneWay(t, cut, s.addresses(zone), s.addresses(other))
				}
			}},
			{"is far away", func(zone string) {
				s.setLinks(zone, kernel.Link{Delay: time.Duration(50+s.random.IntN(500)) * time.Millisecond})
			}},
		}
		for _, i := range s.random.Perm(len(faults))[:3] {
			zone := s.leaders()
			s.strike(faults[i].what, zone, func() {
				faults[i].begin(zone)
				time.Sleep(6 * time.Second)
				harness.Mend(t)
				s.mend()
			})
			harness.AwaitHealth(t, s.Nodes...)
		}
	})
}
