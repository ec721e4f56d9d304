package blackbox

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestRestoreRevivesTheLastVoter(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelay(3)
	awaitWhole(t, nodes...)
	before := w.flow(nodes...)
	for _, n := range nodes {
		n.Stop(t)
	}

	restoreSteps(t, nodes)
	history := w.flow(nodes...)
	require.Equal(t, before, history[:len(before)])
	require.Greater(t, history[len(before)].Seq, before.Last().Seq+1)
	awaitWhole(t, nodes...)
}

func TestRestoreAfterTwoOfThreeMachinesAreDestroyed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelay(3)
	before := w.flow(nodes...)
	restart(t, nodes...) // seals the extents, so that each has three copies
	awaitWhole(t, nodes...)
	destroy(t, nodes[1])
	destroy(t, nodes[2])
	nodes[0].Stop(t)

	_, err := harness.Run(t, nil, "restore", "--data", nodes[0].Data)
	require.NoError(t, err)
	restart(t, nodes...)
	awaitWhole(t, nodes...)
	destroy(t, nodes[0])
	history := w.flow(nodes[1:]...)
	require.Equal(t, before, history[:len(before)])
	require.Greater(t, history[len(before)].Seq, before.Last().Seq+1)
}

func TestRestoreRefusesANodeWithNoLog(t *testing.T) {
	t.Parallel()
	n := newWorld(t).startRelay(1)[0]
	n.Stop(t)
	require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
	output, err := harness.Run(t, nil, "restore", "--data", n.Data)
	require.Error(t, err)
	require.Contains(t, output+err.Error(), "run this on a node that was a voter")
}
