//go:build regress

package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestOnlyNoneDropsWhatANodeHasAskedFor(t *testing.T) {
	w := newWorld(t)
	w.old(3, notes, likes)
	for _, flags := range [][]string{{"--keep-records=" + likes}, {"--keep-records=" + notes}, nil} {
		n := harness.NewNode(t, w.directory.URL)
		w.nodes, n.Flags = append(w.nodes, n), flags
	}
	harness.Link(w.nodes...)
	w.startCluster()
	w.requireFirstAnswer(notes, likes)
	exports := w.exports()
	w.restart()
	w.requireSoon(notes, likes)
	require.Equal(t, exports, w.exports())

	w.restart("--keep-records=none")
	time.Sleep(promised)
	require.Equal(t, []string{notes}, w.status().Kept)
}
