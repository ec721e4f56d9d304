//go:build regress

package zones

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

func runSlow(t *testing.T, nodes int, length time.Duration, story func(site)) {
	result := load.Run(t, fmt.Sprintf(`
network: {hosts: 30, accounts: 300}
load: {rate: 50, duration: %s}
relay: {flags: [--plc-unlimited], nodes: [{count: %d, zones: [a, b, c]}]}
consumers: [{name: live, count: %[2]d}]
expect: {worst_p99: 2s, replays: 1}
`, length, nodes), func(w *load.World) {
		s := site{t, w, rand.New(rand.NewPCG(harness.Seed(), 0))}
		s.mend()
		time.Sleep(3 * time.Second)
		story(s)
	})
	t.Log("worst p99:", result.All.WorstP99)
}

func (s site) narrow(zone string) {
	s.strike("has narrow links", zone, func() {
		s.setLinks(zone, kernel.Link{Delay: time.Millisecond, BytesPerSecond: 40_000})
		time.Sleep(time.Until(s.End))
		s.mend()
	})
}

func (s site) slowDisks(disk kernel.Disk, length time.Duration, nodes ...*harness.Node) {
	s.Strike("slow disks", false, func() {
		for _, n := range nodes {
			n.Machine(s.T).SetDisk(disk)
		}
		time.Sleep(length)
		for _, n := range nodes {
			n.Machine(s.T).SetDisk(kernel.Disk{})
		}
	})
}

func TestANarrowZoneOfHalfTheNodesIsNotTakenForLoad(t *testing.T) {
	runSlow(t, 4, 22*time.Second, func(s site) { s.narrow("a") })
}

func TestANarrowZoneOfThreeNodesInSevenIsNotTakenForLoad(t *testing.T) {
	runSlow(t, 7, 22*time.Second, func(s site) { s.narrow("a") })
}

func TestAMomentOfSlowDisksExcusesNoLaterFault(t *testing.T) {
	runSlow(t, 3, 32*time.Second, func(s site) {
		s.slowDisks(kernel.Disk{SyncTime: 200 * time.Millisecond}, 2*time.Second, s.Nodes[:2]...)
		time.Sleep(10 * time.Second)
		s.narrow(s.leaders())
	})
}

func TestASecondSlowDiskOfThreeCostsUnderTwoSeconds(t *testing.T) {
	inTurn := kernel.Disk{SyncTime: 100 * time.Millisecond, InTurn: true}
	runSlow(t, 3, 32*time.Second, func(s site) {
		first := s.leader()
		first.Machine(t).SetDisk(inTurn)
		time.Sleep(8 * time.Second)
		s.slowDisks(inTurn, 15*time.Second, first, s.leader())
	})
}
