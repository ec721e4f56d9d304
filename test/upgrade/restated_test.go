//go:build upgrade

package upgrade

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestARestoreUndoesNoRulingFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, backup := w.startOld(fifth, 1)[0], filepath.Join(t.TempDir(), "relay.backup")
	culprit, takenDown := w.banned, w.steady[0]
	require.NoError(t, n.RequestCrawl(t.Context(), culprit.host.Name))
	w.post(culprit, culprit)
	saved := harness.Follow(t, n.URL, 0).Await(t, "the posts", func(h harness.History) bool { return len(h.Of(culprit.DID, harness.Commit)) == 2 })
	w.seen = saved
	w.awaitRewrite(n)
	n.Do(t, "backup", backup)
	n.Do(t, "accounts", "redact", culprit.DID, "--yes", "--no-wait")
	n.Do(t, "accounts", "restore", culprit.DID)
	n.Do(t, "domains", "ban", "later.example.com")
	n.Do(t, "accounts", "takedown", takenDown.DID)
	restartAs(t, n, "")
	require.Eventually(t, func() bool {
		rulings, _ := os.ReadFile(filepath.Join(n.Data, "rulings"))
		return bytes.Contains(rulings, []byte(takenDown.DID))
	}, harness.Patience, 100*time.Millisecond)

	n.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
	_, err := harness.Run(t, nil, "restore", "--data", n.Data, backup)
	require.NoError(t, err)
	n.Start(t)
	harness.AwaitHealth(t, n)
	takedowns := n.Do(t, "accounts", "takedowns")
	require.Contains(t, takedowns, takenDown.DID)
	require.NotContains(t, takedowns, culprit.DID)
	require.Contains(t, n.Do(t, "domains", "list"), "later.example.com")
	require.Contains(t, n.Do(t, "accounts", "redactions"), culprit.DID)
}
