//go:build regress

package stores

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

// backUp takes some backups, each of which names extents with so many large events.
func (w *world) backUp(count, events int) {
	for range count {
		w.send(events, 60_000)
		w.first.AwaitCursor(w.T, w.host.URL, w.host.Sent().Last().Seq)
		w.first.Do(w.T, "backup", filepath.Join(w.TempDir(), "backup"))
		time.Sleep(6 * time.Second)
	}
}

func TestARemovalEndsThoughTheFilesOfBackupsFillTheStores(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, "DRIFTWOOD_MAX_DISK=24MB", "DRIFTWOOD_REWRITE_AFTER=4s")
	w.withBucket()
	w.add()
	w.add()
	leaving := w.add()
	w.backUp(30, 12)
	fresh := w.add("DRIFTWOOD_MAX_DISK=20MB")
	require.Greater(t, w.storedAt(leaving.ClusterAddr), int64(16e6))
	w.first.Do(t, "cluster", "remove", leaving.ClusterAddr)
	require.Greater(t, w.storedAt(fresh.ClusterAddr), int64(8e6), "it takes what it has room for")
}

func TestAFormerStoreDeletesTheFilesOfABackupOnceOthersHaveThem(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_REWRITE_AFTER=4s")
	w.add()
	w.add()
	former := w.add()
	w.backUp(5, 2)
	w.add()
	named := w.await(func(c wire.Cluster) bool { return c.Window.Rewritten == c.Head && c.Window.ReplacedFiles >= 15 }).Window.ReplacedBytes
	w.restart(former, noStore)
	w.await(func(c wire.Cluster) bool {
		return slices.ContainsFunc(c.Nodes, func(n wire.Node) bool { return n.Addr == former.ClusterAddr && n.Up && n.Stored == 0 })
	})
	require.Empty(t, files(former))
	w.await(func(c wire.Cluster) bool { return c.Window.ReplacedBytes >= named })
}
