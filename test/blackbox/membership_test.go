package blackbox

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestOneNodeGrowsToThree(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	first := w.startRelay(1)[0]
	alone := w.flow(first)

	first.Stop(t)
	w.post()
	nodes := []*harness.Node{first, harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL)}
	harness.Link(nodes...)
	for _, n := range nodes {
		n.Start(t)
	}
	w.flow(nodes...)
	awaitWhole(t, nodes...)

	// The newcomers hold what the first node relayed alone.
	destroy(t, first)
	w.flow(nodes[1:]...)
	harness.RequireReplay(t, alone, nodes[1:]...)
}

func TestEveryNodeIsReplacedInTurn(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelay(3, "--repair-after", "2s")
	before := w.flow(nodes...)

	for i, n := range nodes {
		awaitWhole(t, nodes...)
		destroy(t, n)
		w.flow(slices.Delete(slices.Clone(nodes), i, i+1)...)
		n.Start(t, "--repair-after", "2s")
		w.flow(nodes...)
	}
	awaitWhole(t, nodes...)
	restart(t, nodes...)
	require.Equal(t, before, w.flow(nodes...)[:len(before)])
}

func TestDrainAndRemove(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelay(3)
	before := w.flow(nodes...)
	leaver, newcomer := nodes[0], harness.NewNode(t, w.directory.URL)
	newcomer.Join = leaver.Join
	newcomer.Start(t)
	stayers := []*harness.Node{nodes[1], nodes[2], newcomer}
	w.flow(stayers...)

	output, err := newcomer.Try(t, "cluster", "drain", harness.FreeAddress(t))
	assertRefusal(t, output, err, "cluster status")
	newcomer.Do(t, "cluster", "drain", leaver.ClusterAddr)
	require.ErrorContains(t, leaver.Health(t.Context()), "drained")
	w.flow(stayers...)
	newcomer.Do(t, "cluster", "remove", leaver.ClusterAddr)
	leaver.AwaitEnd(t)
	require.Contains(t, leaver.Output(), "empty its data folder")

	awaitWhole(t, stayers...)
	restart(t, stayers...)
	require.Equal(t, before, w.flow(stayers...)[:len(before)])
}

func TestDeadNodeIsReplacedAtAnotherAddress(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelay(3)
	awaitWhole(t, nodes...)
	before := w.flow(nodes...)
	dead, newcomer := nodes[0], harness.NewNode(t, w.directory.URL)
	destroy(t, dead)
	w.flow(nodes[1:]...)

	newcomer.Join, nodes[0] = dead.Join, newcomer
	newcomer.Start(t)
	harness.AwaitHealth(t, newcomer)
	newcomer.Do(t, "cluster", "remove", dead.ClusterAddr)
	awaitWhole(t, nodes...)

	// The newcomer now makes a quorum with either of the others.
	destroy(t, nodes[2])
	require.Equal(t, before, w.flow(nodes[:2]...)[:len(before)])
}

// While the lost voter keeps its seat, the others would wait for it after a restart.
func TestAllMayRestartOnceAReplacementIsHealthy(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelay(3)
	awaitWhole(t, nodes...)
	before := w.flow(nodes...)
	destroy(t, nodes[0])
	nodes[0].Start(t)
	harness.AwaitHealth(t, nodes[0])
	restart(t, nodes...)
	require.Equal(t, before, w.flow(nodes...)[:len(before)])
}
