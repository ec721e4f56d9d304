//go:build upgrade

package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestABackupFromBeforeTheUpgradeUndoesNoLaterRedaction(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes, backup := w.startOld(fifth, 3), filepath.Join(t.TempDir(), "relay.backup")
	n, culprit := nodes[0], w.banned
	require.NoError(t, n.RequestCrawl(t.Context(), culprit.host.Name))
	w.post(culprit, culprit, w.steady[0])
	saved := harness.Follow(t, n.URL, 0).Await(t, "the posts", func(h harness.History) bool {
		return len(h.Of(culprit.DID, harness.Commit)) == 2 && len(h.Of(w.steady[0].DID, harness.Commit)) == 1
	})
	w.seen = saved
	w.awaitRewrite(n)
	n.Do(t, "backup", backup)
	for _, n := range nodes {
		n.Env = append(n.Env, "DRIFTWOOD_REWRITE_AFTER=10m") // so that the commits' bytes stay
		n.Stop(t)
	}
	for _, n := range nodes {
		n.Program = ""
		n.Start(t)
	}
	requireUpgraded(t, n)
	n.Do(t, "accounts", "redact", culprit.DID, "--yes", "--no-wait")
	for _, n := range nodes {
		n.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
	}
	_, err := harness.Run(t, nil, "restore", "--data", n.Data, backup)
	require.NoError(t, err)
	for _, i := range []int{1, 2, 0} {
		nodes[i].Start(t)
	}
	harness.AwaitHealth(t, n)
	require.Regexp(t, "(?s)has moved to a new version.*applying the takedowns.*leading", n.Output())
	replay := harness.Follow(t, n.URL, 0).Await(t, "the replay", func(h harness.History) bool { return len(h) >= len(saved) })
	require.Empty(t, replay.Of(culprit.DID, harness.Commit))
}
