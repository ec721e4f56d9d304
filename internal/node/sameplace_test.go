package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/archive"
)

// The cluster port is open from an earlier step of Open.
func TestAPeerThatAsksForAStampBeforeTheRolesAreOpenIsRefused(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")
	t.Setenv("AWS_REGION", "us-east-1")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	n := &Node{ports: ports{Config: Config{ArchiveURL: "s3://archive/relay"}}, net: rpc.NewLone()}
	require.NoError(t, n.openArchive())
	_, err := stampCall.Call(t.Context(), n.net, rpc.LoneAddr, new(archive.Stamp))
	require.ErrorIs(t, err, rpc.ErrUnreachable)
}
