//go:build regress

// Package beat tests that the cluster has one round for each beat, on virtual time.
package beat

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

func TestMain(m *testing.M) { harness.Main(m) }

const ms = time.Millisecond

var beatsTotal = regexp.MustCompile(`(?m)^driftwood_sequencer_beats_total (\d+)$`)

func entries(t *testing.T, nodes []*harness.Node) (sum int) {
	for _, n := range nodes {
		count, err := strconv.Atoi(beatsTotal.FindStringSubmatch(n.Metrics(t))[1])
		require.NoError(t, err)
		sum += count
	}
	return sum
}

// measure gives each node a clock of its own, and links and a disk that take a millisecond. The last one's disk takes longer by late.
func measure(t *testing.T, nodes, rate int, late time.Duration) (entriesASecond int, p99 time.Duration) {
	harness.NeedsSimulation(t)
	result := load.Run(t, fmt.Sprintf(`
network: {hosts: 200, accounts: 1000, largest_host: 10}
load: {rate: %d, duration: 6s, frame_bytes: 1000}
relay:
  flags: [--plc-unlimited, --directory-mirror]
  nodes: [{count: %d}]
`, rate, nodes), func(w *load.World) {
		harness.SetLinks(t, kernel.Link{Delay: ms / 2}, harness.Addresses(w.Nodes...), harness.Addresses(w.Nodes...))
		for i, n := range w.Nodes {
			n.Machine(t).SetClock(time.Duration(i) * 7 * ms)
			n.Machine(t).SetDisk(kernel.Disk{SyncTime: ms})
		}
		w.Nodes[nodes-1].Machine(t).SetDisk(kernel.Disk{SyncTime: ms + late})
		time.Sleep(time.Until(w.End) - 2500*ms)
		before := entries(t, w.Nodes)
		time.Sleep(2 * time.Second)
		entriesASecond = (entries(t, w.Nodes) - before) / 2
	})
	t.Log(entriesASecond, "entries a second; p50", result.All.P50, "p99", result.All.P99)
	return entriesASecond, time.Duration(result.All.P99)
}

func TestRoundsDoNotMultiplyWithNodes(t *testing.T) {
	for _, nodes := range []int{3, 9} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			rounds, p99 := measure(t, nodes, 2000, 0)
			require.InDelta(t, 50, rounds, 3)
			require.Less(t, p99, 40*ms)
		})
	}
}

func TestABusyClusterHalvesItsRounds(t *testing.T) {
	rounds, p99 := measure(t, 3, 4000, 0)
	require.InDelta(t, 25, rounds, 3)
	require.Less(t, p99, 60*ms)
}

func TestASlowDiskDoesNotSlowTheBeat(t *testing.T) {
	rounds, p99 := measure(t, 3, 2000, 33*ms)
	require.InDelta(t, 50, rounds, 3)
	require.Less(t, p99, 40*ms)
}

func TestAnIdleRelayWaitsOneBeatAtMost(t *testing.T) {
	for _, rate := range []int{20, 80, 350} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			_, p99 := measure(t, 3, rate, 0)
			require.Less(t, p99, 32*ms)
		})
	}
}
