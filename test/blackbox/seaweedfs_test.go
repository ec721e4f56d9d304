//go:build interop

package blackbox

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func TestArchiveInSeaweedFS(t *testing.T) {
	endpoint := fakebucket.StartSeaweedFS(t)
	w := newWorld(t)
	nodes := w.startRelayWith(3, archiveEnv(endpoint)...)
	culprit := w.authors[0]
	secret := culprit.link(t)
	history := w.flow(nodes...)
	awaitWindow(t, nodes[0], allArchived)
	awaitNotHeld(t, nodes, secret)
	restart(t, nodes...)
	harness.RequireReplay(t, history, nodes...)

	nodes[1].GiveWord(t)
	require.Contains(t, nodes[1].Do(t, "accounts", "redact", culprit.DID, "--yes"), "erased")
	requireRedacted(t, nodes[2], history, culprit.DID, 1)

	fakebucket.Setenv(t, endpoint)
	awaitSegments(t, func(count int) bool { return count == awaitWindow(t, nodes[0], allArchived).Window.Archived })
}

func TestSegmentsExpireFromSeaweedFS(t *testing.T) {
	endpoint := fakebucket.StartSeaweedFS(t)
	fakebucket.Setenv(t, endpoint)
	w := newWorld(t)
	nodes := w.startRelayWith(3, append(archiveEnv(endpoint), "DRIFTWOOD_RETENTION=20s")...)
	w.flow(nodes...)
	awaitSegments(t, func(count int) bool { return count > 0 })
	restart(t, nodes...)
	awaitWindow(t, nodes[0], func(c wire.Cluster) bool { return allRewritten(c) && c.Window.Segments == 0 }) // the head may lie beyond a jump
	awaitSegments(t, func(count int) bool { return count == 0 })
}

func awaitSegments(t *testing.T, met func(count int) bool) {
	t.Helper()
	archive, err := bucket.Open(t.Context(), "s3://"+fakebucket.Name+"/relay")
	require.NoError(t, err)
	harness.Await(t, func() error {
		var segments []string
		objects, err := archive.List(t.Context(), bucket.Names{})
		if err != nil {
			return err
		}
		for _, object := range objects {
			if strings.HasSuffix(object.Name, ".segment") && object.Size > 0 { // an empty one only stops a late upload
				segments = append(segments, object.Name)
			}
		}
		if !met(len(segments)) {
			return fmt.Errorf("the bucket has %q", segments)
		}
		return nil
	})
}
