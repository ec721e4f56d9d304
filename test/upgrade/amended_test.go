//go:build upgrade

package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestCopiesThatAnErasureHasAmendedOpenWhole(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.startOld(seventh, 1)[0]
	w.fill(seventh, n)
	amended := func() []string {
		names, err := filepath.Glob(filepath.Join(n.Data, "extents", "*-*"))
		require.NoError(t, err)
		return names
	}
	n.Do(t, "accounts", "redact", w.steady[0].DID, "--yes")
	require.NotEmpty(t, amended())
	saved := harness.Subscribe(t, n.URL, 0).Await(t, "every event", func(h harness.History) bool { return len(h) >= len(w.seen) })

	restartAs(t, n, "")
	requireUpgraded(t, n)
	harness.RequireReplay(t, saved, n)
	for _, a := range w.steady[1:] {
		n.Do(t, "accounts", "redact", a.DID, "--yes")
	}
	require.Empty(t, status(t, n).Window.Problems)
}
