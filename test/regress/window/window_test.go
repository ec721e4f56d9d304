//go:build regress

// Package window has the short forms of scenarios/outage-herd.yaml and slow-clients.yaml.
package window

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	rate, liveBytes = 400, 400 * 5500 // in a second
	outage          = 12 * time.Second
	// owed is the commits that an outage leaves, and unlimited and paced are the two ways to follow the directory.
	owed             = rate * int(outage/time.Second)
	unlimited, paced = "--plc-unlimited", "--directory-mirror"
)

// drain cuts the power of all nodes, has restart bring them back, and returns what followed.
func drain(t *testing.T, flag, nodes, consumers string, restart func(*load.World)) check.Drain {
	result := load.Run(t, fmt.Sprintf(`
network: {hosts: 40, accounts: 2000}
load: {rate: %d, duration: 32s}
relay: {flags: [%s], nodes: [%s]}
consumers: [%s]
expect: {worst_p99: 2s, caught_up_p99: 2s}
`, rate, flag, nodes, consumers), func(w *load.World) {
		w.Strike("all lose power", true, func() {
			for _, n := range w.Nodes {
				n.CutPower(t)
			}
			time.Sleep(outage)
		})
		restart(w)
	})
	last := result.Drains[len(result.Drains)-1]
	t.Logf("%d commits in %.1f s; meanwhile p99 %v, and a lag of %v", last.Commits, last.CaughtUp, last.MeanwhileP99, last.LagP99)
	require.Greater(t, last.Commits, owed)
	return last
}

const crowd = "{name: whole, count: 2}, {name: records, records: true}, {name: narrow, count: 400, records: true, dids: 1, unknown_dids: true}"

// The edge can take the feed at three times the live rate. A drain that ignored that would leave the hosts that have caught up seconds late.
func TestADrainGoesNoFasterThanTheCrowdsEdge(t *testing.T) {
	d := drain(t, unlimited, "{roles: [ingest, store, sequencer]}, {roles: [edge]}", crowd, func(w *load.World) {
		core, edge := w.Nodes[0], w.Nodes[1]
		harness.SetOneWay(t, kernel.Link{BytesPerSecond: 3 * liveBytes}, []string{core.Listen}, []string{edge.Listen})
		core.Start(t)
		edge.Start(t)
	})
	require.Less(t, d.Commits, 5*owed/2)
}

// herd brings an edge with a narrow link back five seconds before the other, so that it gets all consumers.
func herd(t *testing.T, flag string) {
	d := drain(t, flag, "{roles: [ingest, store, sequencer]}, {count: 2, roles: [edge]}", crowd, func(w *load.World) {
		core, first := w.Nodes[0], w.Nodes[1]
		harness.SetOneWay(t, kernel.Link{BytesPerSecond: 2 * liveBytes}, []string{core.Listen}, []string{first.Listen})
		core.Start(t)
		first.Start(t)
		time.Sleep(5 * time.Second)
		w.Nodes[2].Start(t)
	})
	require.Less(t, d.Commits, 5*owed/2)
}

func TestADrainKeepsAHerdOnOneEdgeLive(t *testing.T)                { herd(t, unlimited) }
func TestADrainKeepsAHerdOnOneEdgeLiveUnderPacedPolls(t *testing.T) { herd(t, paced) }

// Most clients read a tenth faster than the live rate. A drain at their speed would take eleven times the outage's commits.
func slowClients(t *testing.T, flag string) {
	consumers := fmt.Sprintf("{name: whole}, {name: slow, count: 3, read_rate: %d}", liveBytes*11/10)
	d := drain(t, flag, "{}", consumers, func(w *load.World) { w.Nodes[0].Start(t) })
	require.Less(t, d.Commits, 4*owed/3)
}

func TestSlowClientsDoNotStretchADrain(t *testing.T)                { slowClients(t, unlimited) }
func TestSlowClientsDoNotStretchADrainUnderPacedPolls(t *testing.T) { slowClients(t, paced) }
