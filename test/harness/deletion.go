package harness

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
)

// LoseReplaced deletes the extents that stay only for a backup, if a status shows that the nodes have no others.
// So would a relay that did not know of the backup, as one of an earlier release. Its restore must then read later files.
func LoseReplaced(t *testing.T, status wire.Cluster, nodes ...*Node) {
	if status.Window.ReplacedBytes == 0 {
		return
	}
	var extents []string
	var size int64
	for _, n := range nodes {
		paths, err := filepath.Glob(filepath.Join(n.Data, "extents", "[0-9]*"))
		require.NoError(t, err)
		for _, path := range paths {
			data, _ := os.ReadFile(path) // it may have just been deleted
			if len(data) > model.RecordHeader && !bytes.HasPrefix(data[model.RecordHeader:], []byte("DWSEG")) {
				extents, size = append(extents, path), size+int64(len(data))
			}
		}
	}
	if size == status.Window.ReplacedBytes {
		for _, path := range extents {
			require.NoError(t, os.RemoveAll(path))
		}
	}
}

// GiveWord tells a relay that may have started anew that no other needs its bucket, so that it erases there. It must have no contest.
func (n *Node) GiveWord(t *testing.T) {
	t.Helper()
	AwaitHealth(t, n)
	for _, problem := range AwaitCluster(t, n, func(wire.Cluster) bool { return true }).Window.Problems {
		require.NotRegexp(t, "another relay (has used|may need)", problem)
	}
	if _, err := n.Try(t, "cluster", "adopt-archive", "--yes"); err != nil {
		require.ErrorContains(t, err, "nothing to adopt")
	}
}
