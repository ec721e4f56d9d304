//go:build regress

package restore

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

const shortRetention = "DRIFTWOOD_RETENTION=1s"

// outlive waits until the oldest event is well past the short retention, or has expired.
func (w *world) outlive(n *harness.Node) {
	since := w.awaitStatus(n, allRewritten).KeptSeconds
	status := w.awaitStatus(n, func(c wire.Cluster) bool { return c.KeptSeconds > since+6 || c.Trimmed > 0 })
	require.Zero(w.t, status.Trimmed)
}

func TestAMistypedRetentionIsWarnedOfAndCutsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1).found()
	saved := w.flow(w.nodes[0])
	w.with(shortRetention).restart()
	w.outlive(w.nodes[0])
	w.awaitHealth(w.nodes[0], http.StatusOK, "the retention falls")
	w.with("DRIFTWOOD_RETENTION=1h").restart()
	w.requireGoesOn(saved)
}

func TestTheLongestRetentionOutlastsADrainAndARestore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, shortRetention)
	long, short := w.nodes[0], w.nodes[1]
	long.Env = append(long.Env, "DRIFTWOOD_RETENTION=1h")
	w.found().awaitStatus(short, voters(3))
	saved := w.flow(short)
	short.Do(t, "cluster", "drain", long.ClusterAddr, "--no-wait")
	w.outlive(short)
	short.Do(t, "cluster", "drain", long.ClusterAddr, "--undo")
	w.awaitStatus(short, voters(3))

	w.goBack(short, w.backup())
	w.start(w.nodes...)
	w.requireGoesOn(saved)
}
