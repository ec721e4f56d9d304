//go:build regress

package backfill

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// The files of kept records that a backup names do not give way, and the only store has no room for all.
func TestAFormerStoreKeepsTheOnlyCopyOfABackupsRecords(t *testing.T) {
	for _, room := range []string{"32MB", "300MB"} {
		t.Run(room, func(t *testing.T) {
			t.Parallel()
			w := newAnyWorld(t)
			for range 40 {
				w.large(3)
			}
			former, heir := harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL)
			for _, n := range []*harness.Node{former, heir} {
				n.Join, n.KeepsMemory = []string{former.ClusterAddr}, true
			}
			former.Flags, heir.Flags = []string{"--keep-records=all", "--memory=512MiB"}, []string{"--roles=store", "--max-disk=" + room}
			w.nodes = []*harness.Node{former}
			w.startCluster()
			w.requireFirstAnswer()
			time.Sleep(promised)
			w.backup()
			large := func(nodes ...*harness.Node) map[string]int64 {
				sizes := map[string]int64{}
				for _, n := range nodes {
					paths, _ := filepath.Glob(filepath.Join(n.Data, "extents", "[0-9]*"))
					for _, path := range paths {
						if info, err := os.Stat(path); err == nil && info.Size() > 500_000 {
							sizes[filepath.Base(path)] = max(sizes[filepath.Base(path)], info.Size())
						}
					}
				}
				return sizes
			}
			named := large(former)
			w.restart("--keep-records=none")
			time.Sleep(15 * time.Second)
			t.Log(former.Do(t, "cluster", "status"))
			require.Equal(t, named, large(former))
			heir.Start(t)
			time.Sleep(promised)
			former.Stop(t)
			former.Start(t, "--roles=ingest,sequencer,edge")
			time.Sleep(time.Minute)
			status, _ := former.Try(t, "cluster", "status")
			t.Log(status, large(former), large(heir))
			require.Equal(t, named, large(former, heir))
		})
	}
}
