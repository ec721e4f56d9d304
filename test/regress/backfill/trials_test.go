//go:build regress

package backfill

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

func TestATrialsRedactionCostsTheOriginalNoKeptRecord(t *testing.T) {
	w := newWorld(t)
	alice, bob := w.old(4, notes), w.old(3, notes)
	w.old(3, notes)
	w.startWithBucket(1)
	original, backup := w.nodes[0], filepath.Join(t.TempDir(), "backup")
	original.Do(t, "backup", backup)

	trial := harness.NewNode(t, w.directory.URL)
	trial.Env = slices.Clone(original.Env)
	_, err := harness.Run(t, nil, "restore", "--data", trial.Data, backup)
	require.NoError(t, err)
	trial.Start(t)
	harness.Await(t, func() error {
		_, _ = trial.Try(t, "cluster", "skip-recovery", "--yes")
		return trial.Health(t.Context())
	})
	trial.Do(t, "accounts", "redact", alice.DID, "--yes", "--no-wait")
	time.Sleep(2 * time.Minute) // in which a new file would settle, and be uploaded
	trial.Stop(t)

	harness.Await(t, func() error {
		_, err := original.Try(t, "cluster", "adopt-archive", "--yes")
		return err
	})
	original.Do(t, "accounts", "redact", bob.DID, "--yes", "--no-wait")
	harness.AwaitCluster(t, original, func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	w.locked(func() { bob.hidden, alice.failing = true, true })
	w.goBack(backup)
	var list wire.Questions
	require.NoError(t, json.Unmarshal([]byte(original.Do(t, "cluster", "rulings", "--json")), &list))
	require.Len(t, list.Questions, 1)
	original.Do(t, "cluster", "reject-rulings", list.Questions[0].Name, "--yes")
	time.Sleep(3 * time.Minute)
	w.requireFirstAnswer()
}
