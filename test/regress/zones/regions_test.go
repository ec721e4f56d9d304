//go:build regress

package zones

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

const unlimited = "--plc-unlimited, --directory-mirror"

// runRegions has the shape of scenarios/zones/regions.yaml, and its far region, a, leads at first.
func runRegions(t *testing.T, flags string, length, worst time.Duration, story func(site)) {
	accounts := map[bool]int{true: 6000, false: 120}[flags == unlimited] // with the mirror, a reader has seen few before
	result := load.Run(t, fmt.Sprintf(`
network: {hosts: 60, accounts: %d}
load: {rate: 100, duration: %s, frame_bytes: 1000, zipf: 0.1, backlog: 50}
relay:
  flags: [%s]
  nodes:
    - {zones: [a], round_trip: 140ms}
    - {count: 2, zones: [b, c], round_trip: 70ms}
    - {zones: [a], round_trip: 140ms}
    - {count: 2, zones: [b, c], round_trip: 70ms}
consumers: [{name: live, count: 6}]
expect: {worst_p99: %s, replays: 1}
`, accounts, length, flags, worst), func(w *load.World) {
		s := site{t, w, rand.New(rand.NewPCG(harness.Seed(), 0))}
		story(s)
		time.Sleep(time.Until(w.End))
		assert.Zero(t, s.logged("is demoted"), "distance is no fault")
	})
	t.Log("p50:", result.All.P50, "worst p99:", result.All.WorstP99, "and of small hosts:", result.Small.WorstP99)
}

func TestDistantRegionsAreLedFromTheNearPair(t *testing.T) {
	runRegions(t, unlimited, 20*time.Second, 450*time.Millisecond, func(s site) {
		time.Sleep(10 * time.Second)
		assert.NotEqual(t, "a", s.leaders())
	})
}

func cutOffTheLeadersRegion(s site) {
	time.Sleep(4*time.Second + time.Duration(s.random.IntN(1000))*time.Millisecond)
	zone := s.leaders()
	s.strike("is cut off", zone, func() {
		s.setLinks(zone, kernel.Link{Cut: true})
		time.Sleep(4 * time.Second)
		s.MendLinks(s.T)
	})
}

func TestTheLeadersRegionMayBeLost(t *testing.T) {
	runRegions(t, unlimited, 15*time.Second, 1800*time.Millisecond, cutOffTheLeadersRegion)
}

func TestTheLeadersRegionMayBeLostBetweenPacedPolls(t *testing.T) {
	runRegions(t, "", 15*time.Second, 2*time.Second, cutOffTheLeadersRegion)
}
