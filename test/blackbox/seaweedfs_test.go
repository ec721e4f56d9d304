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

	require.Contains(t, nodes[1].Do(t, "accounts", "redact", culprit.DID, "--yes"), "erased")
	requireRedacted(t, nodes[2], history, culprit.DID, 1)

	for _, n := range nodes {
		n.Env = append(n.Env, "DRIFTWOOD_RETENTION=1s")
	}
	restart(t, nodes...)
	awaitWindow(t, nodes[0], func(c wire.Cluster) bool { return allRewritten(c) && c.Window.Segments == 0 }) // the head may lie beyond a jump
	fakebucket.Setenv(t, endpoint)
	archive, err := bucket.Open(t.Context(), "s3://"+fakebucket.Name+"/relay")
	require.NoError(t, err)
	harness.Await(t, func() error {
		for object, err := range archive.List(t.Context(), "") {
			if err != nil || strings.HasSuffix(object.Name, ".segment") {
				return fmt.Errorf("the bucket still has %q, or fails: %w", object.Name, err)
			}
		}
		return nil
	})
}
